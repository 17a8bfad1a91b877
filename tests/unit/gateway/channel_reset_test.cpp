#include "unit/gateway/gateway_fixture.h"
#include "wire/trade_break.h"

namespace kestrel::gateway {
namespace {

class ChannelResetTest : public GatewayTest {
 protected:
  ChannelResetTest() { config.channel.timeout = 300ms; }

  /// Drops the channel datagrams between both gateways and `group`, so that neither is isolated.
  void start_partition(NodeId group) {
    get_cluster().set_drop_filter([group](NodeId source, NodeId destination, MessageKind kind) {
      return kind == MessageKind::kChannel &&
             ((source.role == Role::kGateway && get_replica(destination, 0) == group) ||
              (destination.role == Role::kGateway && get_replica(source, 0) == group));
    });
  }
  void end_partition(Duration remaining_duration = 600ms) {
    get_cluster().run_for(remaining_duration);
    const std::uint64_t reset_count = get_metric("gateway_channel_resets_total");
    get_cluster().set_drop_filter({});
    for (int count = 0; get_metric("gateway_channel_resets_total") == reset_count; ++count) {
      ASSERT_LT(count, 1000) << "the channel was not reset";
      get_cluster().run_for(1ms);
    }
  }

  void restrict_to_engine_0() {
    change_reference_data(EventType::kEngineSetChanged,
                          EngineSetChange{.account_id = kAccountId, .next_engines = 1});
  }

  /// Returns the request that breaks the match, in which `buyer` has bought one share at engine 1.
  StreamEvent execute_match(TestClient& buyer, std::uint32_t order_id) {
    connect_client(make_login("LARGE"), 1)
        .execute_requests(make_sell(order_id, 1, 100, kEngine1Symbol));
    buyer.execute_requests(make_buy(order_id, 1, 100, kEngine1Symbol));
    return make_event(
        EventType::kBreakOrdered, kNoAccount,
        BreakOrder{.match_number = buyer.get_last_report<ouch::Executed>().match_number,
                   .buyer = {kAccountId, OrderId{order_id}},
                   .seller = {kLargeAccountId, OrderId{order_id}},
                   .quantity = 1,
                   .price = Price{100},
                   .day_number = 1,
                   .instrument_id = InstrumentId{1},
                   .sell_side = Side::kSell,
                   .buy_liquidity = Liquidity::kRemoved});
  }

