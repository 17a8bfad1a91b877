#include "client/client_session.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <random>
#include <utility>

#include "core/reference_data.h"
#include "wire/heartbeat_interval.h"
#include "wire/ouch_order_hint.h"

namespace kestrel {
namespace {

ClientSessionConfig assign_run(ClientSessionConfig config) {
  if (config.run == 0) {
    std::random_device device;
    config.run = std::uniform_int_distribution<std::uint64_t>{1, soup::kRunLimit - 1}(device);
  }
  return config;
}

}  // namespace

ClientSession::ClientSession(const ClientSessionConfig& config, ClientTransport& transport,
                             ClientListener& listener, ClientTap* tap)
    : config_{assign_run(config)},
      transport_{transport},
      listener_{listener},
      tap_{tap},
      writer_{tap},
      gateway_index_{config.first_gateway_index} {
  KESTREL_ASSERT(gateway_index_ < config.gateway_count, "first_gateway_index {} of {}",
                 gateway_index_, config.gateway_count);
  KESTREL_ASSERT(config.account_count >= 1 && config.account_count <= kMaxAccountsPerLogin,
                 "account_count {}", config.account_count);
  add_accounts(config.account_count);
}

void ClientSession::add_accounts(std::size_t account_count) {
  accounts_.reserve(account_count);
  for (std::size_t index = accounts_.size(); index < account_count; ++index) {
    accounts_.emplace_back(index, order_pool_, writer_, listener_);
  }
}

SubmitResult<> ClientSession::check_submit(std::uint8_t account_index) const {
  if (stop_reason_) {
    return tl::unexpected{SubmitError::kStopped};
  }
  if (account_index >= accounts_.size()) {
    return tl::unexpected{SubmitError::kUnknownAccount};
  }
  if (writer_.get_size() / 2 >= config_.max_output_bytes) {
    return tl::unexpected{SubmitError::kBackPressure};
  }
  return {};
}

auto ClientSession::submit_request(const auto& request, auto... arguments) {
  return check_submit(request.account_index).and_then([&] {
    return accounts_[request.account_index].submit_request(request, arguments...);
  });
}

// Shedding an order here costs the exchange nothing, and shortens the wait of every later cancel.
SubmitResult<OrderId> ClientSession::submit_order(const auto& request) {
  if (writer_.get_size() >= config_.max_output_bytes || output_monitor_.is_late()) [[unlikely]] {
    return tl::unexpected{SubmitError::kBackPressure};
  }
  return submit_request(request);
}

SubmitResult<OrderId> ClientSession::enter_order(const ouch::EnterOrder& request) {
  return submit_order(request);
}

SubmitResult<OrderId> ClientSession::replace_order(const ouch::ReplaceOrder& request) {
  return submit_order(request);
}

SubmitResult<> ClientSession::cancel_order(const ouch::CancelOrder& request) {
  return submit_request(request);
}

SubmitResult<> ClientSession::modify_order(const ouch::ModifyOrder& request) {
  return submit_request(request);
}

SubmitResult<OrderId> ClientSession::cancel_orders(const ouch::MassCancel& request) {
  return submit_request(request, is_takeover_pending_);
}

SubmitResult<> ClientSession::query_balance(std::uint8_t account_index,
                                            std::optional<Symbol> symbol) {
  return check_submit(account_index).and_then([&] {
    return accounts_[account_index].query_balance(symbol);
  });
}

void ClientSession::flush() {
  if (writer_.get_size() > 0 && writer_.write_to(transport_) > 0) {
    is_login_written_ = true;
  }
}

void ClientSession::move_to_gateway(std::size_t gateway_index) {
  stop_reason_.reset();
  is_takeover_pending_ = true;
  return_to_gateway(gateway_index);
}

void ClientSession::return_to_gateway(std::size_t gateway_index) {
  KESTREL_ASSERT(gateway_index < config_.gateway_count, "gateway_index {} of {}", gateway_index,
                 config_.gateway_count);
  if (!stop_reason_) {
    requested_gateway_index_ = gateway_index;
  }
}

bool ClientSession::log_out() {
  requested_gateway_index_.reset();
  is_logout_requested_ = !stop_reason_;
  const bool is_complete = are_reductions_complete();
  std::ranges::for_each(accounts_, &ClientAccount::clear_dropped_reductions);
  return is_complete;
}

bool ClientSession::are_all_accounts_ready() const {
  return std::ranges::all_of(accounts_, &ClientAccount::is_ready);
}

bool ClientSession::can_move_without_loss() const {
  return !has_cancel_on_disconnect_ && !is_logout_requested_ &&
         std::ranges::all_of(accounts_, [](const ClientAccount& account) {
           return account.is_recovered() && !account.is_moved() &&
                  account.get_orders().count_unanswered_requests() == 0;
         });
}

bool ClientSession::has_pending_reductions() const {
  return std::ranges::any_of(accounts_, &ClientAccount::has_pending_reductions);
}

bool ClientSession::are_reductions_complete() const {
  return !has_pending_reductions() &&
         std::ranges::none_of(accounts_, &ClientAccount::has_dropped_reductions);
}

void ClientSession::on_data(Bytes bytes, MonotonicTime now) {
  if (state_ == State::kDisconnected) {
    return;
  }
  // The misses of a single report have nothing to overlap with.
  const bool has_many_reports = bytes.size() > ouch::kMaxPacketSize<ouch::Accepted>;
  Bytes unprefetched_bytes = has_many_reports ? reader_.skip_partial_packet(bytes) : Bytes{};
  std::size_t packet_count = 0;
  const auto result = reader_.read_packets(bytes, [&](const soup::Packet& packet) {
    if (has_many_reports && packet_count++ % kPrefetchBatchSize == 0) {
      unprefetched_bytes = prefetch_reports(unprefetched_bytes);
    }
    on_packet(packet, now);
    return state_ != State::kDisconnected;
  });
  if (!result) {
    on_protocol_error(soup::get_error_message(result.error()), now);
  } else if (state_ == State::kLoggedIn) {
    deadline_ = now + backoff_.get_silence_timeout(now);
    is_deadline_extended_ = false;
    output_monitor_.update_state(writer_, transport_, now);
  }
  listener_.rethrow_exception();
}

Bytes ClientSession::prefetch_reports(Bytes bytes) const {
  boost::container::static_vector<ouch::OrderHint, kPrefetchBatchSize> hints;
  for (std::size_t count = 0; count < kPrefetchBatchSize; ++count) {
    const std::optional<soup::Packet> packet = soup::PacketReader::consume_packet(bytes);
    if (!packet) {
      break;
    }
    const ouch::OrderHint hint = ouch::read_order_hint(packet->payload, /*is_report=*/true);
    if (hint.account_index < accounts_.size()) {
      accounts_[hint.account_index].prefetch_order(hint.order_id, LookupStep::kAccount);
      hints.emplace_back(hint.order_id, hint.account_index);
    }
  }
  for (const auto& [order_id, account_index] : hints) {
    accounts_[account_index].prefetch_order(order_id, LookupStep::kOrderId);
    accounts_[account_index].prefetch_execution_cursor();
  }
  for (const auto& [order_id, account_index] : hints) {
    accounts_[account_index].prefetch_order(order_id, LookupStep::kOrder);
  }
  return bytes;
}

void ClientSession::on_packet(const soup::Packet& packet, MonotonicTime now) {
  using enum soup::PacketType;
  const bool is_logged_in = state_ == State::kLoggedIn;
  if (packet.type == kSequencedData && is_logged_in) [[likely]] {
    on_sequenced_data(packet.payload, now);
  } else if (packet.type == kLoginAccepted && !is_logged_in) {
    on_login_accepted(packet.payload, now);
  } else if (packet.type == kLoginRejected && !is_logged_in) {
    on_login_rejected(packet.payload, now);
  } else if (packet.type == kEndOfSession) {
    on_end_of_session(now);
  } else if (packet.type == kDebug) {
    on_debug(packet.payload, now);
  } else if (packet.type == kServerHeartbeat) {
    // Before Login Accepted, the grants are pending. Another login would only queue behind them.
    deadline_ = std::max(deadline_, now + backoff_.get_silence_timeout(now));
  } else {
    on_protocol_error("unexpected SoupBinTCP packet type", now);
  }
}

void ClientSession::on_debug(Bytes payload, MonotonicTime now) {
  const std::string_view text{reinterpret_cast<const char*>(payload.data()), payload.size()};
  is_login_disabled_ |= text == soup::kLoginDisabledText;
  if (const auto interval = soup::decode_heartbeat_interval(text)) {
    backoff_.set_heartbeat_interval(*interval);
  }
  if (!text.starts_with(soup::kGrantPrefix)) {
    return;
  }
  const std::optional<soup::Grant> grant = soup::decode_grant(text);
  if (!grant) {
    return on_protocol_error("a grant packet is malformed", now);
  }
  if (config_.uses_all_accounts && session_login_number_ == 0) {
    login_grants_.resize(std::max<std::size_t>(login_grants_.size(), grant->account_index + 1));
  }
  pending_login_.sequence = grant->login_sequence;
  pending_login_.account_ids.push_back(grant->account_id);
  if (grant->account_index < login_grants_.size()) {
    login_grants_[grant->account_index] = grant;
  }
}

void ClientSession::on_login_accepted(Bytes payload, MonotonicTime now) {
  const auto login = soup::decode_login_accepted(payload);
  const bool is_resumed = can_resume_session();
  if (!login || (is_resumed ? *login != position_ : login->sequence_number != 1)) {
    on_protocol_error("Login Accepted does not match the login request", now);
    return;
  }
  for (std::size_t index = 0; index < accounts_.size(); ++index) {
    if (accounts_[index].is_other_account(login_grants_[index])) {
      return stop_session(ClientStopReason::kAccountChanged, "the login's accounts have changed");
    }
  }
  if (!is_resumed && !apply_grants()) {
    stop_session(ClientStopReason::kSessionEnded, "another login has taken the accounts");
    return;
  }
  state_ = State::kLoggedIn;
  position_ = *login;
  resumable_gateway_index_ = gateway_index_;
  login_time_ = now;
  heartbeat_deadline_ = now + config_.heartbeat_interval;
  if (tap_ != nullptr) {
    tap_->on_session_start(gateway_index_, *login, is_resumed);
  }
  std::ranges::for_each(
      accounts_, is_resumed ? &ClientAccount::on_session_resume : &ClientAccount::on_session_start);
  if (!is_resumed) {
    writer_.append_debug(soup::kReportMovesText);
  }
  if (config_.reports_trading_status) {  // The request may have been lost before a resume.
    if (!is_resumed) {
      statuses_.on_list_requested();
    }
    writer_.append_debug(soup::kReportStatusText);
  }
}

bool ClientSession::apply_grants() {
  add_accounts(login_grants_.size());
  session_login_number_ = login_number_;
  accepted_login_ = pending_login_;
  if (is_takeover_pending_) {
    moved_indexes_.clear();
  }
  for (std::size_t index = 0; index < accounts_.size(); ++index) {
    if (accounts_[index].get_grant() && !login_grants_[index]) {
      moved_indexes_.insert(index);
    }
    accounts_[index].apply_grant(login_grants_[index], has_cancel_on_disconnect_);
  }
  if (!requested_gateway_index_) {  // Otherwise the request is newer than this login.
    is_takeover_pending_ = false;
    std::ranges::for_each(accounts_, &ClientAccount::on_takeover_end);
  }
  return !std::ranges::all_of(accounts_, &ClientAccount::is_moved);
}

void ClientSession::on_login_rejected(Bytes payload, MonotonicTime now) {
  if (soup::decode_login_rejected(payload) == soup::LoginRejectReason::kNotAuthorized) {
    stop_session(ClientStopReason::kNotAuthorized, "the username or password was rejected");
  } else if (can_resume_session()) {
    restart_session("the session cannot be resumed", now);
  } else if (failure_count_ + 1 < config_.gateway_count) {
    fail_over("the gateway does not support numbered logins", now);
  } else {  // A gateway up to 0.3.1 takes the login for a resume, and no other one has answered.
    stop_session(ClientStopReason::kUnsupportedCluster, "the gateway is older than 0.4.0");
  }
}

void ClientSession::on_report(const ouch::SystemEvent& report, MonotonicTime /*now*/) {
  const bool is_first_report = position_.sequence_number == 2;
  if (report.code == ouch::EventCode::kStartOfDay && !is_first_report) {
    std::ranges::for_each(accounts_, &ClientAccount::on_day_start);
  }
  listener_.invoke_callback<&ClientListener::on_system_event>(report);
}

void ClientSession::on_report(const ouch::TradingStatus& report, MonotonicTime /*now*/) {
  statuses_.on_report(report, listener_);
}

template <typename Report>
void ClientSession::on_report(const Report& report, MonotonicTime now) {
  if constexpr (std::is_same_v<Report, ouch::Rejected>) {
    if (report.order_id == OrderId{} && report.reason == RejectReason::kStaleEpoch) {
      return on_account_moved(report, now);
    }
  }
  if (report.account_index >= accounts_.size()) {
    return;  // The login has more accounts than the application uses.
  }
  if constexpr (std::is_same_v<Report, ouch::Accepted> || std::is_same_v<Report, ouch::Replaced>) {
    if (report.order_id == OrderId{}) [[unlikely]] {
      on_protocol_error("an order has UserRefNum 0", now);
      return;
    }
  }
  ClientAccount& account = accounts_[report.account_index];
  if constexpr (std::is_same_v<Report, ouch::Rejected>) {
    if (report.reason == RejectReason::kAccountNotAuthorized) {  // No end marker will follow.
      stop_session(ClientStopReason::kNotAuthorized,
                   "the login has fewer accounts than account_count");
      return;
    }
    if (report.order_id == OrderId{} && !account.is_ready()) {
      return fail_over("the gateway rejected the query for a restatement", now);
    }
  }
  if constexpr (std::is_same_v<Report, ouch::AccountQueryResponse>) {
    if (report.execution_cursor && !account.get_grant()) {
      accepted_login_.account_ids.push_back(report.account_id.value_or(kNoAccount));
      return restart_session("an account was bound after the login, and needs a grant", now);
    }
    has_cancel_on_disconnect_ = report.has_cancel_on_disconnect;
  }
  account.on_report(report);
  if constexpr (std::is_same_v<Report, ouch::Rejected>) {
    if (report.reason == RejectReason::kStaleEpoch && !account.is_moved()) {
      restart_superseded_session(now);
    }
  }
}

void ClientSession::on_sequenced_data(Bytes payload, MonotonicTime now) {
  ++position_.sequence_number;
  if (tap_ != nullptr) {
    tap_->on_report(payload);
  }
  const auto result =
      ouch::decode_report(payload, [&](const auto& report) { this->on_report(report, now); });
  if (!result) {
    on_protocol_error(ouch::get_error_message(result.error()), now);
  }
}

}  // namespace kestrel
