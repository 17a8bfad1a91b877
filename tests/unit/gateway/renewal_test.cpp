#include <gtest/gtest-spi.h>

#include "unit/gateway/gateway_fixture.h"
#include "wire/trade_break.h"

namespace kestrel::gateway {
namespace {

enum class DeskAction : std::uint8_t { kBreakTrade, kSetNetMode, kSetPositionLimit };

bool select_engine_1(NodeId source, NodeId /*destination*/, MessageKind /*kind*/) {
  return source.role == Role::kEngine && source.index == 1;
}

/// Each action changes the counters that the owner of a logged-in account needs.
class RenewalTest : public GatewayTest, public testing::WithParamInterface<DeskAction> {
 protected:
  /// Returns a session that has bought 4 shares at engine 0.
  TestClient start_trading() {
    if (GetParam() == DeskAction::kBreakTrade) {
      change_account(EventType::kExposureModeSet, ExposureMode::kNet);
    }
    start_session("LARGE", 1).execute_requests(make_sell(1, 4));
    TestClient client = start_session();
    EXPECT_THAT(client.execute_requests(make_buy(1, 4)),
                ElementsAre("accepted 1 4", "executed 1 4@100"));
    match_number_ = client.get_last_report<ouch::Executed>().match_number;
    return client;
  }

  void apply_action(TestClient& client) {
    switch (GetParam()) {
      case DeskAction::kBreakTrade:
        execute_admin_request(make_event(EventType::kBreakOrdered, kNoAccount,
                                         BreakOrder{.match_number = match_number_,
                                                    .buyer = {kAccountId, OrderId{1}},
                                                    .seller = {kLargeAccountId, OrderId{1}},
                                                    .quantity = 4,
                                                    .price = Price{100},
                                                    .day_number = 1,
                                                    .sell_side = Side::kSell,
                                                    .buy_liquidity = Liquidity::kRemoved}));
        EXPECT_THAT(client.receive_packets(), ElementsAre("broken 1 4@100"));
        break;
      case DeskAction::kSetNetMode:
        execute_admin_request(
            make_event(EventType::kExposureModeSet, kAccountId, ExposureMode::kNet));
        break;
      case DeskAction::kSetPositionLimit:
        execute_admin_request(make_event(EventType::kPositionLimitSet, kNoAccount,
                                         PositionLimit{.account_id = kAccountId, .max_long = 9}));
        break;
    }
  }

  /// Expects that the largest buy that fits after the action is accepted, and no further share.
  static void expect_exact_limit(TestClient& client) {
    const bool has_position_limit = GetParam() == DeskAction::kSetPositionLimit;
    const Quantity quantity = GetParam() == DeskAction::kBreakTrade ? 10
                              : has_position_limit                  ? 5
                                                                    : 6;
    client.send_requests(make_buy(2, quantity));
    EXPECT_THAT(client.receive_packets(100ms), ElementsAre(fmt::format("accepted 2 {}", quantity)));
    EXPECT_THAT(client.execute_requests(make_buy(3, 1)),
                ElementsAre(has_position_limit ? "rejected 3 position_limit"
                                               : "rejected 3 insufficient_balance"));
  }