  static constexpr NodeId kEngine1 = make_engine_node(EngineId{1});
};

TEST_F(ChannelResetTest, KeepsTheOrdersOfAnAccountWhoseSetLacksTheEngine) {
  restrict_to_engine_0();
  TestClient client = start_session("COD");
  client.execute_requests(make_buy(1, 1));
  start_partition(kEngine1);
  end_partition();
  EXPECT_THAT(client.execute_requests(make_cancel(1)), ElementsAre("canceled 1 1 U"));
  EXPECT_EQ(get_metric("gateway_reacquires_total"), 0);
}

TEST_F(ChannelResetTest, KeepsTheOrdersAndExposureOfAnAccountWithNoOrderAtTheEngine) {
  TestClient client = start_session("COD");
  execute_match(client, 1);
  client.execute_requests(make_buy(2, 2));
  start_partition(kEngine1);
  end_partition();
  EXPECT_THAT(client.receive_packets(500ms), IsEmpty());
  EXPECT_THAT(client.execute_requests(make_buy(3, 7, 100, kEngine1Symbol), make_buy(4, 1)),
              UnorderedElementsAre("accepted 3 7", "rejected 4 insufficient_balance"));
  EXPECT_THAT(client.execute_requests(make_cancel(2)), ElementsAre("canceled 2 2 U"));
}

TEST_F(ChannelResetTest, ClosesASessionWithAnOrderAtTheEngine) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  start_partition(kEngine1);
  end_partition();
  EXPECT_THAT(client.receive_packets(), ElementsAre("closed"));
}

TEST_F(ChannelResetTest, ClosesASessionWhoseFirstFenceWasLost) {
  get_cluster();
  start_partition(kEngine1);
  TestClient client = start_session();
  end_partition();
  EXPECT_THAT(client.receive_packets(), ElementsAre("closed"));
}

TEST_F(ChannelResetTest, ClosesASessionThatHasLostABreak) {
  for (const bool is_killed : {false, true}) {
    TestClient client = start_session();
    client.execute_requests(ouch::AccountQuery{});
    const StreamEvent request = execute_match(client, is_killed ? 2 : 1);
    if (is_killed) {
      change_account(EventType::kAccountKilled, EpochChange{});
      client.execute_requests(kBalanceQuery);
    }
    start_partition(kEngine1);
    ASSERT_EQ(execute_admin_request(request), RequestStatus::kOk);
    end_partition();
    EXPECT_THAT(client.receive_packets(2s), ElementsAre("closed")) << is_killed;
  }
}

TEST_F(ChannelResetTest, ReportsNoBreakInPlaceOfALostOne) {
  TestClient client = start_session();
  const StreamEvent lost_request = execute_match(client, 1);
  const StreamEvent later_request = execute_match(client, 2);
  start_partition(kEngine1);
  ASSERT_EQ(execute_admin_request(lost_request), RequestStatus::kOk);
  get_cluster().run_for(600ms);
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway0 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  end_partition(0ms);
  get_cluster().run_for(50ms);
  ASSERT_EQ(execute_admin_request(later_request), RequestStatus::kOk);
  EXPECT_THAT(client.receive_packets(), ElementsAre("closed"));
}

TEST_F(ChannelResetTest, KeepsASessionWithAKilledAccount) {
  for (const NodeId group : {make_sequencer_node(), kEngine1}) {
    change_account(EventType::kAccountKilled, EpochChange{});
    TestClient broker = start_session("BROKER");
    start_partition(group);
    end_partition(1500ms);  // It loses a probe.
    EXPECT_THAT(broker.receive_packets(2s), IsEmpty());
    EXPECT_THAT(broker.execute_requests(kBalanceQuery),
                ElementsAre("balance 1000 reserved 0 filled 0"));
    change_account(EventType::kAccountReinstated, EpochChange{});
    EXPECT_THAT(broker.execute_requests(make_buy(group == kEngine1 ? 2 : 1, 1)),
                ElementsAre(StartsWith("accepted")));
    broker.disconnect();
    ASSERT_FALSE(HasFailure());
  }
}

TEST_F(ChannelResetTest, RepeatsALostRenewal) {
  TestClient client = start_session("COD");
  client.execute_requests(make_buy(1, 1));
  start_partition(make_sequencer_node());
  change_account(EventType::kExposureModeSet, ExposureMode::kNet);
  end_partition();
  EXPECT_THAT(client.receive_packets(500ms), IsEmpty());
  EXPECT_THAT(client.execute_requests(make_cancel(1), make_buy(2, 10)),
              ElementsAre("canceled 1 1 U", "accepted 2 10"));
}

TEST_F(ChannelResetTest, LostGrantOfARenewalIsNoMove) {
  TestClient client = start_session();
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source.role == Role::kSequencer && destination.role == Role::kGateway &&
           kind == MessageKind::kChannel;
  });
  change_account(EventType::kExposureModeSet, ExposureMode::kNet);
  end_partition();
  EXPECT_THAT(client.receive_packets(500ms), ElementsAre("closed"));
}

TEST_F(ChannelResetTest, GatewayThatLacksOneEngineKeepsTheSessionsThatDoNotUseIt) {
  restrict_to_engine_0();
  TestClient client = start_session("COD");
  TestClient unrestricted_client = start_session("LARGE");
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  EXPECT_THAT(client.receive_packets(4s), IsEmpty());
  EXPECT_STREQ(get_cluster().get_gateway(0).metrics.get_state(), "isolated");
  EXPECT_THAT(unrestricted_client.receive_packets(), ElementsAre("closed"));
  EXPECT_THAT(client.execute_requests(make_cancel(1)), ElementsAre("canceled 1 1 U"));

  change_reference_data(EventType::kEngineSetChanged, EngineSetChange{.account_id = kAccountId});
  EXPECT_THAT(client.receive_packets(1s), ElementsAre("closed"));
}

}  // namespace
}  // namespace kestrel::gateway
