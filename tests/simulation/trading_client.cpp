#include "simulation/trading_client.h"

#include <spdlog/spdlog.h>
#include <utility>

namespace kestrel::simulation {
namespace {

constexpr Duration kIdlePollInterval = 5ms;
constexpr Duration kMaxLoginDelay = 200ms;

ClientSessionConfig draw_session_config(Environment& environment, std::uint32_t client_id,
                                        const Login& login) {
  return {.username = login.credential.username,
          .password = kPassword,
          .account_count = login.account_ids.size(),
          .gateway_count = environment.scenario.gateway_count,
          .login_timeout = environment.random.draw_value({100ms, 1000ms}),
          .run = client_id + 1,
          .reports_trading_status = environment.scenario.has_auctions};
}

}  // namespace

TradingClient::TradingClient(GroundTruth& truth, std::span<TcpListener> gateways,
                             history::CheckerShard& history, std::uint32_t client_id,
                             const Login& login)
    : environment_{truth.environment},
      gateways_{gateways},
      client_id_{client_id},
      has_cancel_on_disconnect_{login.credential.cancel_on_disconnect},
      tap_{history, client_id, login.account_ids},
      session_{draw_session_config(environment_, client_id, login), *this, *this, &tap_},
      poller_{environment_, kIdlePollInterval, [this] { run_step(); }} {
  for (const AccountId account_id : login.account_ids) {
    session_.set_execution_cursor(views_.size(), {});
    views_.emplace_back(truth, account_id);
  }
  session_.log_out();
}

void TradingClient::log_in() {
  should_hold_accounts_ = true;
  login_time_ = Duration{};
  poller_.request_step();
}

void TradingClient::log_out() {
  should_hold_accounts_ = false;
  login_time_.reset();
  session_.log_out();
  poller_.request_step();
}

void TradingClient::enter_order(ouch::EnterOrder request) {
  request.client_order_id = allocate_client_order_id();
  record_request("enter", request.account_index, session_.enter_order(request),
                 request.client_order_id);
}

void TradingClient::replace_order(ouch::ReplaceOrder request) {
  request.client_order_id = allocate_client_order_id();
  record_request("replace", request.account_index, session_.replace_order(request),
                 request.client_order_id);
}

void TradingClient::cancel_order(const ouch::CancelOrder& request) {
  if (session_.cancel_order(request)) {
    trace_event("cancel", request.account_index, request.order_id, request.quantity)
        .on_cancel_sent(request.order_id, request.quantity);
    poller_.request_step();
  }
}

void TradingClient::modify_order(const ouch::ModifyOrder& request) {
  if (session_.modify_order(request)) {
    trace_event("modify", request.account_index, request.order_id, request.quantity)
        .on_cancel_sent(request.order_id, request.quantity);
    poller_.request_step();
  }
}

void TradingClient::cancel_orders(const ouch::MassCancel& request) {
  record_request("mass cancel", request.account_index, session_.cancel_orders(request),
                 ouch::kBlankClientOrderId);
}

void TradingClient::query_balance(std::uint8_t account_index) {
  if (session_.query_balance(account_index)) {
    views_[account_index].on_query_sent();
    poller_.request_step();
  }
}

void TradingClient::run_step() {
  const Duration time = environment_.scheduler.get_time();
  if (connection_) {
    read_connection(MonotonicTime{time});
  }
  if (login_time_ && *login_time_ <= time) {
    login_time_.reset();
    is_takeover_requested_ = true;
    is_takeover_sent_ = false;
    session_.move_to_gateway(environment_.random.draw_below(gateways_.size()));
  }
  session_.on_poll(MonotonicTime{time});
}

void TradingClient::read_connection(MonotonicTime now) {
  if (const ByteBuffer bytes = connection_->read_bytes(TcpSide::kClient); !bytes.empty()) {
    session_.on_data(bytes, now);
  }
  if (connection_ && connection_->is_at_end_of_stream(TcpSide::kClient)) {
    session_.on_disconnect(now);
  }
}

void TradingClient::schedule_login() {
  if (should_hold_accounts_ && !login_time_) {
    login_time_ = environment_.scheduler.get_time() +
                  environment_.random.draw_log_duration(1ms, kMaxLoginDelay);
  }
}

ClientOrderId TradingClient::allocate_client_order_id() {
  return pad_text<ClientOrderId>(fmt::format("{}-{}", client_id_, ++order_count_)).value();
}

void TradingClient::record_request(const char* type, std::uint8_t account_index,
                                   SubmitResult<OrderId> result,
                                   const ClientOrderId& client_order_id) {
  if (result.value_or(OrderId{}) != OrderId{}) {
    trace_event(type, account_index, *result).on_request_sent(*result, client_order_id);
  }
  poller_.request_step();
}

ClientView& TradingClient::trace_event(const char* event, std::uint8_t account_index,
                                       OrderId order_id, std::uint64_t value) {
  ClientView& view = views_.at(account_index);
  spdlog::debug("client {}: account {} order {} {} {}", client_id_, view.get_account_id(), order_id,
                event, value);
  return view;
}

void TradingClient::connect(std::size_t gateway_index) {
  spdlog::debug("client {}: connecting to gateway {}", client_id_, gateway_index);
  has_written_login_ = false;
  connection_ = std::make_shared<TcpConnection>(environment_);
  connection_->attach_poller(TcpSide::kClient, poller_);
  gateways_[gateway_index].add_connection(connection_);
}

std::size_t TradingClient::write(Bytes bytes) {
  if (!std::exchange(has_written_login_, true)) {
    check_login_request(bytes);
  }
  return connection_->write_bytes(TcpSide::kClient, bytes);
}

// Only a reconnect spares another client's accounts, so a failover must use nothing else.
void TradingClient::check_login_request(Bytes bytes) {
  const soup::LoginRequest request =
      soup::decode_login_request(soup::PacketReader::consume_packet(bytes).value().payload).value();
  const auto numbers = soup::decode_numbered_login(request);
  is_takeover_sent_ =
      numbers ? !numbers->is_reconnect : request.session_name == soup::kBlankSessionName;
  environment_.checks.require(is_takeover_requested_ || !is_takeover_sent_, Check::kLogin,
                              "client {} sent a takeover that its application did not request",
                              client_id_);
}

void TradingClient::close() { std::exchange(connection_, nullptr)->close_side(TcpSide::kClient); }

void TradingClient::on_accepted(const ouch::Accepted& report) {
  trace_event("accepted", report.account_index, report.order_id, report.quantity)
      .on_accepted(report);
}

void TradingClient::on_replaced(const ouch::Replaced& report) {
  trace_event("replaced", report.account_index, report.order_id,
              to_underlying(report.original_order_id))
      .on_replaced(report);
}

void TradingClient::on_canceled(const ouch::Canceled& report) {
  ++environment_.coverage[fmt::format("sim_cancels_with_reason_{}", to_underlying(report.reason))];
  trace_event("canceled", report.account_index, report.order_id, report.quantity)
      .on_canceled(report);
}

void TradingClient::on_modified(const ouch::Modified& report) {
  ++environment_.coverage["sim_modifies"];
  trace_event("modified", report.account_index, report.order_id, report.quantity)
      .on_modified(report);
}

void TradingClient::on_executed(const ouch::Executed& report) {
  trace_event("executed", report.account_index, report.order_id, report.quantity)
      .on_executed(report);
}

void TradingClient::on_trade_broken(const ouch::BrokenTrade& report) {
  trace_event("broken", report.account_index, report.order_id, report.broken_quantity)
      .on_trade_broken(report);
}

void TradingClient::on_rejected(const ouch::Rejected& report) {
  const char* const reason = ouch::get_reject_reason_name(report.reason);
  ++environment_.coverage[fmt::format("sim_rejects_{}", reason)];
  ClientView& view = trace_event(reason, report.account_index, report.order_id);
  if (report.order_id != OrderId{} || report.reason != RejectReason::kStaleEpoch) {
    view.on_request_closed(report.order_id);  // Otherwise it reports the account's move.
  }
  if (report.reason == RejectReason::kStaleEpoch) {
    schedule_login();
  }
}

void TradingClient::on_mass_cancel_received(const ouch::MassCancelResponse& report) {
  trace_event("mass cancel received", report.account_index, report.order_id)
      .on_request_closed(report.order_id);
}

void TradingClient::on_trading_status(const ouch::TradingStatus& report) {
  ++environment_.coverage["sim_trading_statuses"];
  if (report.state == ouch::TradingState::kTrading) {
    environment_.checks.require(untraded_symbols_.erase(report.symbol) == 1, Check::kProtocol,
                                "client {} was told twice that {} is trading", client_id_,
                                trim_text(report.symbol));
  } else {
    untraded_symbols_.insert(report.symbol);
  }
}

void TradingClient::on_balance(const ouch::AccountQueryResponse& report) {
  trace_event("balance at epoch", report.account_index, {},
              to_underlying(report.epoch.value_or(Epoch{})))
      .on_balance(report);
  if (!report.balance) {
    schedule_login();
  }
}

void TradingClient::on_order_resolved(const OrderResolution& resolution) {
  environment_.coverage["sim_requests_resolved_without_reply"] += resolution.was_unanswered ? 1 : 0;
  trace_event("resolved", resolution.order.account_index, resolution.order.order_id,
              resolution.open_quantity)
      .on_order_resolved(
          resolution,
          session_.get_grant(resolution.order.account_index).value_or(soup::Grant{}).prior_epoch);
}

void TradingClient::on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) {
  ClientView& view = trace_event("ready with outcome", account_index, {}, to_underlying(outcome));
  is_takeover_requested_ &= !is_takeover_sent_;
  if (outcome != RecoveryOutcome::kNotFenced) {
    view.on_recovered(session_.get_grant(account_index).value().epoch);
  }
  if (outcome == RecoveryOutcome::kHistoryUnavailable) {
    view.on_history_unavailable();
  }
}

void TradingClient::on_connection_closed(std::size_t gateway_index, std::string_view cause) {
  spdlog::debug("client {}: disconnected from gateway {}: {}", client_id_, gateway_index, cause);
}

}  // namespace kestrel::simulation
