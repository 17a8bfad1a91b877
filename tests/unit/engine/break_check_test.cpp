#include "engine_fixture.h"
#include "wire/break_context.h"

namespace kestrel {
namespace {

using Step = BreakCancel::Step;

constexpr AccountId kAccount{0};

/// Account 0 has bought 5 shares from account 1, and rests a sell of 10 shares at 200 as order 2.
class BreakCheckTest : public EngineTest {
 protected:
  BreakCheckTest() {
    send_message(make_order(0, 1, Side::kBuy, 5, 100));
    send_message(make_order(1, 1, Side::kSell, 5, 100));
    send_message(make_order(0, 2, Side::kSell, 10, 200));
  }

  void send_step(const BreakCancel& cancel) {
    restart_from_checkpoint();
    send_command(0, EventType::kMassCancelOrdered, kAccount, cancel);
  }

  MoneyCounter request_counter(Step step) {
    send_step({.step = step});
    return harness_.take_messages<UsageReport>(make_sequencer_node()).at(0).sell_counter;
  }

  [[nodiscard]] std::size_t count_orders() const {
    return engine_->list_open_orders(kAccount).size();
  }

  const BreakOrder order_{.match_number = MatchNumber{1},
                          .buyer = {kAccount, OrderId{1}},
                          .seller = {AccountId{1}, OrderId{1}},
                          .quantity = 5,
                          .price = Price{100},
                          .sell_side = Side::kSell};
};

TEST_F(BreakCheckTest, PositionCountsOnlyTheChangesAfterTheBreak) {
  send_command(0, EventType::kBreakOrdered, kNoAccount, make_position_key(order_, kAccount));
  send_message(make_order(1, 2, Side::kBuy, 1, 200));
  send_command(1, EventType::kBreakOrdered, kNoAccount, order_);
  send_message(make_order(0, 3, Side::kBuy, 2, 100));
  send_message(make_order(1, 3, Side::kSell, 2, 100));
  const BreakCancel cancel{.instrument_id = order_.instrument_id,
                           .max_quantity = 7,
                           .match_number = order_.match_number};
  send_step(cancel);
  EXPECT_EQ(count_orders(), 1);
  send_step(cancel);  // The count has ended.
  EXPECT_EQ(count_orders(), 0);
}

TEST_F(BreakCheckTest, WatchReportsTheLowestCounterBeforeAnOrder) {
  const MoneyCounter first_counter = request_counter(Step::kStartWatch);
  send_message(make_order(1, 2, Side::kBuy, 1, 200));  // An execution of the side changes nothing.
  send_message(make_order(0, 3, Side::kBuy, 2, 100));
  send_message(make_order(1, 3, Side::kSell, 2, 100));
  send_message(make_order(0, 4, Side::kSell, 1, 300));
  EXPECT_EQ(request_counter(Step::kReportWatch) - first_counter, Money{-200});
  send_step({.step = Step::kCancel});
  EXPECT_EQ(count_orders(), 2);
}

TEST_F(BreakCheckTest, NeitherBreakNorOppositeOrderPreventsTheCancel) {
  const MoneyCounter first_counter = request_counter(Step::kStartWatch);
  send_message(make_order(0, 3, Side::kBuy, 2, 100));
  send_message(make_order(1, 2, Side::kSell, 2, 100));
  send_command(1, EventType::kBreakOrdered, kNoAccount, order_);
  EXPECT_EQ(request_counter(Step::kReportWatch) - first_counter, Money{-200});
  send_step({.step = Step::kCancel});
  EXPECT_EQ(count_orders(), 0);
}

}  // namespace
}  // namespace kestrel
