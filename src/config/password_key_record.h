#pragma once

#include "config/deployment.h"
#include "core/result.h"

// The stored password hashes are valid under one `password_key` only. A file in the cluster
// directory holds a fingerprint of that key, so that another one is an error and not a lockout.

namespace kestrel {

/// Fails if a fingerprint is recorded, and belongs to another key than that of `deployment`.
[[nodiscard]] Result<> check_password_key(const Deployment& deployment);

[[nodiscard]] bool is_password_key_recorded(const Deployment& deployment);

/// Call it only for the key of a new cluster, or one that the node's peers have accepted.
[[nodiscard]] Result<> record_password_key(const Deployment& deployment);

}  // namespace kestrel
