#pragma once

#include <string>

#include "client/client_session.h"
#include "fix/day_confirmer.h"
#include "fix/order_tracker.h"

namespace kestrel::fix {

/// Validates one login's FIX requests, stores them, and submits them as OUCH requests. A request
/// that it refuses leaves the stored orders as they were. A refused order or replace uses its
/// ClOrdID.
class RequestHandler {
 public:
  /// `now` refers to the caller's current time. `currency` is that of all prices.
  RequestHandler(LoginStore& store, OrderTracker& tracker, const DayConfirmer& day_confirmer,
                 ClientSession& client, const WallTime& now, const std::string& currency)
      : store_{store},
        tracker_{tracker},
        day_confirmer_{day_confirmer},
        client_{client},
        now_{now},
        expected_values_{store.get_username(), currency} {}

  /// `request` satisfies the contract of SessionListener::on_fix_request.
  void on_request(const Message& request, WallTime arrival_time);
  /// From now on, a request can only reduce orders.
  void on_connection_end() { is_connection_closed_ = true; }
  /// Handles the mass cancels that an earlier connection could not decide. Call it after each slice
  /// of the tracker, so that they precede every new order.
  void process_deferred_requests();

 private:
  using AmendResult = tl::expected<void, CancelRejection>;

  void answer_status_request(const Message& request, const StoredRequest& stored_request);
  void answer_duplicate(const Message& request, const std::optional<Order>& order);
  void enter_order(const Message& request);
  tl::expected<void, OrderRejection> submit_order(const Message& request, ouch::EnterOrder entry);
  /// Handles a cancel or a replace.
  void amend_order(const Message& request);
  AmendResult replace_order(const Message& request, Order& order);
  void start_mass_cancel(const Message& request);
  void submit_mass_cancel(const Message& filter);

  /// Fails if only requests that reduce an order are allowed now.
  [[nodiscard]] tl::expected<void, OrderRejection> check_availability() const;
  [[nodiscard]] bool may_be_duplicate(const Message& request) const;
  /// Returns the OUCH fields of a NewOrderSingle or replace that may be submitted now.
  [[nodiscard]] tl::expected<ouch::EnterOrder, OrderRejection> check_order(const Message& request);
  [[nodiscard]] tl::expected<ouch::EnterOrder, OrderRejection> check_new_order(
      const Message& request);
  [[nodiscard]] OrderTerms make_request_terms(const Message& request,
                                              const ouch::EnterOrder& entry) const;
  [[nodiscard]] std::optional<Order> find_original_order(const Message& request);

  LoginStore& store_;
  OrderTracker& tracker_;
  const DayConfirmer& day_confirmer_;
  ClientSession& client_;
  const WallTime& now_;
  ExpectedValues expected_values_;
  // Of the request in progress.
  WallTime arrival_time_;
  std::optional<std::uint32_t> request_day_;  // Absent if it is stale.
  bool is_connection_closed_ = false;
  bool may_have_deferred_requests_ = true;
};

}  // namespace kestrel::fix
