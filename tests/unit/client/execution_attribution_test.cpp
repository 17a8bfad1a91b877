#include "client_session_fixture.h"

namespace kestrel {
namespace {

/// The first session has day 1 and epoch 1. Its order 1, a buy of 100, is unanswered. Another
/// client has epoch 2.
class ExecutionAttributionTest : public ClientSessionFixture {
 protected:
  ExecutionAttributionTest() {
    accept_login();
    receive_report(ouch::SystemEvent{});
    receive_report(end_marker_);
    enter_order();
    run_other_client();
    end_marker_.account_epoch = Epoch{3};
  }

  void accept_order() { receive_report(ouch::Accepted{.order_id = OrderId{1}, .quantity = 100}); }

  /// Returns the resolution of order 1 in a new session that restates `execution_`.
  std::string resolve_order(const std::vector<ouch::Accepted>& open_orders = {}) {
    start_move(1);
    take_events();
    for (ouch::Accepted report : open_orders) {
      report.is_restated = true;
      receive_report(report);
    }
    receive_report(execution_);
    receive_report(end_marker_);
    return take_events().at(1);
  }

  ouch::AccountQueryResponse end_marker_{.next_order_id = OrderId{1},
                                         .execution_cursor = ouch::ExecutionCursor{},
                                         .trading_day = 1,
                                         .account_epoch = Epoch{1}};
  ouch::Executed execution_{.order_id = OrderId{1},
                            .quantity = 100,
                            .is_restated = true,
                            .is_of_current_day = true,
                            .account_epoch = Epoch{2}};
};

TEST_F(ExecutionAttributionTest, IgnoresAnotherSide) {
  execution_.order_side = Side::kSell;
  EXPECT_EQ(resolve_order(), "resolved 1 not_live 0/0");
}

TEST_F(ExecutionAttributionTest, IgnoresAnotherSymbol) {
  execution_.order_symbol = pad_text<Symbol>("OTHER");
  EXPECT_EQ(resolve_order(), "resolved 1 not_live 0/0");
}

TEST_F(ExecutionAttributionTest, IgnoresAQuantityAboveTheOpenQuantity) {
  execution_.quantity = 101;
  EXPECT_EQ(resolve_order(), "resolved 1 not_live 0/0");
}

TEST_F(ExecutionAttributionTest, IgnoresAPriceBeyondTheLimit) {
  execution_.price = 1;
  EXPECT_EQ(resolve_order(), "resolved 1 not_live 0/0");
}

TEST_F(ExecutionAttributionTest, IgnoresALaterGeneration) {
  accept_order();
  execution_.match_number = MatchNumber{get_generation_base(1) + 1};
  end_marker_.account_epoch = Epoch{get_generation_base(1) + 2};
  EXPECT_EQ(resolve_order(), "resolved 1 not_live 0/0");
}

TEST_F(ExecutionAttributionTest, IgnoresALaterDayThatHasEnded) {
  accept_order();
  execution_.is_of_current_day = false;
  execution_.execution_day = 2;
  end_marker_.trading_day = 3;
  EXPECT_EQ(resolve_order(), "resolved 1 not_live 0/0");
}

TEST_F(ExecutionAttributionTest, IgnoresAnotherOpenOrderWithTheSameId) {
  EXPECT_EQ(resolve_order({{.order_id = OrderId{1}, .quantity = 7, .price = 5}}),
            "resolved 1 not_live 0/0");
}

TEST_F(ExecutionAttributionTest, UnansweredOrderIsUnknownAfterAnotherLogin) {
  EXPECT_EQ(resolve_order(), "resolved 1 unknown 0/0");
}

TEST_F(ExecutionAttributionTest, AnsweredOrderIsUnknownIfTheExecutionHasNoDay) {
  accept_order();
  execution_.is_of_current_day = false;
  end_marker_.trading_day = 3;
  EXPECT_EQ(resolve_order(), "resolved 1 unknown 0/0");
}

TEST_F(ExecutionAttributionTest, CertainExecutionsOfAnUnknownOrderAreALowerBound) {
  accept_order();
  receive_execution(OrderId{1}, 30);
  execution_.quantity = 70;
  execution_.is_of_current_day = false;
  end_marker_.trading_day = 3;
  EXPECT_EQ(resolve_order(), "resolved 1 unknown 0/30");
}

TEST_F(ExecutionAttributionTest, AnsweredOrderIsExecutedAfterAnotherLogin) {
  accept_order();
  EXPECT_EQ(resolve_order(), "resolved 1 executed 0/100");
}

TEST_F(ExecutionAttributionTest, ExecutionBeforeAnotherLoginIsCertain) {
  execution_.account_epoch = Epoch{1};
  EXPECT_EQ(resolve_order(), "resolved 1 executed 0/100");
}

TEST_F(ExecutionAttributionTest, OpenOrderWithAHigherIdExcludesAReuse) {
  const ouch::Accepted report{.order_id = enter_order(), .quantity = 100};
  receive_report(report);
  EXPECT_EQ(resolve_order({report}), "resolved 1 executed 0/100");
}

TEST_F(ExecutionAttributionTest, EpochsWithoutAnotherClientLeaveAnExecutionCertain) {
  prior_epoch_ = 0;  // Epoch 2 is of a kill, a withdrawal or an abandoned login.
  EXPECT_EQ(resolve_order(), "resolved 1 executed 0/100");
}

TEST_F(ExecutionAttributionTest, InterruptedRecoveryDoesNotHideAnotherClient) {
  start_move(2);
  EXPECT_EQ(resolve_order(), "resolved 1 unknown 0/0");
}

TEST_F(ExecutionAttributionTest, BalanceAnswerUpdatesTheEpoch) {
  ASSERT_TRUE(session_.query_balance());
  receive_report(ouch::AccountQueryResponse{.epoch = Epoch{2}});
  EXPECT_EQ(resolve_order(), "resolved 1 executed 0/100");
}

}  // namespace
}  // namespace kestrel
