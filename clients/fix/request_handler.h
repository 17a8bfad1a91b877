#pragma once

#include "client/client_session.h"
#include "fix/order_tracker.h"

namespace kestrel::fix {

/// Validates one login's FIX requests, stores them, and submits them as OUCH requests.
class RequestHandler {
 public:
  RequestHandler(LoginStore& store, OrderTracker& tracker, ClientSession& client)
      : store_{store}, tracker_{tracker}, client_{client} {}

  /// `request` satisfies the contract of SessionListener::on_fix_request.
  void on_request(const Message& request);

  /// Submits the stored cancels, which `client` may not know. A cancel is idempotent. Returns
  /// false if `client` refused one.
  [[nodiscard]] bool resend_cancels();

 private:
  void enter_order(const Message& request);
  void answer_duplicate(const Message& request, const Order& order);
  /// Handles a cancel or a replace.
  void amend_order(const Message& request);
  tl::expected<void, CancelRejection> cancel_order(const Message& request, Order& order);
  tl::expected<void, CancelRejection> replace_order(const Message& request, Order& order);

  LoginStore& store_;
  OrderTracker& tracker_;
  ClientSession& client_;
};

}  // namespace kestrel::fix
