#pragma once

#include <string>

#include "fix/account_set.h"
#include "fix/day_confirmer.h"

namespace kestrel::fix {

/// Validates one login's FIX requests, stores them, and submits them as OUCH requests. A request
/// that it refuses leaves the stored orders as they were. A refused order or replace uses its
/// ClOrdID.
class RequestHandler {
 public:
  RequestHandler(SessionContext& context, AccountSet& accounts, const DayConfirmer& day_confirmer)
      : context_{context},
        accounts_{accounts},
        day_confirmer_{day_confirmer},
        client_{context.client},
        now_{context.adapter.now.wall} {}

  /// `request` satisfies the contract of SessionListener::on_fix_request.
  void on_request(const Message& request, WallTime arrival_time);
  /// From now on, a request can only reduce orders.
  void on_connection_end() { is_connection_closed_ = true; }
  /// Handles the mass cancels that an earlier connection could not decide. Call it after each slice
  /// of the tracker, so that they precede every new order.
  void process_deferred_requests();

 private:
  using AmendResult = tl::expected<void, CancelRejection>;

  /// Sets the members that describe the request in progress.
  void start_request(const Message& request, WallTime arrival_time);
  void answer_status_request(const Message& request, const AccountSet::OwnedRequest& earlier);
  void answer_duplicate(const Message& request, const AccountSet::OwnedRequest& earlier);
  void enter_order(const Message& request);
  tl::expected<void, OrderRejection> submit_order(const Message& request, ouch::EnterOrder entry);
  /// Handles a cancel or a replace.
  void amend_order(const Message& request);
  AmendResult replace_order(const Message& request, Order& order);
  void start_mass_cancel(const Message& request);

  /// Fails if only requests that reduce an order are allowed now.
  [[nodiscard]] tl::expected<void, OrderRejection> check_availability() const;
  [[nodiscard]] bool may_be_duplicate(const Message& request) const;
  /// Returns the OUCH fields of a NewOrderSingle or replace that may be submitted now.
  [[nodiscard]] tl::expected<ouch::EnterOrder, OrderRejection> check_order(const Message& request);
  [[nodiscard]] tl::expected<ouch::EnterOrder, OrderRejection> check_new_order(
      const Message& request);
  [[nodiscard]] OrderTerms make_request_terms(const Message& request,
                                              const ouch::EnterOrder& entry) const;
  /// Fails unless a NewOrderSingle or mass cancel selects an account.
  [[nodiscard]] tl::expected<void, OrderRejection> check_selection(const Message& request) const;
  /// Fails if `request`, which refers to an order of `account`, names another account.
  [[nodiscard]] tl::expected<void, OrderRejection> check_account(
      const Message& request, const AccountSession& account) const;
  [[nodiscard]] ExpectedValues get_expected_values(const Message& request) const;
  [[nodiscard]] LoginStore& get_store() const { return account_->get_store(); }
  void send_answer(Message answer) { account_->get_tracker().send_answer(std::move(answer)); }

  SessionContext& context_;
  AccountSet& accounts_;
  const DayConfirmer& day_confirmer_;
  ClientSession& client_;
  const WallTime& now_;
  // Of the request in progress.
  AccountSession* account_ = nullptr;  // Of its original order, or else the named or the first one.
  std::optional<Order> original_order_;
  WallTime arrival_time_;
  std::optional<std::uint32_t> request_day_;  // Absent if it is stale.
  bool is_connection_closed_ = false;
  bool may_have_deferred_requests_ = true;
};

}  // namespace kestrel::fix
