#include "gateway/request_dispatcher.h"

#include <algorithm>
#include <concepts>

namespace kestrel::gateway {
namespace {

void prefetch_orders(const Account& account, const auto& request) {
  account.orders.prefetch(request.order_id);
  if constexpr (requires { request.original_order_id; }) {
    account.orders.prefetch(request.original_order_id);
  }
}

/// Returns whether the client will get no further report for `account`.
bool is_finished(const std::unique_ptr<Account>& account) {
  return account->state == AccountState::kMoved && account->pending_requests.is_empty();
}

}  // namespace

void RequestDispatcher::reject_request(Session& session, const auto& request, RejectReason reason) {
  ouch::Rejected report{.timestamp = context_.get_timestamp(),
                        .reason = reason,
                        .account_index = request.account_index};
  if constexpr (requires { request.order_id; }) {
    report.order_id = request.order_id;
  }
  if constexpr (requires { request.client_order_id; }) {
    report.client_order_id = request.client_order_id;
  }
  session.send_report(report);
}

template <typename Request>
void RequestDispatcher::dispatch_request(Session& session, const Request& request) {
  if (request.account_index >= session.accounts.size()) [[unlikely]] {
    flush_requests();
    attach_accounts(session, *reference_data_.find_login(session.username));
    if (request.account_index >= session.accounts.size()) {
      reject_request(session, request, RejectReason::kAccountNotAuthorized);
      return;
    }
  }
  Account& account = *session.accounts[request.account_index];
  if constexpr (std::constructible_from<decltype(BatchedRequest::request), Request>) {
    batch_request(account, request);
  } else {
    flush_requests();
    submit_request(account, request);
  }
}

void RequestDispatcher::batch_request(Account& account, const auto& request) {
  account.prefetch_fields();
  batch_.push_back({&account, request});
  if (batch_.size() == kPrefetchBatchSize) {
    flush_requests();
  }
}

template <typename Request>
void RequestDispatcher::submit_request(Account& account, const Request& request) {
  if constexpr (std::same_as<Request, ouch::CancelOrder>) {
    holds_.submit_cancel(account, request);
  } else if constexpr (std::same_as<Request, ouch::AccountQuery>) {
    queries_.submit_query(account, request);
  } else if constexpr (std::same_as<Request, ouch::ModifyOrder>) {
    reject_request(*account.session, request, RejectReason::kUnsupportedRequest);
  } else if (request.order_id == OrderId{}) [[unlikely]] {
    reject_request(*account.session, request, RejectReason::kInvalidOrderId);
  } else if constexpr (std::same_as<Request, ouch::DisableOrderEntry> ||
                       std::same_as<Request, ouch::EnableOrderEntry>) {
    holds_.submit_request(account, UnsupportedRequest{request.order_id});
  } else {
    holds_.submit_request(account, request);
  }
}

void RequestDispatcher::on_session_started(Session& session, const Login& login) {
  session.send_report(ouch::SystemEvent{context_.get_timestamp(), ouch::EventCode::kStartOfDay});
  if (reference_data_.get_market_state().phase == MarketPhase::kClosed) {
    session.send_report(ouch::SystemEvent{context_.get_timestamp(), ouch::EventCode::kEndOfDay});
  }
  attach_accounts(session, login);
}

ouch::DecodeResult<> RequestDispatcher::on_request(Session& session, Bytes message) {
  if (session.state != SessionState::kOpen) [[unlikely]] {
    return {};
  }
  return ouch::decode_request(message,
                              [&](const auto& request) { dispatch_request(session, request); });
}

void RequestDispatcher::flush_requests() {
  for (const BatchedRequest& entry : batch_) {
    std::visit([&](const auto& request) { prefetch_orders(*entry.account, request); },
               entry.request);
  }
  for (const BatchedRequest& entry : batch_) {
    std::visit([&](const auto& request) { submit_request(*entry.account, request); },
               entry.request);
  }
  batch_.clear();
}

void RequestDispatcher::on_session_disconnected(Session& session) {
  flush_requests();
  if (!session.cancel_on_disconnect) {
    return;
  }
  for (const auto& account : session.accounts) {
    holds_.reject_all_requests(*account, RejectReason::kUnavailable);
    if (account->epoch != Epoch{}) {
      cancels_.cancel_all_orders(*account);
    }
  }
}

void RequestDispatcher::on_session_ended(Session& session) {
  for (const auto& account : session.accounts) {
    holds_.reject_all_requests(*account, RejectReason::kUnavailable);
    queries_.discard_queries(*account);
    ownership_.release_account(*account);
  }
}

void RequestDispatcher::on_account_changed(Account& account) {
  if (account.session == nullptr) {
    return;
  }
  holds_.retry_account(account);
  queries_.answer_queries(account);
  if (std::ranges::all_of(account.session->accounts, is_finished)) {
    account.session->request_close(SessionState::kEnding);
  }
}

void RequestDispatcher::attach_accounts(Session& session, const Login& login) {
  for (std::size_t index = session.accounts.size(); index < login.account_ids.size(); ++index) {
    session.accounts.push_back(
        std::make_unique<Account>(login.account_ids[index], &session, index));
    ownership_.acquire_account(*session.accounts.back());
  }
}

}  // namespace kestrel::gateway
