#pragma once

#include "simulation/administrator.h"
#include "simulation/simulated_cluster.h"

namespace kestrel::simulation {

/// Runs after the last fault is repaired. Requires that every node recovers, every request gets
/// its outcome, canceling everything returns `reserved` to zero, and every account can trade
/// exactly its available balance.
///
/// Returns false if a group that exceeded the failure model reports that it is blocked.
bool check_liveness(SimulatedCluster& cluster, Administrator& administrator);

}  // namespace kestrel::simulation
