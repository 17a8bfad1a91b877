#include "cluster/cpu_placement.h"

#include <algorithm>

namespace kestrel {
namespace {

using Nodes = std::vector<NodeConfig*>;
using Cpus = std::span<const int>;

constexpr std::size_t kSequencerCpuCount = 2;

Nodes select_nodes(Deployment& deployment, Role role, std::optional<int> replica_index = {}) {
  Nodes nodes;
  for (NodeConfig& node : deployment.nodes) {
    if (node.id.role == role &&
        node.id.replica_index == replica_index.value_or(node.id.replica_index)) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

Cpus take_cpus(Cpus& cpus, std::size_t count) {
  const Cpus taken_cpus = cpus.first(std::max<std::size_t>(count, 1));
  cpus = cpus.subspan(taken_cpus.size());
  return taken_cpus;
}

// Device interrupts usually go to the lowest CPUs, or to the highest.
std::vector<int> take_background_cpus(Cpus& cpus, std::size_t count) {
  const Cpus lowest_cpus = take_cpus(cpus, count - count / 2);
  std::vector<int> taken_cpus{lowest_cpus.begin(), lowest_cpus.end()};
  std::ranges::copy(cpus.last(count / 2), std::back_inserter(taken_cpus));
  cpus = cpus.first(cpus.size() - count / 2);
  return taken_cpus;
}

void distribute_nodes(const Nodes& nodes, Cpus cpus, std::size_t first_index = 0) {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->cpu = cpus[(first_index + index) % cpus.size()];
  }
}

// The sequencer is not on the order path, so its replicas share CPUs.
void assign_dedicated_cpus(Deployment& deployment, Cpus cpus) {
  distribute_nodes(select_nodes(deployment, Role::kSequencer), take_cpus(cpus, kSequencerCpuCount));
  const Nodes engines = select_nodes(deployment, Role::kEngine);
  distribute_nodes(engines, take_cpus(cpus, engines.size()));
  distribute_nodes(select_nodes(deployment, Role::kGateway), cpus);
}

// Replica 0 leads and replica 1 responds. Replica 2 and the sequencer work in long paced batches,
// so they share no CPU with a node for which orders wait. A responder is busier than a leader, so
// each is paired with another group's leader.
void assign_shared_cpus(Deployment& deployment, Cpus cpus) {
  const Cpus batching_cpus = take_cpus(cpus, cpus.size() / 11);
  distribute_nodes(select_nodes(deployment, Role::kSequencer), batching_cpus);
  distribute_nodes(select_nodes(deployment, Role::kEngine, 2), batching_cpus, 1);
  const Cpus engine_cpus = take_cpus(cpus, cpus.size() * 2 / 5);
  const Nodes leaders = select_nodes(deployment, Role::kEngine, 0);
  distribute_nodes(leaders, engine_cpus);
  distribute_nodes(select_nodes(deployment, Role::kEngine, 1), engine_cpus,
                   engine_cpus.size() > leaders.size() ? leaders.size() : 1);
  distribute_nodes(select_nodes(deployment, Role::kGateway), cpus);
}

// An order on rings waits for a gateway, a leader (replica 0) and a responder (replica 1). If they
// cannot all have a CPU, the responders keep theirs, because they have the most work for each
// order.
void assign_ring_cpus(Deployment& deployment, Cpus cpus) {
  const std::size_t total_count = cpus.size();
  deployment.background_cpus = take_background_cpus(cpus, total_count / 8);
  const Cpus load_cpus = take_cpus(cpus, total_count * 5 / 32);
  deployment.load_generator_cpus.assign(load_cpus.begin(), load_cpus.end());
  distribute_nodes(select_nodes(deployment, Role::kSequencer, 0), take_cpus(cpus, 1));
  const Cpus batching_cpus = take_cpus(cpus, total_count / 16);
  distribute_nodes(select_nodes(deployment, Role::kEngine, 2), batching_cpus);
  distribute_nodes(select_nodes(deployment, Role::kSequencer, 1), batching_cpus);
  distribute_nodes(select_nodes(deployment, Role::kSequencer, 2), batching_cpus, 1);

  const Nodes gateways = select_nodes(deployment, Role::kGateway);
  const std::size_t engine_count = deployment.count_nodes(Role::kEngine) / kReplicaCount;
  const bool has_cpu_for_each = gateways.size() + 2 * engine_count <= cpus.size();
  const std::size_t responder_count =
      has_cpu_for_each ? engine_count : std::min(engine_count, cpus.size() * 2 / 5);
  distribute_nodes(select_nodes(deployment, Role::kEngine, 1), take_cpus(cpus, responder_count));
  distribute_nodes(select_nodes(deployment, Role::kEngine, 0),
                   take_cpus(cpus, has_cpu_for_each ? engine_count : responder_count / 2));
  distribute_nodes(gateways, take_cpus(cpus, std::min(gateways.size(), cpus.size())));
  std::ranges::copy(cpus, std::back_inserter(deployment.background_cpus));
}

void choose_idle_modes(Deployment& deployment) {
  for (NodeConfig& node : deployment.nodes) {
    if (node.cpu) {
      const bool is_shared = std::ranges::count(deployment.nodes, node.cpu, &NodeConfig::cpu) > 1;
      node.idle_mode = is_shared ? IdleMode::kYield : IdleMode::kSpin;
    }
  }
}

}  // namespace

bool assign_cpus(Deployment& deployment, Cpus cpus, bool has_ring_clients) {
  constexpr std::size_t kMinCpuCount = 8;
  constexpr std::size_t kMaxNodesPerCpu = 3;
  const std::size_t dedicated_count = deployment.count_nodes(Role::kGateway) +
                                      deployment.count_nodes(Role::kEngine) + kSequencerCpuCount;
  // At least 10 of 32 CPUs run clients and background work.
  const std::size_t node_cpu_count = std::min(dedicated_count, cpus.size() * 22 / 32);
  if (cpus.size() < kMinCpuCount || dedicated_count > kMaxNodesPerCpu * node_cpu_count) {
    return false;
  }
  if (has_ring_clients) {
    assign_ring_cpus(deployment, cpus);
    choose_idle_modes(deployment);
    return true;
  }
  deployment.background_cpus = take_background_cpus(cpus, (cpus.size() - node_cpu_count) * 3 / 11);
  const auto assign =
      node_cpu_count == dedicated_count ? assign_dedicated_cpus : assign_shared_cpus;
  assign(deployment, take_cpus(cpus, node_cpu_count));
  deployment.load_generator_cpus.assign(cpus.begin(), cpus.end());
  choose_idle_modes(deployment);
  return true;
}

}  // namespace kestrel
