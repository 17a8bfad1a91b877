#pragma once

#include <span>

#include "cluster/cluster_options.h"
#include "config/deployment.h"

namespace kestrel {

/// Divides `cpus` among background threads, order-path nodes and the load generator. The last of
/// `cpus` get the work for which no order waits: see sort_cpus_by_interrupts. A node spins if it
/// has a CPU to itself and yields otherwise. Returns false, and changes nothing, if there are too
/// few CPUs for polling.
[[nodiscard]] bool assign_cpus(Deployment& deployment, std::span<const int> cpus,
                               const ClusterOptions& options);

}  // namespace kestrel
