#include "sequencer/ledger_store.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel {
namespace {

TEST(LedgerStoreTest, AgreesWithApplyEventInTheLastGeneration) {
  constexpr std::uint32_t kAccountCount = 20;
  std::mt19937_64 random{1};
  LedgerStore store{UINT8_MAX};
  std::vector<AccountLedger> expected_ledgers;
  for (std::uint32_t id = 0; id < kAccountCount; ++id) {
    store.add_ledger(expected_ledgers.emplace_back(make_ledger({AccountId{id}}, UINT8_MAX)));
  }
  const std::array types{EventType::kTradeReport, EventType::kTradeReport, EventType::kEpochGranted,
                         EventType::kFilledReset};
  Sequence sequence{get_generation_base(UINT8_MAX)};
  for (int step = 0; step < 2000; ++step) {
    AccountLedger& expected = expected_ledgers[random() % kAccountCount];
    StreamEvent event = make_event(types[random() % types.size()], expected.account_id,
                                   TradeReport{.quantity = 3, .price = Price(random() % 1000)});
    sequence = sequence + (1 + random() % (1ULL << 36));
    event.sequence = sequence;
    event.owner = GatewayId(random() % kMaxGatewayCount);
    const GatewayId owner = event.type == EventType::kEpochGranted ? event.owner : expected.owner;
    store.link_event(event);
    ASSERT_EQ(event.owner, owner);
    ASSERT_TRUE(apply_event(expected, event));
    ASSERT_EQ(store.find_ledger(expected.account_id), expected);
  }
}

}  // namespace
}  // namespace kestrel
