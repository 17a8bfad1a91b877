#pragma once

#include "config/deployment.h"

namespace kestrel {

inline constexpr const char* kConfigFileName = "cluster.toml";

/// Reads a config for an edit, and does not validate it. Relative paths stay relative, because each
/// host resolves them against its own cluster directory.
[[nodiscard]] Result<Deployment> load_unresolved_layout(const std::filesystem::path& path);

/// Sets the secrets of a layout from its `secrets_path`.
[[nodiscard]] Result<> read_secrets(Deployment& deployment);

/// Reads one key of a secrets file, whatever its permissions.
[[nodiscard]] Result<SecretKey> load_identity_key(const std::filesystem::path& secrets_path);

[[nodiscard]] Result<> write_secrets(Deployment deployment);

/// Validates `deployment`, then writes its secrets file and its config file, with the paths as they
/// are.
[[nodiscard]] Result<> write_deployment(Deployment deployment);

/// As write_deployment, but leaves the secrets file unchanged.
[[nodiscard]] Result<> write_config(Deployment deployment);

}  // namespace kestrel
