#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "simulation/admin_client.h"
#include "simulation/commit_observer.h"
#include "simulation/host.h"
#include "simulation/order_generator.h"
#include "simulation/plain_client.h"
#include "simulation/racing_client.h"
#include "simulation/simulated_feed.h"
#include "simulation/trading_client.h"

namespace kestrel::simulation {

/// Every node and client of one run, with the ground truth and the history checker that observe
/// them.
struct SimulatedCluster {
  /// Starts every process and logs in the primary clients.
  explicit SimulatedCluster(Environment& run_environment);

  /// Adds a client that keeps logging in to hold the accounts of `login`.
  void add_primary_client(const Login& login);
  /// Returns the replica group of `host`, or else every host with its role.
  std::vector<Host*> list_group(const Host& host);

  Environment& environment;
  GroundTruth truth;
  history::Checker history;
  CommitObserver observer;
  Network network;
  AdminClient admin;
  std::vector<TcpListener> listeners;  // Indexed by GatewayId.
  std::deque<SimulatedFeed> feeds;     // Indexed by EngineId.
  std::deque<Host> hosts;
  std::deque<TradingClient> primary_clients;
  std::deque<TradingClient> competing_clients;   // Share accounts with the primary clients.
  std::deque<PlainClient> plain_clients;         // Likewise.
  std::deque<RacingClient> racing_clients;       // Likewise.
  std::set<NodeId> groups_beyond_failure_model;  // These may stay down.
  std::optional<NodeId> restored_group;          // Its later processes contradict the ground truth.

 private:
  void add_hosts();
  template <typename ReplicaNode>
  void add_replica_group(NodeId group);
  TradingClient& add_client(std::deque<TradingClient>& clients, const Login& login);

  std::uint32_t client_count_ = 0;
  std::deque<OrderGenerator> generators_;
};

}  // namespace kestrel::simulation
