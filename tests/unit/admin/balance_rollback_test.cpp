#include "admin/queries/balance_rollback.h"

#include <gtest/gtest.h>

#include <random>

#include "stream/account_change.h"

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
      const auto fetch_change = [&](SequenceRange range) {
        const StreamEvent& event = events.at(to_underlying(range.last) / 2 - 1);
        return AccountPage{.unread_range = {range.after, event.previous_sequence},
                           .change = compute_change(event)};
      };
      const PastAmounts amounts =
          roll_back_amounts(ledgers.back(), kInitialFilled, Sequence{sequence}, fetch_change)
              .value();
      ASSERT_EQ(amounts.balance, ledgers[sequence].balance) << seed << " " << sequence;
      ASSERT_EQ(amounts.filled, ledgers[sequence].filled) << seed << " " << sequence;
      ASSERT_EQ(amounts.has_events, sequence >= 2);
    }
  }
}

}  // namespace
}  // namespace kestrel::admin
