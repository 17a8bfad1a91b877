#pragma once

#include <functional>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace kestrel::simulation {

/// Ends a fault.
using Repair = std::function<void()>;

struct Fault {
  const char* name = nullptr;
  /// Takes the time until the repair. Returns no Repair if the fault is not possible now.
  std::function<Repair(Duration duration)> inject;
  Duration min_duration{};
};

/// Faults of the network between nodes.
std::vector<Fault> list_network_faults(SimulatedCluster& cluster);
/// Faults of processes, clocks and disks.
std::vector<Fault> list_host_faults(SimulatedCluster& cluster);
/// Faults of clients and their connections.
std::vector<Fault> list_client_faults(SimulatedCluster& cluster);

/// Breaks one directed link, or the links of one host, for the rest of the run.
void break_links_permanently(SimulatedCluster& cluster);

/// Injects `fault` if that is possible now, and schedules its repair.
void inject_fault(Environment& environment, const Fault& fault, Duration duration);

/// Prefers leaders and gateways, whose failures matter most.
Host& draw_host(SimulatedCluster& cluster);

/// Injects a random subset of the faults throughout the fault phase. Returns the time at which the
/// last one is repaired.
Duration schedule_faults(SimulatedCluster& cluster);

}  // namespace kestrel::simulation
