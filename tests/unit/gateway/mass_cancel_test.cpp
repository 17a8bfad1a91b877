#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

class MassCancelAnswerTest : public GatewayTest {
 protected:
  void roll_day() {
    for (const MarketPhase phase : {MarketPhase::kClosing, MarketPhase::kOpen}) {
      change_reference_data(EventType::kMarketChanged, MarketState{.phase = phase});
      get_cluster().run_for(20ms);
    }
  }
};

TEST_F(MassCancelAnswerTest, PrecedesTheStartOfTheNextDay) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 1));
  client.execute_requests(ouch::MassCancel{OrderId{2}});
  roll_day();
  EXPECT_THAT(client.receive_packets(), UnorderedElementsAre("event E", StartsWith("canceled 1")));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 2 stale_control", "event S"));
}

TEST_F(MassCancelAnswerTest, PrecedesTheStartOfTheNextDayAfterAKill) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 1));
  client.execute_requests(ouch::MassCancel{OrderId{2}});
  roll_day();
  client.receive_packets();
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer && destination == kGateway0;
  });
  change_account(EventType::kAccountKilled, EpochChange{});
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 2 market_closed", "event S"));
}

TEST_F(MassCancelAnswerTest, IgnoresALateRejectOfTheSameNumberOnThePreviousDay) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1), make_buy(2, 1, 100, kEngine1Symbol));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kGateway0 && destination.role == Role::kEngine;
  });
  client.execute_requests(ouch::MassCancel{OrderId{3}});
  roll_day();
  client.receive_packets();
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 1));
  ASSERT_THAT(client.receive_packets(), ElementsAre("rejected 3 stale_control", "event S"));
  ASSERT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
  client.send_requests(ouch::MassCancel{OrderId{3}});
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  EXPECT_THAT(client.receive_packets(), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("canceled 1 1 U", "mass canceled 3"));
}

TEST_F(MassCancelAnswerTest, DoesNotWaitForAnEngineWhoseOrdersAreClosed) {
  TestClient client = start_session();
  client.execute_requests(ouch::MassCancel{OrderId{1}}, make_buy(2, 1, 100, kEngine1Symbol),
                          make_buy(3, 1), make_buy(4, 1), make_cancel(2), make_cancel(3));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 1));
  EXPECT_THAT(client.execute_requests(ouch::MassCancel{OrderId{5}}),
              ElementsAre("canceled 4 1 U", StartsWith("mass")));
  EXPECT_THAT(client.execute_requests(make_buy(6, 6), make_buy(7, 6)),
              ElementsAre("accepted 6 6", StartsWith("rejected 7 insufficient_balance")));
}

TEST_F(MassCancelAnswerTest, FollowsTheCancelsAtAnEngineThatTheStreamHasYetToShow) {
  start_session("LARGE", 1);
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway1 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  TestClient client = connect_client(make_login("TRADER"), 1);
  client.execute_requests(ouch::AccountQuery{.is_restated = true});
  get_cluster().set_delay_filter(select_stream(kGateway1));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  change_reference_data(EventType::kInstrumentChanged,
                        Instrument{.symbol = kEngine0Symbol, .engine_id = EngineId{1}},
                        InstrumentChange::kSetEngine);
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  get_cluster().run_for(20ms);
  start_session().execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter({});
  ASSERT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "open 1 1"));
  EXPECT_THAT(client.execute_requests(ouch::MassCancel{OrderId{2}}),
              ElementsAre("canceled 1 1 U", "mass canceled 2"));
}

TEST_F(MassCancelAnswerTest, ArrivesIfItsSymbolIsDelistedWhileItWaits) {
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 1));
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(ouch::MassCancel{.order_id = OrderId{1}, .symbol = kEngine0Symbol});
  ASSERT_THAT(client.receive_packets(500ms), testing::Not(testing::Contains("mass canceled 1")));
  change_reference_data(EventType::kInstrumentChanged, Instrument{.symbol = kEngine0Symbol},
                        InstrumentChange::kDelist);
  get_cluster().run_for(20ms);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("mass canceled 1"));
}

TEST_F(MassCancelAnswerTest, IsNoRejectAfterAReinstatement) {
  TestClient client = start_session();
  client.execute_requests(ouch::MassCancel{OrderId{1}}, make_buy(2, 1));
  change_account(EventType::kAccountKilled, EpochChange{});
  client.receive_packets(500ms);
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(client.execute_requests(ouch::MassCancel{OrderId{3}}, make_buy(4, 1)),
              ElementsAre(StartsWith("mass"), "accepted 4 1"));
}

}  // namespace
}  // namespace kestrel::gateway
