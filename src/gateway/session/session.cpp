#include "gateway/session/session.h"

#include <concepts>

#include "gateway/session/request_decoder.h"

namespace kestrel::gateway {
namespace {

/// Fills the fields that Accepted and Replaced share.
template <typename Message>
Message make_order_message(const ClientReport& report) {
  Message message{.timestamp = ouch::to_timestamp(report.time),
                  .order_id = report.order_id,
                  .side = report.side,
                  .quantity = report.quantity,
                  .symbol = report.symbol,
                  .price = to_underlying(report.price),
                  .time_in_force = report.time_in_force,
                  .display = report.attributes.display,
                  .order_reference = report.reference,
                  .capacity = report.attributes.capacity,
                  .state = report.quantity > 0 ? ouch::OrderState::kLive : ouch::OrderState::kDead,
                  .client_order_id = report.attributes.client_order_id,
                  .account_index = report.account_index};
  if constexpr (std::same_as<Message, ouch::Replaced>) {
    message.original_order_id = report.original_order_id;
  } else {
    message.is_restated = report.is_restated;
    message.executed_quantity = report.executed_quantity;
  }
  return message;
}

ouch::Executed make_executed(const ClientReport& report) {
  return {.timestamp = ouch::to_timestamp(report.time),
          .order_id = report.order_id,
          .quantity = report.quantity,
          .price = to_underlying(report.price),
          .liquidity = static_cast<Liquidity>(report.code),
          .match_number = MatchNumber{report.reference},
          .account_index = report.account_index,
          .is_restated = report.is_restated};
}

ouch::Canceled make_canceled(const ClientReport& report) {
  return {ouch::to_timestamp(report.time), report.order_id, report.quantity,
          static_cast<CancelReason>(report.code), report.account_index};
}

ouch::Rejected make_rejected(const ClientReport& report) {
  ouch::Rejected message{ouch::to_timestamp(report.time), report.order_id,
                         static_cast<RejectReason>(report.code), report.attributes.client_order_id,
                         report.account_index};
  if (message.reason == RejectReason::kInsufficientBalance) {
    message.stream_sequence = Sequence{report.reference};
  }
  return message;
}

ouch::MassCancelResponse make_mass_cancel_response(const ClientReport& report) {
  return {.timestamp = ouch::to_timestamp(report.time),
          .order_id = report.order_id,
          .firm = report.firm,
          .symbol = report.symbol,
          .account_index = report.account_index,
          .side_filter = report.side == Side{} ? std::nullopt : std::optional{report.side}};
}

}  // namespace

Session::Session(const SessionContext& context, soup::SessionName session_name,
                 const Credential& credential)
    : reports{context.window_bytes, context.report_memory},
      name{session_name},
      username{credential.username},
      context_{context},
      cancel_on_disconnect_{credential.cancel_on_disconnect} {}

inline void Session::send_report(const auto& report) {
  mark_dirty();
  if constexpr (requires { report.is_restated; }) {
    if (report.is_restated) [[unlikely]] {
      return reports.append_restated_report(report);
    }
  }
  reports.append_report(report);
}

void Session::start() {
  report_market_phase(MarketPhase::kOpen);
  if (context_.reference_data.get_market_state().phase == MarketPhase::kClosed) {
    report_market_phase(MarketPhase::kClosed);
  }
  open_accounts();
}

void Session::reject_request(const auto& request, RejectReason reason) {
  ouch::Rejected report{.timestamp = ouch::to_timestamp(context_.now.wall),
                        .reason = reason,
                        .account_index = request.account_index};
  if constexpr (requires { request.order_id; }) {
    report.order_id = request.order_id;
  }
  if constexpr (requires { request.client_order_id; }) {
    report.client_order_id = request.client_order_id;
  }
  send_report(report);
}

template <typename Request>
void Session::dispatch_request(const Request& request) {
  if (request.account_index >= accounts_.size()) [[unlikely]] {
    open_accounts();
    if (request.account_index >= accounts_.size()) {
      return reject_request(request, RejectReason::kAccountNotAuthorized);
    }
  }
  Account& account = *accounts_[request.account_index];
  if constexpr (std::same_as<Request, ouch::AccountQuery>) {
    context_.accounts.submit_query(account, *this, request);
  } else {
    context_.accounts.submit_request(account, convert_request(request));
  }
}

ouch::DecodeResult<> Session::on_request(Bytes message) {
  if (state != SessionState::kOpen) [[unlikely]] {
    return {};
  }
  return ouch::decode_request(message, [this](const auto& request) { dispatch_request(request); });
}

void Session::on_disconnect() {
  if (!cancel_on_disconnect_) {
    return;
  }
  for (Account* const account : accounts_) {
    context_.accounts.reject_held_requests(*account);
    context_.accounts.cancel_all_orders(*account);
  }
}

// The session may outlast this call, and a later approval would pass the engines' control check.
void Session::on_login_disabled() {
  for (Account* const account : accounts_) {
    context_.accounts.reject_held_requests(*account);
  }
  request_close(SessionState::kEnding);
}

void Session::on_market_changed(MarketPhase phase) {
  if (phase == MarketPhase::kOpen) {
    day_start_sequence_number_ = reports.get_next_sequence_number();
    if (!connection_id) {
      request_close(SessionState::kAborted);  // A resume at the next report would skip the event.
    }
  }
  report_market_phase(phase);
}

void Session::report_market_phase(MarketPhase phase) {
  if (phase != MarketPhase::kClosing) {
    send_report(ouch::SystemEvent{
        ouch::to_timestamp(context_.now.wall),
        phase == MarketPhase::kOpen ? ouch::EventCode::kStartOfDay : ouch::EventCode::kEndOfDay});
  }
}

void Session::close_accounts() {
  for (Account* const account : accounts_) {
    context_.accounts.close_account(*account);
  }
}

void Session::on_report(const ClientReport& report) {
  switch (report.type) {
    case ReportType::kAccepted:
      return send_report(make_order_message<ouch::Accepted>(report));
    case ReportType::kReplaced:
      return send_report(make_order_message<ouch::Replaced>(report));
    case ReportType::kModified:
      return send_report(ouch::Modified{ouch::to_timestamp(report.time), report.order_id,
                                        report.side, report.quantity, report.account_index});
    case ReportType::kExecuted:
      return send_report(make_executed(report));
    case ReportType::kCanceled:
      return send_report(make_canceled(report));
    case ReportType::kRejected:
      return send_report(make_rejected(report));
    case ReportType::kMassCanceled:
      return send_report(make_mass_cancel_response(report));
    case ReportType::kMoved:
      return on_account_moved(report.account_index);
    case ReportType::kAborted:
      return request_close(SessionState::kAborted);
  }
}

void Session::on_query_answer(const ouch::AccountQueryResponse& answer) {
  // The restatement of an aborted session may be incomplete, so it must get no end marker.
  if (state != SessionState::kAborted) {
    send_report(answer);
  }
}

void Session::open_accounts() {
  const Login& login = *context_.reference_data.find_login(username);
  for (std::size_t index = accounts_.size(); index < login.account_ids.size(); ++index) {
    is_moved_.push_back(false);
    accounts_.push_back(&context_.accounts.open_account(
        login.account_ids[index], {this, static_cast<std::uint8_t>(index)}, cancel_on_disconnect_));
  }
}

void Session::on_account_moved(std::size_t account_index) {
  is_moved_[account_index] = true;
  if (std::ranges::find(is_moved_, false) == is_moved_.end()) {
    request_close(SessionState::kEnding);
  }
}

}  // namespace kestrel::gateway
