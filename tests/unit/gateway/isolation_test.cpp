#include "gateway/health_monitor.h"
#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using IsolationTest = GatewayTest;

TEST_F(IsolationTest, IsolatedGatewayClosesSessionsAndLoginsUntilItIsReachable) {
  TestClient client = start_session();
  TestClient other_client = start_session("LARGE", 1);
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind) {
    return source == kGateway0 || destination == kGateway0;
  });
  EXPECT_THAT(client.receive_packets(350ms), IsEmpty());
  EXPECT_THAT(client.receive_packets(200ms), ElementsAre("closed"));
  EXPECT_STREQ(get_cluster().get_gateway(0).metrics.get_state(), "isolated");
  EXPECT_THAT(connect_client(make_login("TRADER")).receive_packets(), ElementsAre("closed"));
  EXPECT_THAT(other_client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));

  get_cluster().set_drop_filter({});
  get_cluster().run_for(200ms);
  EXPECT_THAT(start_session().execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(IsolationTest, GatewayThatCannotSendClosesSessionsAfterChannelTimeout) {
  TestClient client = start_session();
  get_cluster().set_drop_filter(
      [](NodeId source, NodeId, MessageKind) { return source == kGateway0; });
  EXPECT_THAT(client.receive_packets(config.channel.timeout + 600ms), ElementsAre("closed"));
  EXPECT_THAT(connect_client(make_login("TRADER")).receive_packets(), ElementsAre("closed"));
}

TEST_F(IsolationTest, OutageOfTheSequencerOrOfAllEnginesKeepsSessions) {
  TestClient client = start_session();
  for (const Role role : {Role::kSequencer, Role::kEngine}) {
    get_cluster().set_drop_filter(
        [role](NodeId source, NodeId, MessageKind) { return source.role == role; });
    EXPECT_THAT(client.receive_packets(2s), IsEmpty());
    get_cluster().set_drop_filter({});
    get_cluster().run_for(1s);
  }
}

TEST_F(IsolationTest, GatewayNamesADeadEngineAndKeepsItsSessions) {
  TestClient client = start_session();
  get_cluster().set_drop_filter([](NodeId source, NodeId, MessageKind) {
    return source.role == Role::kEngine && source.index == 1;
  });
  EXPECT_THAT(client.receive_packets(4s), IsEmpty());
  const Metrics& metrics = get_cluster().get_gateway(0).metrics;
  EXPECT_STREQ(metrics.get_state(), "engine-1-unavailable");
  EXPECT_FALSE(metrics.is_healthy());
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(IsolationTest, ClientsLeaveAGatewayThatAloneIsCutOffFromOneEngine) {
  TestClient client = start_session();
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  EXPECT_THAT(client.receive_packets(2s), IsEmpty());
  EXPECT_THAT(client.receive_packets(1s), ElementsAre("closed"));
  EXPECT_STREQ(get_cluster().get_gateway(0).metrics.get_state(), "isolated");
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(make_buy(1, 1, 100, kEngine1Symbol)),
              ElementsAre("accepted 1 1"));

  get_cluster().set_drop_filter({});
  get_cluster().run_for(500ms);
  EXPECT_STREQ(get_cluster().get_gateway(0).metrics.get_state(), "ready");
}

TEST_F(IsolationTest, MonitorIgnoresStartupAndOwnStall) {
  RecordingTransport transport;
  Metrics metrics;
  const NodeContext context{kGateway0, 1, config, genesis, transport, metrics};
  const ChannelClient sequencer{context, make_sequencer_node()};
  HealthMonitor monitor{context, sequencer, {}};
  MonotonicTime now;
  for (; now < MonotonicTime{10s}; now += 5ms) {
    monitor.run_timers(now);
  }
  EXPECT_FALSE(monitor.is_isolated());
  monitor.on_group_datagram();
  monitor.run_timers(now + 1h);
  EXPECT_FALSE(monitor.is_isolated());
}

}  // namespace
}  // namespace kestrel::gateway
