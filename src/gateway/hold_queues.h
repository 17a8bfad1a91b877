#pragma once

#include "gateway/cancel_router.h"
#include "gateway/gateway_context.h"
#include "gateway/order_router.h"

namespace kestrel::gateway {

// When either limit is reached, a new request evicts its account's oldest held request.
inline constexpr std::size_t kMaxHeldRequests = 1 << 18;
inline constexpr std::size_t kMaxHeldRequestsPerAccount = 1 << 16;

/// Passes each account's requests to the router in arrival order, and holds those that cannot be
/// decided yet. A hold delays no other account and no cancel of an order that was already sent.
class HoldQueues {
 public:
  HoldQueues(GatewayContext& context, OrderRouter& router, CancelRouter& cancels);

  template <typename Request>
  void submit_request(Account& account, const Request& request) {
    const MonotonicTime now = context_.now.monotonic;
    if (account.has_held_requests ||
        router_.route_request(account, request, now) != HoldReason::kNone) [[unlikely]] {
      hold_request(account, {request, now, account.pending_requests.get_sent_count()});
    }
  }

  void submit_cancel(Account& account, const ouch::CancelOrder& request) {
    const bool are_all_orders_known =
        account.state == AccountState::kActive && !account.has_held_requests;
    if (!cancels_.cancel_order(account, request.order_id, request.quantity) &&
        !are_all_orders_known) {
      defer_cancel(account, request);
    }
  }

  /// Decides as many held requests as possible, and rejects those that have timed out.
  void retry_account(Account& account);
  void retry_all_accounts();
  void run_timers();

  /// Applies the waiting cancels to the orders that an engine has just restated.
  void on_orders_restated(Account& account);

  /// Rejects every held request and discards the deferred cancels.
  void reject_all_requests(Account& account, RejectReason reason);

 private:
  void hold_request(Account& account, const HeldRequest& held);
  void defer_cancel(Account& account, const ouch::CancelOrder& request);
  /// Returns the reason with which to reject the oldest request now, if any.
  [[nodiscard]] std::optional<RejectReason> check_expiry(const Account& account,
                                                         HoldReason reason) const;
  void reject_oldest_request(Account& account, RejectReason reason);
  /// `sent_count` is that of the account's PendingRequests before the request was decided.
  void pop_oldest_request(Account& account, std::uint64_t sent_count);
  void apply_deferred_cancel(Account& account, OrderId order_id);
  void clear_deferred_cancels(Account& account);

  GatewayContext& context_;
  OrderRouter& router_;
  CancelRouter& cancels_;
  WorkList<Account, HoldingTag> holding_accounts_;
  std::size_t held_request_count_ = 0;
  std::size_t deferred_cancel_count_ = 0;
  MonotonicTime timer_deadline_;
  Metric& hold_count_;
  Metric& expiry_count_;
};

}  // namespace kestrel::gateway
