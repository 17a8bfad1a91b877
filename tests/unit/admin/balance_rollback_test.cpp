#include "admin/balance_rollback.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::admin {
namespace {

StreamEvent draw_event(std::mt19937& random) {
  using enum EventType;
  constexpr std::array kTypes{kTradeReport, kTradeReport, kTradeReport,
                              kDeposit,     kWithdrawal,  kFilledReset};
  const EventType type = kTypes[random() % kTypes.size()];
  const Quantity value = 1 + random() % 100;
  return type == kTradeReport
             ? make_event(type, {}, TradeReport{.quantity = value, .price = Price{3}})
             : make_event(type, {}, Transfer{.amount = Money{value}});
}

TEST(BalanceRollbackTest, EqualsForwardReplayAtEverySequence) {
  constexpr Money kInitialFilled{11};
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random{seed};
    // The account has the even sequences; `ledgers` is indexed by sequence.
    std::vector<AccountLedger> ledgers(2, {.balance = Money{5'000}, .filled = kInitialFilled});
    std::vector<StreamEvent> events;
    while (events.size() < 20) {
      AccountLedger ledger = ledgers.back();
      StreamEvent& event = events.emplace_back(draw_event(random));
      event.sequence = Sequence{ledgers.size()};
      event.previous_sequence = ledger.last_sequence;
      ASSERT_TRUE(apply_event(ledger, event));
      ledgers.insert(ledgers.end(), 2, ledger);
    }
    for (std::size_t sequence = 0; sequence < ledgers.size(); ++sequence) {
      BalanceRollback rollback{ledgers.back(), kInitialFilled, Sequence{sequence}};
      auto event = events.rbegin();
      while (event != events.rend() && rollback.visit_event(*event)) {
        ++event;
      }
      ASSERT_EQ(rollback.get_balance(), ledgers[sequence].balance) << seed << " " << sequence;
      ASSERT_EQ(rollback.get_filled(), ledgers[sequence].filled) << seed << " " << sequence;
    }
  }
}

}  // namespace
}  // namespace kestrel::admin
