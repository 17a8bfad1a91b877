#include "cluster/cpu_placement.h"

#include <algorithm>

namespace kestrel {

bool assign_cpus(Deployment& deployment, std::span<const int> cpus) {
  constexpr std::size_t kMinCpuCount = 8;
  constexpr std::size_t kMaxNodesPerCpu = 3;
  std::vector<NodeConfig*> nodes;
  for (NodeConfig& node : deployment.nodes) {
    if (node.id.role == Role::kGateway || is_replicated(node.id.role)) {
      nodes.push_back(&node);
    }
  }
  // At least a third of the CPUs stay off the order path, and a third of those run background work.
  const std::size_t node_cpu_count = std::min(nodes.size(), cpus.size() - cpus.size() / 3);
  if (cpus.size() < kMinCpuCount || nodes.size() > kMaxNodesPerCpu * node_cpu_count) {
    return false;
  }
  const std::size_t background_count = std::max<std::size_t>((cpus.size() - node_cpu_count) / 3, 1);
  // The lowest CPUs usually handle the most interrupts, so they get the background work.
  const auto node_cpus = cpus.subspan(background_count, node_cpu_count);
  deployment.background_cpus.assign(cpus.begin(), node_cpus.begin());
  deployment.load_generator_cpus.assign(node_cpus.end(), cpus.end());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->cpu = node_cpus[index % node_cpu_count];
    nodes[index]->idle_mode = nodes.size() == node_cpu_count ? IdleMode::kSpin : IdleMode::kYield;
  }
  return true;
}

}  // namespace kestrel
