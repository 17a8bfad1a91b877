#pragma once

#include "admin/api/call.h"

namespace kestrel::admin {

/// A keyed hash of the request id, so that a retry at any admin node returns the same password.
/// Earlier releases included the admin token, which can change between two attempts.
[[nodiscard]] Password derive_password(const Call& call, const Username& username,
                                       bool is_of_earlier_release = false);

}  // namespace kestrel::admin
