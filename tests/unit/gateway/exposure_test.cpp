#include "gateway/risk/exposure.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace kestrel {
namespace {

void apply_trade(AccountLedger& ledger, Quantity quantity, Price price, Price reserve_price) {
  const TradeReport report{.quantity = quantity, .price = price, .reserve_price = reserve_price};
  StreamEvent event = make_event(EventType::kTradeReport, ledger.account_id, report);
  event.previous_sequence = ledger.last_sequence;
  event.sequence = ledger.last_sequence + 1;
  ASSERT_TRUE(apply_event(ledger, event));
}

// A sell of 10 at limit 20 reserves at 30. It executes 4 at 25, rests, and is reduced by 1.
TEST(ExposureTest, EveryDeliveryOrderOverstatesAndThenConverges) {
  enum class Input { kTradeReport, kSurplusRelease, kCancelRelease };
  const Money true_available{1000 - 4 * 25 - 5 * 20};
  std::array inputs{Input::kTradeReport, Input::kSurplusRelease, Input::kCancelRelease};
  do {
    AccountLedger ledger{.balance = Money{1000}};
    Exposure exposure;
    exposure.reserve(Money{10 * 30});
    for (const Input input : inputs) {
      EXPECT_LT(exposure.get_available(ledger), true_available);
      if (input == Input::kTradeReport) {
        apply_trade(ledger, 4, Price{25}, Price{30});
      } else {
        exposure.release(Money{input == Input::kSurplusRelease ? 6 * 10 : 20});
      }
    }
    EXPECT_EQ(exposure.get_available(ledger), true_available);
  } while (std::ranges::next_permutation(inputs).found);
}

TEST(ExposureTest, IsExactWhenOnlyOneCounterHasWrapped) {
  const AccountLedger ledger{.balance = Money{100}, .consumed = MoneyCounter{UINT64_MAX - 9}};
  Exposure exposure;
  exposure.add_fence_reply(MoneyCounter{UINT64_MAX});
  exposure.add_fence_reply(MoneyCounter{21});
  EXPECT_EQ(exposure.get_reserved(ledger), Money{30});
}

TEST(ExposureTest, CountsWithdrawalUntilItIsReleased) {
  const AccountLedger ledger{.balance = Money{100}};
  Exposure exposure;
  exposure.reserve_withdrawal(Money{60});
  EXPECT_EQ(exposure.get_available(ledger), Money{40});
  exposure.release_withdrawal(Money{60});
  EXPECT_EQ(exposure.get_available(ledger), Money{100});
}

}  // namespace
}  // namespace kestrel
