#pragma once

#include "client/client_session.h"
#include "fix/order_tracker.h"
#include "fix/session_engine.h"

namespace kestrel::fix {

/// What the accounts of one Session share.
struct SessionContext {
  AdapterContext& adapter;
  std::string username;
  ClientSession& client;
  std::optional<SessionEngine>& engine;
  ClockReading gateway_read_time;  // Later than `adapter.now`, by as much as a pause.
};

/// Joins the stored orders of one account to that account of the OUCH session.
class AccountSession final : OrderTracker::Output {
 public:
  /// Call at the start of the first OUCH session, which has a grant for `index`.
  AccountSession(SessionContext& context, std::uint8_t index, AccountScope scope);

  /// A new OUCH session has started with a grant for the account.
  void on_session_start();
  /// Labels the requests that the client library is about to resend.
  void on_session_resume();
  // The client library passes on no end marker, and no restated order before it.
  void observe_report(const ouch::AccountQueryResponse& report);
  void observe_report(const ouch::Accepted& report);
  void observe_report(const ouch::Executed& report);
  void observe_report(const ouch::Rejected& report) {
    is_day_requested_ &= report.order_id != OrderId{};  // A query has no order id.
  }
  void observe_report(const ouch::SystemEvent& report) {
    is_market_closed_ = report.code == ouch::EventCode::kEndOfDay;
  }
  /// Sends the cancels and queries that are due. Follows each read from the gateway.
  void on_poll();
  [[nodiscard]] MonotonicTime get_poll_deadline() const;

  /// Gives the next Enter or Replace with `order_id` the ClOrdID of `terms`.
  void label_order(OrderId order_id, const OrderTerms& terms);
  /// Clears the book at once, whatever its size, with UserRefNums from `order_id` on. Returns the
  /// last one, or 0 if it has used none. It may be lost or refused: the tracker's single cancels,
  /// which follow in slices, are the ones that survive a failure.
  OrderId submit_mass_cancel(const Message& filter, OrderId order_id);

  /// Returns whether the library has seen `order` close, or is canceling all of it.
  [[nodiscard]] bool is_order_closing(const Order& order) const;
  /// Returns whether a cancel or reduction has been pending for kCancelTimeout, as of on_poll.
  [[nodiscard]] bool has_overdue_cancel() const { return !overdue_cancel_ids_.empty(); }
  [[nodiscard]] std::uint8_t get_index() const { return index_; }
  [[nodiscard]] AccountId get_id() const { return id_; }
  [[nodiscard]] LoginStore& get_store() { return store_; }
  [[nodiscard]] const LoginStore& get_store() const { return store_; }
  [[nodiscard]] OrderTracker& get_tracker() { return tracker_; }
  [[nodiscard]] const OrderTracker& get_tracker() const { return tracker_; }

 private:
  void update_overdue_cancels(MonotonicTime now);
  void label_restated_order(OrderId order_id);
  /// Gives the next Cancel of `order_id` the ClOrdID of the pending request of `order`, if any.
  void label_cancel(const Order& order, OrderId order_id);
  /// Returns the library's order for `terms` of `order`, or nullptr.
  [[nodiscard]] const ClientOrder* find_live_order(const Order& order,
                                                   const OrderTerms& terms) const;
  /// Includes the executions that are received but not yet applied.
  [[nodiscard]] Quantity get_executed_quantity(const ClientOrder& order) const;
  void send_report(const Message& report) override;
  void send_cancel(const Order& order, Quantity open_quantity) override;
  void send_rename(const Order& order) override;

  SessionContext& context_;
  ClientSession& client_;
  std::uint8_t index_;  // The UserRefIdx.
  AccountId id_;
  LoginStore store_;
  OrderTracker tracker_;
  // Restated or executed in the current read from the gateway. The tracker may apply that much
  // later.
  std::vector<OrderId> changed_order_ids_;
  // By the reports of an unfinished recovery, which neither the library nor the store has applied.
  std::map<OrderId, Quantity> recovery_executed_quantities_;
  std::deque<std::pair<OrderId, MonotonicTime>> recent_cancels_;  // With their deadlines.
  std::set<OrderId> overdue_cancel_ids_;                          // The first one is still pending.
  MonotonicTime epoch_query_time_;   // The earliest for the next query.
  bool is_epoch_query_due_ = false;  // An order was accepted, perhaps under a renewed epoch.
  bool is_market_closed_ = false;    // Unlike the tracker's, as of the last report received.
  bool is_day_requested_ = false;
  bool has_deferred_mass_cancel_ = false;  // The library has one, until the next end marker.
  bool is_first_poll_ = true;
};

}  // namespace kestrel::fix
