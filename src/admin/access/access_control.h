#pragma once

#include "admin/api/call.h"
#include "admin/api/endpoints.h"

namespace kestrel::admin {

/// Returns whether `token` is an admin token, or one that this cluster has issued. Never waits.
[[nodiscard]] bool is_issued_token(const Deployment& deployment, std::string_view token);

/// Returns the arguments of an action. It is called only for a known token.
using ValueReader = std::function<ApiResult<Json>()>;

/// Returns the holder of the token of `request`, or kUnauthorized if a revocation has returned
/// before this call. A control waits little or not for that read: the sequencer refuses it then.
[[nodiscard]] ApiResult<Caller> authenticate_caller(const Endpoint& endpoint,
                                                    const ReceivedRequest& request,
                                                    const ValueReader& read_values,
                                                    ClusterAccess& cluster);

[[nodiscard]] ApiResult<> check_permission(const Endpoint& endpoint, const Operator& caller);

/// Limits a query of a firm's operator to its firm: sets each FirmName parameter to it, and refuses
/// another firm's subject as if it did not exist. The sequencer does so for an action.
[[nodiscard]] ApiResult<> restrict_query_to_firm(const Endpoint& endpoint, Call& call);

}  // namespace kestrel::admin
