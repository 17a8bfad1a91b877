#pragma once

#include "admin/api/call.h"

namespace kestrel::admin {

/// Returns the keys with which an earlier attempt may have made a password or a token. The first is
/// the current one. Each is a variant of the request, and only the first may apply.
[[nodiscard]] std::vector<SecretKey> list_accepted_keys(const Call& call);

/// A keyed hash of the request id, so that a retry at any admin node returns the same password.
/// Earlier releases included the admin token, which can change between two attempts.
[[nodiscard]] Password derive_password(const Call& call, const SecretKey& key,
                                       const Username& username,
                                       bool is_of_earlier_release = false);

}  // namespace kestrel::admin
