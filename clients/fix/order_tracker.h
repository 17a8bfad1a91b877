#pragma once

#include <deque>
#include <map>
#include <memory>
#include <variant>

#include "client/client_listener.h"
#include "fix/login_store.h"
#include "fix/reports.h"

namespace kestrel::fix {

/// Applies an account's OUCH reports to its stored orders, and sends a FIX report for each change.
/// Reports are queued and applied in slices, so that a large account delays no other. The stored
/// execution cursor covers exactly those applied, so the queue may be discarded at any time.
class OrderTracker final : public ClientListener {
 public:
  class Output {
   public:
    virtual ~Output() = default;

    virtual void send_report(const Message& report) = 0;
    /// May be lost: the tracker repeats it in the next gateway session.
    virtual void send_cancel(OrderId order_id, Quantity open_quantity) = 0;
  };

  /// `now` refers to the caller's current time.
  OrderTracker(LoginStore& store, const WallTime& now, Output& output)
      : store_{store}, now_{now}, output_{output} {}

  /// Applies a bounded part of the queued reports, or of the stored mass cancel.
  void process_slice();
  [[nodiscard]] bool has_pending_work() const;

  /// Sends the answer to a request that the adapter decides itself.
  void send_answer(Message message);
  /// Saves `order`, which has a new pending request, and sends the OUCH Cancel that this may need.
  void update_order(Order& order);

  /// A new OUCH session has started. Reports are buffered until on_account_ready.
  void start_recovery() { recovery_ = Recovery{}; }
  /// Precedes on_account_ready.
  void set_fence_cursor(const ouch::ExecutionCursor& cursor);

  void on_accepted(const ouch::Accepted& report) override { receive_report(report); }
  void on_replaced(const ouch::Replaced& report) override { receive_report(report); }
  void on_canceled(const ouch::Canceled& report) override { receive_report(report); }
  void on_rejected(const ouch::Rejected& report) override { receive_report(report); }
  void on_executed(const ouch::Executed& report) override;
  void on_system_event(const ouch::SystemEvent& report) override;
  void on_order_resolved(const OrderResolution& resolution) override;
  void on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) override;
  void on_connection_closed(std::size_t gateway_index, std::string_view cause) override;

 private:
  /// The comparison of the stored orders with the book at a new session's fence.
  struct Reconciliation {
    std::map<OrderId, OrderResolution> open_orders;  // Those not yet matched.
    std::optional<ouch::ExecutionCursor> cursor;
    bool is_history_unavailable = false;
    std::uint64_t last_order_key = 0;
  };

  using Event = std::variant<ouch::Accepted, ouch::Replaced, ouch::Canceled, ouch::Executed,
                             ouch::Rejected, std::unique_ptr<Reconciliation>>;

  struct Recovery {
    std::vector<ouch::Executed> missed_executions;
    Reconciliation reconciliation;
    std::vector<Event> live_reports;
  };

  void receive_report(Event report);
  template <typename Report>
  void process_report(const Report& report);
  void apply_report(Order& order, const ouch::Accepted& report);
  void apply_report(Order& order, const ouch::Replaced& report);
  void apply_report(Order& order, const ouch::Canceled& report);
  void apply_report(Order& order, const ouch::Executed& report);
  void apply_report(Order& order, const ouch::Rejected& report);

  /// `order_id` has been in the book. Sends the New and Replaced reports that this implies.
  void confirm_order(Order& order, OrderId order_id);
  void confirm_replace(Order& order, Quantity open_quantity, std::optional<WallTime> time);
  void reduce_order(Order& order, Quantity open_quantity, const std::string& text);
  void close_order(Order& order, OrderStatus status, const std::string& text);
  void reject_order(Order& order, const OrderRejection& rejection);
  void reject_pending_request(Order& order, const CancelRejection& rejection);
  /// Answers the pending request of `order` if its outcome is known, or else repeats its Cancel.
  void advance_pending_request(Order& order);
  void send_report(Message report, std::optional<WallTime> time);
  [[nodiscard]] bool has_day_ended(const Order& order) const;
  /// The current day has an order with the UserRefNum of `order`. Returns false if that must be
  /// another client's, because `order` was accepted on an earlier day.
  [[nodiscard]] bool adopt_into_current_day(Order& order) const;

  /// Returns true once `reconciliation` is complete.
  bool reconcile_slice(Reconciliation& reconciliation);
  void reconcile_order(Order& order, Reconciliation& reconciliation);
  void reconcile_open_order(Order& order, const OrderResolution& resolution);
  void reconcile_closed_order(Order& order, bool is_history_unavailable);
  void import_order(const OrderResolution& resolution);

  void apply_mass_cancel_slice(MassCancel& mass_cancel);

  LoginStore& store_;
  const WallTime& now_;
  Output& output_;
  std::deque<Event> events_;
  std::optional<WallTime> event_time_;  // Of the event being applied; absent if it was not seen.
  std::optional<Recovery> recovery_;
  bool is_market_closed_ = false;
  bool is_ready_ = false;  // Limits the log to one line for each outage.
};

}  // namespace kestrel::fix
