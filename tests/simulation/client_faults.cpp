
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

}  // namespace

std::vector<Fault> list_client_faults(SimulatedCluster& cluster) {
  const auto bind_cluster = [&](auto inject) { return std::bind_front(inject, std::ref(cluster)); };
  return {{"connection_reset", bind_cluster(reset_connection)},
          {"connection_stall", bind_cluster(stall_connection)},
          {"client_pause", bind_cluster(pause_client)},
          {"client_move", bind_cluster(move_client)},
          {"competing_login", bind_cluster(start_competing_login)},
          {"plain_login", bind_cluster(start_plain_login), 30ms},
          {"login_race", bind_cluster(start_login_race), 30ms}};
}

}  // namespace kestrel::simulation
