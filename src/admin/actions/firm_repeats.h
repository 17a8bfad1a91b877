#pragma once

#include <string>

#include "admin/api/call.h"

// The reads with which a request of the venue is matched to a firm's request that it repeats.

namespace kestrel::admin {

/// Returns the name of the firm of the call's account, or "" if the account does not exist.
[[nodiscard]] ApiResult<std::string> fetch_account_firm(Call& call);

/// Returns kAllFirms unless this node knows the firm `name`. It does not wait, so a kill can use
/// it.
[[nodiscard]] FirmId find_known_firm(ClusterAccess& cluster, std::string_view name);

}  // namespace kestrel::admin
