#pragma once

#include "admin/api/call.h"
#include "admin/api/endpoints.h"
#include "wire/order_record.h"

namespace kestrel::admin {

/// Returns the ascending ids that the arguments `account_id` and `firm` select, or std::nullopt
/// for all accounts. A firm's accounts reflect at least `min_sequence`.
[[nodiscard]] ApiResult<std::optional<std::vector<AccountId>>> select_accounts(
    Call& call, Sequence min_sequence);

/// What a firm's operator may see of events that have been read. An account can have left the firm
/// since select_accounts, or have been used by another firm's login.
class EventFilter {
 public:
  [[nodiscard]] static ApiResult<EventFilter> fetch(
      Call& call, std::span<const std::span<const OrderEvent>> event_lists);

  [[nodiscard]] bool is_visible(const OrderEvent& event) const;

 private:
  std::optional<std::vector<AccountId>> account_ids_;
  std::set<Username> foreign_usernames_;
};

// order_endpoints.cpp lists each handler's purpose and parameters.
ApiResult<Json> list_open_orders(Call& call);
ApiResult<Json> list_rejects(Call& call);
ApiResult<Json> show_record_coverage(Call& call);
ApiResult<Json> archive_record(Call& call);
ApiResult<OrderPage> export_orders(Call& call);
/// Lets a drop copy notice that an account has left its firm.
ApiResult<OrderPage> export_orders_with_account_hash(Call& call);

}  // namespace kestrel::admin
