#pragma once

#include "config/deployment.h"

namespace kestrel {

inline constexpr const char* kConfigFileName = "cluster.toml";

/// Validates `deployment`, then writes its secrets file and its config file. Paths inside the
/// directory of `config_path` are written as relative ones, so that the directory can be copied.
[[nodiscard]] Result<> write_deployment(Deployment deployment);

/// As write_deployment, but leaves the secrets file unchanged.
[[nodiscard]] Result<> write_config(Deployment deployment);

}  // namespace kestrel
