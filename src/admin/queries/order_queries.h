#pragma once

#include "admin/api/call.h"
#include "admin/api/endpoints.h"

namespace kestrel::admin {

/// Returns the ascending ids that the arguments `account_id` and `firm` select, or std::nullopt
/// for all accounts. A firm's accounts reflect at least `min_sequence`.
[[nodiscard]] ApiResult<std::optional<std::vector<AccountId>>> select_accounts(
    Call& call, Sequence min_sequence);

// order_endpoints.cpp lists each handler's purpose and parameters.
ApiResult<Json> list_open_orders(Call& call);
ApiResult<Json> list_rejects(Call& call);
ApiResult<Json> show_record_coverage(Call& call);
ApiResult<Json> archive_record(Call& call);
ApiResult<OrderPage> export_orders(Call& call);

}  // namespace kestrel::admin
