#pragma once

#include <functional>
#include <map>

#include "client/client_listener.h"
#include "fix/login_store.h"
#include "fix/reports.h"

namespace kestrel::fix {

/// Applies an account's OUCH reports to its stored orders, and sends a FIX report for each change.
class OrderTracker final : public ClientListener {
 public:
  using MessageSink = std::function<void(const Message&)>;

  /// `now` refers to the caller's current time.
  OrderTracker(LoginStore& store, const WallTime& now, MessageSink sink)
      : store_{store}, now_{now}, sink_{std::move(sink)} {}

  void send_message(Message message);

  /// A new OUCH session has started. Reports are buffered until on_account_ready.
  void start_recovery() { recovery_ = Recovery{}; }

  void on_accepted(const ouch::Accepted& report) override { receive_report(report); }
  void on_replaced(const ouch::Replaced& report) override { receive_report(report); }
  void on_canceled(const ouch::Canceled& report) override { receive_report(report); }
  void on_rejected(const ouch::Rejected& report) override { receive_report(report); }
  void on_executed(const ouch::Executed& report) override;
  void on_order_resolved(const OrderResolution& resolution) override;
  void on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) override;
  void on_connection_closed(std::size_t gateway_index, std::string_view cause) override;

 private:
  using Report =
      std::variant<ouch::Accepted, ouch::Replaced, ouch::Canceled, ouch::Executed, ouch::Rejected>;
  using OpenOrders = std::map<OrderId, OrderResolution>;

  struct Recovery {
    std::vector<Report> missed_executions;
    OpenOrders open_orders;  // At the fence.
    std::vector<Report> live_reports;
  };

  void receive_report(const Report& report);
  void process_report(const Report& report);
  void apply_report(Order& order, const ouch::Accepted& report);
  void apply_report(Order& order, const ouch::Replaced& report);
  void apply_report(Order& order, const ouch::Canceled& report);
  void apply_report(Order& order, const ouch::Executed& report);
  void apply_report(Order& order, const ouch::Rejected& report);

  /// `order_id` has been in the book. Sends the New and Replaced reports that this implies.
  void confirm_order(Order& order, OrderId order_id);
  void confirm_replace(Order& order, Quantity open_quantity);
  void close_order(Order& order, OrderStatus status, const std::string& text);
  void reject_order(Order& order, const OrderRejection& rejection);
  void reject_pending_request(Order& order, const CancelRejection& rejection);
  /// Saves `order`. If it is closed, first rejects its pending request, which OUCH never answers.
  void finish_update(Order& order);

  void reconcile_orders(OpenOrders& open_orders, RecoveryOutcome outcome);
  void reconcile_open_order(Order& order, const OrderResolution& resolution);
  void reconcile_closed_order(Order& order, RecoveryOutcome outcome);
  void import_order(const OrderResolution& resolution);

  LoginStore& store_;
  const WallTime& now_;
  MessageSink sink_;
  std::optional<Recovery> recovery_;
  bool is_ready_ = false;  // Limits the log to one line for each outage.
};

}  // namespace kestrel::fix
