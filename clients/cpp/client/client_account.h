#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "client/catching_listener.h"
#include "client/client_order_table.h"
#include "client/lookup_step.h"
#include "client/request_writer.h"
#include "client/submit_result.h"
#include "wire/numbered_login.h"

namespace kestrel {

/// One account of a ClientSession: its orders, order ids and execution cursor. ClientSession
/// documents the requests. Recovery in a new session is in client_account_recovery.cpp.
class alignas(64) ClientAccount {
 public:
  ClientAccount(std::uint8_t account_index, ClientOrderPool& order_pool, RequestWriter& writer,
                CatchingListener& listener)
      : orders_{order_pool}, writer_{writer}, listener_{listener}, account_index_{account_index} {}

  SubmitResult<OrderId> submit_request(ouch::EnterOrder request);
  SubmitResult<OrderId> submit_request(ouch::ReplaceOrder request);
  /// With `is_takeover_pending`, `request` also selects among the orders that the takeover
  /// inherits.
  SubmitResult<OrderId> submit_request(ouch::MassCancel request, bool is_takeover_pending);
  SubmitResult<> submit_request(const ouch::CancelOrder& request);
  SubmitResult<> submit_request(const ouch::ModifyOrder& request);
  SubmitResult<> query_balance(std::optional<Symbol> symbol);

  /// Returns whether `grant` names another account than the earlier grants.
  [[nodiscard]] bool is_other_account(const std::optional<soup::Grant>& grant) const;
  /// Precedes on_session_start. Without a `grant`, another client has taken the account.
  void apply_grant(const std::optional<soup::Grant>& grant, bool has_cancel_on_disconnect);
  /// The requested takeover was accepted, or the session has stopped.
  void on_takeover_end();
  void on_session_start();
  void on_session_resume();
  /// Discards an unfinished restatement, of which the application has seen nothing.
  void on_disconnect();
  /// A trading day has started during the session.
  void on_day_start();
  /// The gateway has reported that another login has taken the account.
  void on_move() { is_moved_ = true; }

  /// Handles Accepted, Replaced, Modified, Canceled, Executed, BrokenTrade, Rejected and
  /// MassCancelResponse.
  void on_report(const auto& report) {
    if (state_ == State::kRecovering) [[unlikely]] {
      buffer_report(report);
    } else {
      apply_report(report);
    }
  }
  void on_report(const ouch::AccountQueryResponse& report);

  void prefetch_order(OrderId order_id, LookupStep step) const {
    if (step == LookupStep::kAccount) {
      prefetch_line(&orders_);
      prefetch_line(&execution_counts_);
    } else if (step == LookupStep::kOrderId) {
      orders_.prefetch_id(order_id);
    } else {
      orders_.prefetch_order(order_id);
    }
  }
  /// Reads the account, so it belongs after LookupStep::kAccount.
  void prefetch_execution_cursor() const {
    prefetch_bytes(execution_counts_.data(), std::span{execution_counts_}.size_bytes());
  }

  [[nodiscard]] bool is_ready() const { return is_recovered() || is_unfenced(); }
  [[nodiscard]] bool is_recovered() const { return state_ == State::kActive; }
  /// An unanswered query has no id, so it cannot be resent: a second answer would restate
  /// executions twice, or be taken for the answer to a later balance query. Nor may a request
  /// be resent into a later trading day, or in an order that changes its outcome.
  [[nodiscard]] bool is_resumable() const {
    return pending_query_symbols_.empty() &&
           (is_unfenced() ? !grant_
                          : is_recovered() && !orders_.has_previous_day_entries() &&
                                !orders_.has_order_dependent_requests());
  }
  [[nodiscard]] bool is_unfenced() const { return state_ == State::kUnfenced; }
  [[nodiscard]] bool is_moved() const { return is_moved_; }
  [[nodiscard]] const std::optional<soup::Grant>& get_grant() const { return grant_; }
  /// An unfenced account has moved, so no wait gives its cancels an effect.
  [[nodiscard]] bool has_pending_reductions() const {
    return has_failed_mass_cancel_ || !deferred_mass_cancels_.empty() ||
           orders_.has_pending_reductions();
  }
  /// Returns whether a reduction was discarded, because it might have changed another client's
  /// order.
  [[nodiscard]] bool has_dropped_reductions() const { return has_dropped_reductions_; }
  void clear_dropped_reductions() { has_dropped_reductions_ = false; }
  [[nodiscard]] OrderId get_next_order_id() const { return next_order_id_; }
  [[nodiscard]] const ClientOrderTable& get_orders() const { return orders_; }
  [[nodiscard]] std::optional<ouch::ExecutionCursor> get_execution_cursor() const;
  void set_execution_cursor(const ouch::ExecutionCursor& cursor);
  void request_day_executions() { needs_day_executions_ = true; }

