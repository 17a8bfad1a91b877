#pragma once

#include "simulation/administrator.h"
#include "simulation/simulated_cluster.h"

namespace kestrel::simulation {

/// Runs after the last fault is repaired. Requires that every node recovers, every request gets
/// its outcome, canceling everything returns `reserved` to zero, and every account can trade
/// exactly its available balance. With `has_permanent_fault`, all but the first must hold while one
/// link or one host's links stay broken.
///
/// Returns false if a group that exceeded the failure model reports that it is blocked.
bool check_liveness(SimulatedCluster& cluster, Administrator& administrator,
                    bool has_permanent_fault);

/// Runs last, on a healthy cluster. Restores all three replicas of one group from an older copy,
/// and requires that this group, and no other, stops.
void check_restored_group(SimulatedCluster& cluster, Administrator& administrator);

/// Requires that a login with no competitor gets its early order served. Call it after
/// check_liveness, with no permanent fault.
void check_early_order(SimulatedCluster& cluster, Administrator& administrator);

}  // namespace kestrel::simulation
