#pragma once

#include "admin/api/call.h"
#include "admin/api/endpoints.h"
#include "wire/order_record.h"

namespace kestrel::admin {

/// Which of a firm's accounts a query needs.
enum class Membership : std::uint8_t { kCurrent, kCurrentOrFormer };

/// Returns the ascending ids that the arguments `account_id` and `firm` select, or std::nullopt
/// for all accounts. A firm's accounts reflect at least `min_sequence`.
[[nodiscard]] ApiResult<std::optional<std::vector<AccountId>>> select_accounts(
    Call& call, Membership membership, Sequence min_sequence);

// order_endpoints.cpp lists each handler's purpose and parameters.
ApiResult<Json> list_open_orders(Call& call);
ApiResult<Json> list_rejects(Call& call);
ApiResult<Json> show_record_coverage(Call& call);
ApiResult<Json> archive_record(Call& call);
ApiResult<OrderPage> export_orders(Call& call);
/// Before RuleVersion::kRelease041, an account that leaves a firm takes its events along. This lets
/// a drop copy notice that. The hash "final" asks for one last comparison.
ApiResult<OrderPage> export_orders_with_account_hash(Call& call);

}  // namespace kestrel::admin
