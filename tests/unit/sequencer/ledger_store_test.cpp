#include "sequencer/ledger_store.h"

#include <gmock/gmock.h>

#include <random>

namespace kestrel {
namespace {

TEST(LedgerStoreTest, AgreesWithApplyEventInTheLastGeneration) {
  constexpr std::uint32_t kAccountCount = 20;
  std::mt19937_64 random{1};
  LedgerStore store{UINT8_MAX, /*counts_executions=*/true};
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

TEST(LedgerStoreTest, ExecutionCountsSurviveACheckpoint) {
  LedgerStore store{1, /*counts_executions=*/true};
  Sequence sequence{get_generation_base(1)};
  for (const std::uint32_t id : {9, 4, 5}) {
    store.add_ledger(make_ledger({AccountId{id}}, 1));
    StreamEvent event = make_event(EventType::kEpochGranted, AccountId{id},
                                   EpochChange{.epoch = Epoch{get_generation_base(1) + id}});
    event.sequence = sequence = sequence + 1;
    event.owner = GatewayId{0};
    store.link_event(event);
  }
  for (const auto& [id, engine_id] :
       {std::pair{9U, EngineId{0}}, {5U, EngineId{63}}, {5U, EngineId{63}}}) {
    StreamEvent event = make_event(EventType::kTradeReport, AccountId{id},
                                   TradeReport{MatchNumber{get_engine_base(engine_id, 1) + 1}});
    event.sequence = sequence = sequence + 1;
    store.link_event(event);
  }
  const ByteBuffer checkpoint = serialize_state(store);
  Bytes remaining = checkpoint;
  LedgerStore loaded_store{1, /*counts_executions=*/true};
  loaded_store.load_state(remaining);
  EXPECT_THAT(
      loaded_store.list_execution_totals(),
      testing::ElementsAre(testing::FieldsAre(AccountId{5}, 1, EngineId{63}, 0, 2, sequence,
                                              Epoch{get_generation_base(1) + 5}),
                           testing::FieldsAre(AccountId{9}, 1, EngineId{0}, 0, 1, sequence - 2,
                                              Epoch{get_generation_base(1) + 9})));
}

}  // namespace
}  // namespace kestrel
