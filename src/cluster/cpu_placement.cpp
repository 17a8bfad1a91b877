#include "cluster/cpu_placement.h"

#include <algorithm>

namespace kestrel {
namespace {

using Nodes = std::vector<NodeConfig*>;

/// The nodes that poll, by what they do while replica 0 leads and replica 1 responds.
struct PollingNodes {
  Nodes gateways;
  Nodes active_engines;
  Nodes batching_nodes;  // The sequencer and second backups, which get paced batches.

  [[nodiscard]] std::size_t get_count() const {
    return gateways.size() + active_engines.size() + batching_nodes.size();
  }
};

PollingNodes classify_nodes(Deployment& deployment) {
  PollingNodes nodes;
  for (NodeConfig& node : deployment.nodes) {
    if (node.id.role == Role::kGateway) {
      nodes.gateways.push_back(&node);
    } else if (node.id.role == Role::kEngine && node.id.replica_index < 2) {
      nodes.active_engines.push_back(&node);
    } else if (is_replicated(node.id.role)) {
      nodes.batching_nodes.push_back(&node);
    }
  }
  return nodes;
}

std::span<const int> take_cpus(std::span<const int>& cpus, std::size_t count) {
  const auto taken_cpus = cpus.first(count);
  cpus = cpus.subspan(count);
  return taken_cpus;
}

void distribute_nodes(const Nodes& nodes, std::span<const int> cpus) {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->cpu = cpus[index % cpus.size()];
    nodes[index]->idle_mode = nodes.size() <= cpus.size() ? IdleMode::kSpin : IdleMode::kYield;
  }
}

// Nodes share CPUs only within their class, so that no order waits for another node's long batch.
void distribute_classes(const PollingNodes& nodes, std::span<const int> cpus) {
  const bool is_shared = cpus.size() < nodes.get_count();
  const std::size_t batching_count = is_shared
                                         ? std::max<std::size_t>(nodes.batching_nodes.size() / 3, 1)
                                         : nodes.batching_nodes.size();
  distribute_nodes(nodes.batching_nodes, take_cpus(cpus, batching_count));
  const std::size_t engine_count = cpus.size() * nodes.active_engines.size() /
                                   (nodes.active_engines.size() + nodes.gateways.size());
  distribute_nodes(nodes.active_engines, take_cpus(cpus, std::max<std::size_t>(engine_count, 1)));
  distribute_nodes(nodes.gateways, cpus);
}

}  // namespace

bool assign_cpus(Deployment& deployment, std::span<const int> cpus) {
  constexpr std::size_t kMinCpuCount = 8;
  constexpr std::size_t kMaxNodesPerCpu = 3;
  const PollingNodes nodes = classify_nodes(deployment);
  if (cpus.size() < kMinCpuCount) {
    return false;
  }
  // At least a sixteenth of the CPUs run background work, and a fifth stay free for clients.
  const std::size_t reserved_count = std::max<std::size_t>(cpus.size() / 16, 1) + cpus.size() / 5;
  const std::size_t node_cpu_count = std::min(nodes.get_count(), cpus.size() - reserved_count);
  if (nodes.get_count() > kMaxNodesPerCpu * node_cpu_count) {
    return false;
  }
  // The lowest CPUs usually handle the most interrupts, so they get the background work.
  const auto background_cpus =
      take_cpus(cpus, std::max<std::size_t>((cpus.size() - node_cpu_count) / 4, 1));
  deployment.background_cpus.assign(background_cpus.begin(), background_cpus.end());
  distribute_classes(nodes, take_cpus(cpus, node_cpu_count));
  deployment.load_generator_cpus.assign(cpus.begin(), cpus.end());
  return true;
}

}  // namespace kestrel
