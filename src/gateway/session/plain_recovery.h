#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <optional>
#include <vector>

#include "gateway/client_messages.h"
#include "gateway/session/deferred_orders.h"

namespace kestrel::gateway {

/// Brings one account of a plain OUCH client up to date in a new session. Such a client has no
/// execution cursor, applies each report as it arrives, and resends its unanswered requests.
///
/// While the day's executions are replayed, it withholds the reports that would mislead the client
/// if they came first. Afterwards it answers the requests whose ids an earlier session used.
///
/// A busy account can have any number of live reports during a long replay. Beyond kMaxEntryCount
/// they are released, and only the restated orders keep waiting, as DeferredOrders.
class PlainRecovery {
 public:
  /// Bounds the withheld live reports, the resends and the executed orders.
  static constexpr std::size_t kMaxEntryCount = 1 << 16;

  /// Takes a request that uses up its id. The account still decides it, and ignores a resend.
  void on_request(const ClientRequest& request, WallTime now);
  /// Takes each report of an order until finish_replay. Returns false if it is to be sent now.
  [[nodiscard]] bool withhold_report(const ClientReport& report);

  /// Returns a request that waits for the fence, or null.
  [[nodiscard]] const ClientRequest* find_unfenced_request(OrderId order_id) const;
  /// The request is no resend, and has its answer.
  void erase_request(OrderId order_id) { resends_.erase(order_id); }

  /// Earlier sessions have used today's ids through `highest_order_id`. If that `is_lower_bound`,
  /// today's rejects of higher ids become kOutcomeUnknown.
  void on_fenced(OrderId highest_order_id, bool is_lower_bound);
  /// Releases the withheld reports. Unless the replay `is_complete`, resends get kOutcomeUnknown.
  void finish_replay(bool is_complete, WallTime now);
  /// Implies suspend_replay.
  void on_account_moved();
  /// Releases the withheld reports, except the rejects: those still wait for on_fenced.
  void suspend_replay();
  void on_day_start();

  /// Removes the reports that are due.
  [[nodiscard]] std::vector<ClientReport> take_reports() { return std::exchange(due_reports_, {}); }

  /// Returns the highest id that on_request needs to see.
  [[nodiscard]] OrderId get_max_resent_id() const {
    return highest_order_id_.value_or(OrderId{UINT32_MAX});
  }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  [[nodiscard]] bool has_replayed_executions() const { return has_replayed_executions_; }
  /// Returns whether live reports have preceded the restatement of their orders.
  [[nodiscard]] bool has_deferred_orders() const { return deferred_orders_.has_value(); }
  /// Excludes the rejects of a moved account.
  [[nodiscard]] bool has_withheld_reports() const {
    return !is_moved_ && (!withheld_reports_.empty() || deferred_orders_);
  }
  [[nodiscard]] bool is_overflowing() const {
    return withheld_reports_.size() > restated_count_ + kMaxEntryCount ||
           resends_.size() > kMaxEntryCount || answer_count_ > kMaxEntryCount;
  }

 private:
  struct ExecutedOrder {
    OrderId id{};
    Quantity quantity = 0;
    Quantity chain_quantity = 0;  // 0 unless an execution had it.

    void add_execution(const ClientReport& report) {
      quantity += report.quantity;
      chain_quantity = std::max(chain_quantity, report.executed_quantity);
    }
  };

  /// It counts its own executions, so that no number of later orders displaces them.
  struct Resend {
    ClientRequest request;
    std::optional<ExecutedOrder> executions;  // Absent if some are unknown.
  };

  /// Drops the withheld rejects, whose requests may be resends.
  void discard_rejects();
  void release_reject(ClientReport report);
  bool must_withhold(const ClientReport& report);
  /// Releases the withheld reports, except the rejects and whatever defer_order takes.
  void release_reports();
  /// Returns whether `report` is a restated order that now waits in `deferred_orders_`.
  bool defer_order(const ClientReport& report);
  void add_execution(const ClientReport& report);
  /// Returns std::nullopt if the order's executions are unknown.
  [[nodiscard]] std::optional<ExecutedOrder> find_executions(OrderId order_id) const;
  void answer_resend(const Resend& resend, WallTime now);

  std::optional<OrderId> highest_order_id_;
  OrderId forgotten_order_id_{};  // The executions of this and lower ids are unknown.
  bool is_lower_bound_ = false;   // See on_fenced.
  bool is_finished_ = false;
  bool is_suspended_ = false;  // No more executions are replayed.
  bool is_moved_ = false;
  bool has_replayed_executions_ = false;
  std::size_t restated_count_ = 0;     // Of `withheld_reports_`.
  std::size_t answer_count_ = 0;       // The resends in `answered_ids_`.
  std::map<OrderId, Resend> resends_;  // Possible ones that precede finish_replay.
  boost::unordered_flat_set<OrderId> answered_ids_;
  boost::unordered_flat_set<OrderId> withheld_ids_;
  bool has_withheld_execution_ = false;
  absl::btree_map<OrderId, ExecutedOrder> executed_orders_;  // The highest ids.
  std::vector<ClientReport> withheld_reports_;
  std::optional<DeferredOrders> deferred_orders_;
  std::vector<ClientReport> due_reports_;
};

}  // namespace kestrel::gateway
