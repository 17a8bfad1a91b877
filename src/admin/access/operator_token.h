#pragma once

#include <string>
#include <string_view>

#include "core/cluster_config.h"
#include "wire/operator.h"

// An operator's token is a secret and its MAC, in hexadecimal. The MAC lets the HTTP server refuse
// an invented token without a read of the cluster's state.

namespace kestrel::admin {

/// Depends only on the arguments, so that a retry at any admin node returns the same token.
[[nodiscard]] std::string derive_operator_token(const SecretKey& key, const OperatorName& name,
                                                std::string_view request_id);
/// Returns whether `token` was derived from `key`. It may be revoked.
[[nodiscard]] bool has_valid_mac(const SecretKey& key, std::string_view token);
[[nodiscard]] TokenHash hash_token(std::string_view token);

}  // namespace kestrel::admin
