#pragma once

#include <string>
#include <vector>

#include "config/deployment.h"

// A secret is replaced in three steps, and every node restarts between two of them. So any two
// running nodes accept each other's value.

namespace kestrel {

// Each returns the value in use, and then the others that a node accepts.
[[nodiscard]] std::vector<SecretKey> list_cluster_keys(const Deployment& deployment);
[[nodiscard]] std::vector<SecretKey> list_password_keys(const Deployment& deployment);
[[nodiscard]] std::vector<std::string> list_admin_tokens(const Deployment& deployment);
/// The tokens of HTTP requests between nodes derive from `cluster_key`. The admin API refuses them.
[[nodiscard]] std::vector<std::string> list_node_tokens(const Deployment& deployment);

/// A node answers GET of it with the fingerprint of the secrets with which it started.
inline constexpr const char* kSecretsFingerprintPath = "/internal/v1/secrets-fingerprint";
/// Returns a hash of all secrets.
[[nodiscard]] std::string compute_secrets_fingerprint(Deployment deployment);
/// Returns a hash of each result of list_password_keys.
[[nodiscard]] std::vector<std::string> list_password_key_fingerprints(const Deployment& deployment);

enum class RotationStep : std::uint8_t {
  kAdd,       // Nodes accept a new value.
  kActivate,  // They use it, and accept the previous one.
  kRetire,    // They refuse the previous one.
};

/// `name` is a top-level key of secrets.toml. Fails unless `step` is the next one.
[[nodiscard]] Result<> rotate_secret(Deployment& deployment, const std::string& name,
                                     RotationStep step);

/// Draws a new `admin_token` and `cluster_key`, and ends all other values of both at once.
void reset_access_secrets(Deployment& deployment);

}  // namespace kestrel
