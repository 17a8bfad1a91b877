#pragma once

#include <filesystem>

#include "cluster/cluster_options.h"
#include "config/deployment.h"

namespace kestrel {

/// Writes cluster.toml, secrets.toml, genesis.bin and credentials.csv to `directory`, which must
/// not hold a cluster already. Invalid input writes nothing.
[[nodiscard]] Result<Deployment> init_cluster(const std::filesystem::path& directory,
                                              const ClusterOptions& options);

}  // namespace kestrel
