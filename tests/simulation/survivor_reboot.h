#pragma once

#include "simulation/simulated_cluster.h"

namespace kestrel::simulation {

/// Runs last, on a healthy cluster. Stops a replica while another of its group is down, and
/// requires that it rejoins. It then commits without its witness, and starts from the disk as it
/// was at the stop, which must lose nothing.
void check_survivor_reboot(SimulatedCluster& cluster);

}  // namespace kestrel::simulation