 private:
  /// The gateway allows no gap before a higher id.
  static constexpr OrderId kFirstDenseOrderId{4'000'000'001};

  enum class State : std::uint8_t { kDisconnected, kRecovering, kActive, kUnfenced };

  using OrderReport =
      std::variant<ouch::Accepted, ouch::Replaced, ouch::Canceled, ouch::Executed, ouch::Rejected,
                   ouch::MassCancelResponse, ouch::Modified, ouch::BrokenTrade>;

  struct DeferredMassCancel {
    ouch::MassCancel filter;
    bool is_for_pending_takeover = false;  // So it applies to whoever's orders that inherits.
  };

  /// The reports of a new session that precede the account's end marker.
  struct Restatement {
    std::map<OrderId, ClientOrder> open_orders;
    std::vector<ExecutionReport> missed_executions;
    std::vector<OrderReport> live_reports;
  };

  /// Replaces a zero `order_id` with the next id, and marks the id as used.
  SubmitResult<> allocate_order_id(OrderId& order_id);
  /// Sends the Cancel or Modify that has yet to change `order`, which is in the state `current`.
  void send_pending_reduction(ClientOrder& order, const ClientOrder& current);
  /// A `quantity` of 0 also applies to the orders that `order` has yet to replace. Their cancels
  /// are sent once a reject or a restatement shows that the replace has failed.
  void record_cancel(ClientOrder& order, Quantity quantity);
  /// Returns whether a reduction of `order` can be sent now. Otherwise it is recorded as unsent.
  [[nodiscard]] bool admit_reduction(const ClientOrder* order);
  /// Returns whether a request with the id of `order` would reach that order and no other.
  [[nodiscard]] bool is_addressable(const ClientOrder& order) const;
  [[nodiscard]] bool matches_deferred_cancel(const ClientOrder& order) const;
  /// Lets explicit ids restart at `first_order_id`.
  void restart_order_ids(OrderId first_order_id);
  void send_balance_query(std::optional<Symbol> symbol);
  void resend_request(const ClientOrder& order);
  void set_ready(RecoveryOutcome outcome);

  void apply_report(const ouch::Accepted& report);
  void apply_report(const ouch::Replaced& report);
  void apply_report(const ouch::Modified& report);
  void apply_report(const ouch::Canceled& report);
  void apply_report(const ouch::Executed& report);
  void apply_report(const ouch::BrokenTrade& report);
  void apply_report(const ouch::Rejected& report);
  void apply_report(const ouch::MassCancelResponse& report);
  void confirm_order(ClientOrder& order, ouch::OrderState state, Quantity open_quantity);
  void reduce_order(ClientOrder& order, Quantity quantity);
  [[nodiscard]] bool is_resolved(OrderId order_id);
  void erase_pending_request(OrderId order_id);
  void count_execution(MatchNumber match_number, std::uint64_t generation_base = 0);
  void resolve_failed_replaces();
  void deliver_resolution(const OrderResolution& resolution);

  void on_other_client();
  void defer_mass_cancel(ouch::MassCancel filter, bool is_takeover_pending);
  /// Returns whether there were any. Keeps those of a pending takeover.
  bool erase_deferred_mass_cancels();
  void buffer_report(const OrderReport& report);
  void buffer_open_order(const ouch::Accepted& report);
  void finish_recovery(const ouch::AccountQueryResponse& end_marker);
  void deliver_missed_executions(const Restatement& restatement,
                                 const ouch::AccountQueryResponse& end_marker);
  std::vector<OrderResolution> resolve_orders(std::map<OrderId, ClientOrder>& open_orders,
                                              bool is_history_unavailable);

  static bool matches_filter(const ClientOrder& order, const ouch::MassCancel& filter);

  // The order path uses only the first two cache lines, which end after execution_counts_.
  ClientOrderTable orders_;
  RequestWriter& writer_;
  CatchingListener& listener_;
  OrderId next_order_id_{1};
  OrderId min_order_id_{1};  // Lower than the next only before a day's first request.
  std::uint8_t account_index_;
  State state_ = State::kDisconnected;
  bool is_id_restart_due_ = false;                 // Waits for the previous day's orders to close.
  std::vector<ouch::EnterOrder> failed_replaces_;  // Empty between reports.
  std::vector<std::uint64_t> execution_counts_;    // By engine id; empty if there is no cursor yet.
  std::list<std::optional<Symbol>> pending_query_symbols_;  // One for each balance query.
  std::optional<soup::Grant> grant_;                        // Of the newest session.
  AccountId account_id_ = kNoAccount;                       // Once a grant has named it.
  Epoch grant_epoch_{};            // Of the newest session that had a grant.
  Epoch epoch_{};                  // The newest known to cover the table's orders; 0 if unknown.
  std::uint32_t trading_day_ = 0;  // Of the table's orders; 0 if unknown.
  bool is_moved_ = false;
  /// From the start, or from a grant that follows another client, until a fenced recovery.
  bool may_have_foreign_orders_ = true;
  bool needs_day_executions_ = false;    // Ignored once there is a cursor.
  bool has_unsent_reductions_ = false;   // Submitted since the last end marker.
  bool has_failed_mass_cancel_ = false;  // Submitted since another login took the account.
  bool has_dropped_reductions_ = false;
  std::vector<DeferredMassCancel> deferred_mass_cancels_;  // Apply to orders not yet restated.
  std::unique_ptr<Restatement> restatement_;
  /// For each failed replace whose resolution is undelivered, the order that it leaves open.
  std::map<OrderId, OrderId> cancel_targets_;
};

}  // namespace kestrel
