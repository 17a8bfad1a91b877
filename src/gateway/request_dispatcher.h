#pragma once

#include <variant>
#include <vector>

#include "gateway/account_queries.h"
#include "gateway/cancel_router.h"
#include "gateway/hold_queues.h"
#include "gateway/ownership.h"
#include "gateway/session_server.h"

namespace kestrel::gateway {

/// Connects sessions to accounts: creates and releases a session's accounts, and passes each
/// request to the account that it selects.
class RequestDispatcher final : public SessionListener {
 public:
  RequestDispatcher(GatewayContext& context, const ReferenceData& reference_data,
                    Ownership& ownership, HoldQueues& holds, CancelRouter& cancels,
                    AccountQueries& queries)
      : context_{context},
        reference_data_{reference_data},
        ownership_{ownership},
        holds_{holds},
        cancels_{cancels},
        queries_{queries} {}

  void on_session_started(Session& session, const Login& login) override;
  ouch::DecodeResult<> on_request(Session& session, Bytes message) override;
  void flush_requests() override;
  void on_session_disconnected(Session& session) override;
  void on_session_ended(Session& session) override;

  /// Continues the requests that wait for `account`, and ends a session that has no account left.
  void on_account_changed(Account& account);

 private:
  struct BatchedRequest {
    Account* account;
    std::variant<ouch::EnterOrder, ouch::CancelOrder, ouch::ReplaceOrder> request;
  };

  template <typename Request>
  void dispatch_request(Session& session, const Request& request);
  void batch_request(Account& account, const auto& request);
  template <typename Request>
  void submit_request(Account& account, const Request& request);
  /// Acquires the accounts of `login` that `session` does not have yet.
  void attach_accounts(Session& session, const Login& login);
  /// Rejects a request that cannot use up an order id.
  void reject_request(Session& session, const auto& request, RejectReason reason);

  GatewayContext& context_;
  const ReferenceData& reference_data_;
  Ownership& ownership_;
  HoldQueues& holds_;
  CancelRouter& cancels_;
  AccountQueries& queries_;
  std::vector<BatchedRequest> batch_;
};

}  // namespace kestrel::gateway
