#pragma once

#include <span>
#include <string>

#include "admin/api/call.h"

// The reads with which a request of the venue is matched to a firm's request that it repeats.

namespace kestrel::admin {

/// Returns the name of the firm under whose key the call's transfer `batch` may have applied, or
/// "". Before rule version 4, that is the current firm of its account.
[[nodiscard]] ApiResult<std::string> find_transfer_firm(Call& call,
                                                        std::span<const AdminRequest> batch);

/// Returns kAllFirms unless this node knows the firm `name`. It does not wait, so a kill can use
/// it.
[[nodiscard]] FirmId find_known_firm(ClusterAccess& cluster, std::string_view name);

}  // namespace kestrel::admin
