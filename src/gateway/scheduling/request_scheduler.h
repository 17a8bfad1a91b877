#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "gateway/scheduling/reduction_scheduler.h"

namespace kestrel::gateway {

/// What a request has to wait for before it can be decided.
enum class HoldReason : std::uint8_t {
  kNone,        // The request was sent, rejected or ignored.
  kLogin,       // The grant, the fence replies or the ledger.
  kKillCheck,   // The sequencer's confirmation that the account is still killed.
  kStreamGap,   // Repair of the trade stream.
  kMarketOpen,  // The engine's confirmation that it has started the day.
  kReleases,    // The answers to earlier requests, which may change its outcome.
};

/// One account's held requests. It has them decided in arrival order, and rejects those that time
/// out. No request of an account without one touches this object.
class RequestScheduler {
 public:
  /// Decides a request that arrived at the given time.
  using Decide = std::function<HoldReason(const ClientRequest&, MonotonicTime)>;

  RequestScheduler(const OwnershipState& ownership, OrderIdSeries& ids, OrderTracker& orders,
                   HoldTotals& totals);

  /// Returns true if the queue is now full, so that retry_requests must follow.
  [[nodiscard]] bool hold_request(const ClientRequest& request);
  /// Decides as many held requests as possible, and rejects those that have timed out.
  void retry_requests(const Decide& decide);
  /// Repeats the early reductions, after more orders or ids have become known.
  void reindex_held_requests();
  /// Makes retry_requests reject the held Enters and Replaces, each in its turn.
  void abandon_held_orders();
  /// Marks the held Enters and Replaces with ClientRequest::refuse_order.
  void refuse_held_orders();
  /// Rejects the held requests that use an id, and drops the others.
  void reject_held_requests(RejectReason reason);

  [[nodiscard]] ReductionScheduler& get_reductions() { return reductions_; }
  [[nodiscard]] bool has_held_requests() const { return !holds_.get_requests().empty(); }
  [[nodiscard]] bool has_deferred_reductions() const { return holds_.has_deferred_reductions(); }
  /// Includes held requests.
  [[nodiscard]] OrderId get_highest_order_id() const {
    return std::max(ids_.get_highest_sent_id(orders_), holds_.get_highest_order_id());
  }

 private:
  /// Returns whether `request` needs no turn of its own: it is a resend, or was applied early.
  [[nodiscard]] bool try_skip_hold(const ClientRequest& request, RequestPosition position);
  void index_held_request(HeldRequest& held);
  HoldReason decide_held_request(const HeldRequest& held, const Decide& decide);
  HoldReason reject_request(const ClientRequest& request, RejectReason reason);
  void pop_held_request();
  /// Returns whether a wait for `reason` is more than a leader change or work in progress.
  [[nodiscard]] bool is_outage(HoldReason reason) const;
  /// Returns since when a reduction has waited, if the outage `reason` has blocked it for too long.
  [[nodiscard]] std::optional<MonotonicTime> find_expired_blocking_time(HoldReason reason);
  /// Lets the blocked reductions proceed. The other held requests continue to wait.
  void expire_blocking_requests();
  [[nodiscard]] RejectReason select_expiry_reason() const;
  /// Returns the reason with which to reject the oldest held request now, if any.
  [[nodiscard]] std::optional<RejectReason> check_expiry(HoldReason reason);

  const AccountContext& context_;
  const OwnershipState& ownership_;
  OrderIdSeries& ids_;
  OrderTracker& orders_;
  HoldQueue holds_;
  ConflictIndex conflicts_{holds_};
  ReductionScheduler reductions_{ownership_, ids_, orders_, holds_, conflicts_};
  MonotonicTime hold_progress_time_;  // See PendingCounts.
};

}  // namespace kestrel::gateway
