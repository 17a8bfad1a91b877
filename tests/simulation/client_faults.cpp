
#include "simulation/fault.h"

namespace kestrel::simulation {
namespace {

/// For faults that end by themselves.
void do_nothing() {}

TcpConnectionPointer draw_connection(SimulatedCluster& cluster) {
  Random& random = cluster.environment.random;
  const auto connections = random.draw_element(cluster.listeners).list_connections();
  return connections.empty() ? nullptr : random.draw_element(connections);
}

Repair reset_connection(SimulatedCluster& cluster, Duration duration) {
  const TcpConnectionPointer connection = draw_connection(cluster);
  if (!connection) {
    return {};
  }
  connection->reset_connection(duration);
  return do_nothing;
}

Repair stall_connection(SimulatedCluster& cluster, Duration duration) {
  const TcpConnectionPointer connection = draw_connection(cluster);
  if (!connection) {
    return {};
  }
  connection->stall_input(
      cluster.environment.random.draw_value({TcpSide::kClient, TcpSide::kServer}), duration);
  return do_nothing;
}

Repair pause_client(SimulatedCluster& cluster, Duration /*duration*/) {
  Poller& poller = cluster.environment.random.draw_element(cluster.primary_clients).get_poller();
  poller.set_paused(true);
  return [&poller] { poller.set_paused(false); };
}

Repair move_client(SimulatedCluster& cluster, Duration /*duration*/) {
  cluster.environment.random.draw_element(cluster.primary_clients).log_in();
  return do_nothing;
}

Repair start_competing_login(SimulatedCluster& cluster, Duration /*duration*/) {
  TradingClient& client = cluster.environment.random.draw_element(cluster.competing_clients);
  client.log_in();
  return [&client] { client.log_out(); };
}

Repair start_plain_login(SimulatedCluster& cluster, Duration /*duration*/) {
  PlainClient& client = cluster.environment.random.draw_element(cluster.plain_clients);
  return client.log_in() ? [&client] { client.log_out(); } : Repair{};
}

Repair start_login_race(SimulatedCluster& cluster, Duration duration) {
  RacingClient& client = cluster.environment.random.draw_element(cluster.racing_clients);
  return client.start_race(duration) ? do_nothing : Repair{};
}

/// The requests of one gateway reach the sequencer after those of logins that began later.
Repair start_race_on_slow_link(SimulatedCluster& cluster, Duration duration) {
  if (!start_login_race(cluster, duration)) {
    return {};
  }
  Random& random = cluster.environment.random;
  const auto gateway_id = static_cast<GatewayId>(random.draw_below(cluster.listeners.size()));
  const Network::RuleHandle handle = cluster.network.add_rule(
      {.sources = {make_gateway_node(gateway_id)},
       .destinations = {make_sequencer_node(0), make_sequencer_node(1), make_sequencer_node(2)},
       .kinds = {MessageKind::kChannel},
       .delay = random.draw_log_duration(2ms, 60ms)});
  return [&cluster, handle] { cluster.network.remove_rule(handle); };
}

}  // namespace

std::vector<Fault> list_client_faults(SimulatedCluster& cluster) {
  const auto bind_cluster = [&](auto inject) { return std::bind_front(inject, std::ref(cluster)); };
  return {{"connection_reset", bind_cluster(reset_connection)},
          {"connection_stall", bind_cluster(stall_connection)},
          {"client_pause", bind_cluster(pause_client)},
          {"client_move", bind_cluster(move_client)},
          {"competing_login", bind_cluster(start_competing_login)},
          {"plain_login", bind_cluster(start_plain_login), 30ms},
          {"login_race", bind_cluster(start_login_race), 30ms},
          {"login_race_on_slow_link", bind_cluster(start_race_on_slow_link), 100ms}};
}

}  // namespace kestrel::simulation