 private:
  MatchNumber match_number_{};
};

TEST_P(RenewalTest, NeedsNoAccountService) {
  TestClient client = start_trading();
  get_cluster().set_drop_filter([](NodeId source, NodeId /*destination*/, MessageKind /*kind*/) {
    return source.role == Role::kAccountService;
  });
  apply_action(client);
  expect_exact_limit(client);
}

class BreakTest : public RenewalTest {};

TEST_P(BreakTest, NeedsNoOtherEngine) {
  TestClient client = start_trading();
  get_cluster().set_drop_filter(select_engine_1);
  apply_action(client);
  expect_exact_limit(client);
}

TEST_P(BreakTest, CorrectsAPositionWithoutOtherEngines) {
  change_reference_data(EventType::kPositionLimitSet,
                        PositionLimit{.account_id = kAccountId, .max_long = 5});
  TestClient client = start_trading();
  get_cluster().set_drop_filter(select_engine_1);
  apply_action(client);
  EXPECT_THAT(client.execute_requests(make_buy(2, 6), make_buy(3, 5)),
              ElementsAre("rejected 2 position_limit", "accepted 3 5"));
}

TEST_P(BreakTest, ThatAFenceReplyCountsIsNotCountedAgain) {
  TestClient earlier = start_trading();
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kEngine && destination.role == Role::kSequencer;
  });
  apply_action(earlier);
  TestClient client = connect_client(make_login("TRADER"), 1);
  ASSERT_THAT(
      client.execute_requests(ouch::AccountQuery{.is_restated = true, .reports_breaks = true}),
      ElementsAre("login 1", "event S", "next 2"));
  get_cluster().set_delay_filter({});
  client.receive_packets(100ms);
  expect_exact_limit(client);
}

/// The action commits while engine 1 is unreachable.
class FirstCounterTest : public RenewalTest {
 protected:
  TestClient start_outage() {
    TestClient client = start_trading();
    get_cluster().set_drop_filter(select_engine_1);
    apply_action(client);
    return client;
  }
};

TEST_P(FirstCounterTest, OrderThatNeedsNoNewCounterNeedsNoOtherEngine) {
  TestClient client = start_outage();
  EXPECT_THAT(client.execute_requests(make_sell(2, 1, 110), make_cancel(2)),
              ElementsAre("accepted 2 1", "canceled 2 1 U"));
}

TEST_P(FirstCounterTest, OrderThatNeedsTheCounterIsDecidedOnceTheEngineReturns) {
  TestClient client = start_outage();
  const bool is_net = GetParam() == DeskAction::kSetNetMode;
  Packets packets = client.execute_requests(is_net ? make_sell(2, 12, 110) : make_buy(2, 6));
  EXPECT_TRUE(is_net || packets.empty());
  get_cluster().set_drop_filter({});
  std::ranges::copy(client.receive_packets(300ms), std::back_inserter(packets));
  EXPECT_THAT(packets, ElementsAre(is_net ? "accepted 2 12" : "rejected 2 position_limit"));
}

class FirstNetModeTest : public FirstCounterTest {};

TEST_P(FirstNetModeTest, BuyNeedsNoOtherEngine) {
  EXPECT_THAT(start_outage().execute_requests(make_buy(2, 1)), ElementsAre("accepted 2 1"));
}

/// Expected to fail: renewal-needs-every-engine in journal/bugs.
TEST_P(FirstNetModeTest, KnownBugOrderThatFitsOnlyByNettingNeedsNoOtherEngine) {
  const Packets packets = start_outage().execute_requests(make_sell(2, 12, 110));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, ElementsAre("accepted 2 12")), "Actual: {}");
}

class FirstLimitTest : public FirstCounterTest {};

/// Expected to fail: renewal-needs-every-engine in journal/bugs.
TEST_P(FirstLimitTest, KnownBugLimitedOrderNeedsNoOtherEngine) {
  const Packets packets = start_outage().execute_requests(make_buy(2, 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, ElementsAre("accepted 2 1")), "Actual: {}");
}

INSTANTIATE_TEST_SUITE_P(, FirstNetModeTest, testing::Values(DeskAction::kSetNetMode));
INSTANTIATE_TEST_SUITE_P(, FirstLimitTest, testing::Values(DeskAction::kSetPositionLimit));
INSTANTIATE_TEST_SUITE_P(, BreakTest, testing::Values(DeskAction::kBreakTrade));
INSTANTIATE_TEST_SUITE_P(, FirstCounterTest,
                         testing::Values(DeskAction::kSetNetMode, DeskAction::kSetPositionLimit));
INSTANTIATE_TEST_SUITE_P(, RenewalTest,
                         testing::Values(DeskAction::kBreakTrade, DeskAction::kSetNetMode,
                                         DeskAction::kSetPositionLimit));

}  // namespace
}  // namespace kestrel::gateway
