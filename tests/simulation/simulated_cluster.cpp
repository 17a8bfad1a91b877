#include "simulation/simulated_cluster.h"

#include "accounts/account_service.h"
#include "engine/engine_node.h"
#include "sequencer/sequencer_node.h"
#include "simulation/observed_gateway.h"
#include "simulation/observed_replica.h"
#include "stream/account_shards.h"

namespace kestrel::simulation {

SimulatedCluster::SimulatedCluster(Environment& run_environment)
    : environment{run_environment},
      truth{environment},
      history{history::make_checker_config(environment.scenario.genesis,
                                           environment.scenario.config.engine_count)},
      observer{truth, history},
      network{environment},
      admin{truth, history.get_shard(0)},
      listeners(environment.scenario.gateway_count) {
  add_hosts();
  for (Host& host : hosts) {
    host.start_process();
  }
  for (const Login& login : environment.scenario.genesis.logins) {
    plain_clients.emplace_back(truth, listeners, login);
    racing_clients.emplace_back(truth, listeners, history.get_shard(0), client_count_++, login);
    if (primary_clients.size() < environment.scenario.primary_login_count) {
      add_primary_client(login);
    } else {
      add_client(competing_clients, login);
    }
  }
}

void SimulatedCluster::add_primary_client(const Login& login) {
  add_client(primary_clients, login).log_in();
}

std::vector<Host*> SimulatedCluster::list_group(const Host& host) {
  const NodeId node_id = host.get_node_id();
  const AccountShards shards{environment.scenario.config};
  std::vector<Host*> group;
  for (Host& other : hosts) {
    const NodeId other_id = other.get_node_id();
    if (other_id.role == node_id.role &&
        (node_id.role != Role::kEngine || other_id.index == node_id.index) &&
        (node_id.role != Role::kAccountService ||
         shards.get_service_shard(other_id) == shards.get_service_shard(node_id))) {
      group.push_back(&other);
    }
  }
  return group;
}

static void configure_engine(auto& node, const Scenario& scenario) {
  if constexpr (requires { node.get_engine(); }) {
    set_step_sizes(node.get_engine(), scenario);
  }
}

template <typename ReplicaNode>
void SimulatedCluster::add_replica_group(NodeId group) {
  const auto create_replica = [this](Host& host,
                                     const NodeContext& context) -> std::unique_ptr<Node> {
    if (restored_group == get_replica(context.node_id, 0)) {
      auto replica = std::make_unique<ReplicaNode>(context, host.get_disk());
      configure_engine(*replica, environment.scenario);
      return replica;
    }
    auto replica =
        std::make_unique<ObservedReplica<ReplicaNode>>(context, host.get_disk(), observer);
    configure_engine(replica->get_node(), environment.scenario);
    if constexpr (std::same_as<ReplicaNode, EngineNode>) {
      replica->attach_feed(feeds[context.node_id.index], context, host.get_poller());
    }
    return replica;
  };
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    hosts.emplace_back(environment, network, get_replica(group, index), create_replica);
  }
}

void SimulatedCluster::add_hosts() {
  const auto create_gateway = [this](Host& host, const NodeContext& context) {
    return std::make_unique<ObservedGateway>(context, truth, listeners[context.node_id.index],
                                             host.get_poller());
  };
  const auto create_account_service = [](Host& host, const NodeContext& context) {
    return std::make_unique<AccountService>(context, host.get_disk());
  };
  const auto create_admin = [this](Host& /*host*/, const NodeContext& context) {
    return admin.create_node(context);
  };

  const ClusterConfig& config = environment.scenario.config;
  add_replica_group<SequencerNode>(make_sequencer_node());
  for (std::size_t index = 0; index < config.engine_count; ++index) {
    feeds.emplace_back(truth, static_cast<EngineId>(index));
    add_replica_group<EngineNode>(make_engine_node(static_cast<EngineId>(index)));
  }
  for (std::size_t index = 0; index < config.account_service_count; ++index) {
    hosts.emplace_back(environment, network, make_account_service_node(index),
                       create_account_service);
  }
  for (std::size_t index = 0; index < listeners.size(); ++index) {
    hosts.emplace_back(environment, network, make_gateway_node(static_cast<GatewayId>(index)),
                       create_gateway);
  }
  hosts.emplace_back(environment, network, NodeId{Role::kAdmin}, create_admin);
}

TradingClient& SimulatedCluster::add_client(std::deque<TradingClient>& clients,
                                            const Login& login) {
  TradingClient& client =
      clients.emplace_back(truth, listeners, history.get_shard(0), client_count_++, login);
  generators_.emplace_back(truth, client, environment.scenario.fault_phase_duration);
  return client;
}

}  // namespace kestrel::simulation
