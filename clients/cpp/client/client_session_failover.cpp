#include <fmt/format.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <utility>

#include "client/client_session.h"

// When and where a ClientSession connects: timers, resume, failover and stop.

namespace kestrel {
namespace {

/// Returns the distance from a failed gateway to the one for attempt `attempt_index`. It depends on
/// the username, so that the logins of one gateway spread over all others.
std::size_t select_gateway_offset(const ClientSessionConfig& config, std::size_t attempt_index) {
  boost::crc_xmodem_t hash;
  hash.process_bytes(config.username.data(), config.username.size());
  return 1 + (hash.checksum() + attempt_index) % (config.gateway_count - 1);
}

}  // namespace

void ClientSession::on_poll(MonotonicTime now) {
  run_requested_transition(now);
  if (!stop_reason_) {
    run_timers(now);
    flush();
  }
  listener_.rethrow_exception();
}

void ClientSession::run_timers(MonotonicTime now) {
  if (state_ == State::kLoggingIn && !is_login_written_) {
    // The first poll after the connect may be at the deadline. The gateway needs time to answer.
    flush();
    if (is_login_written_) {
      deadline_ =
          std::max(deadline_, now + std::min(config_.silence_timeout, config_.login_timeout));
    }
  }
  if (state_ != State::kDisconnected && now >= deadline_) {
    on_timeout(now);
  }
  if (state_ == State::kDisconnected && now >= deadline_) {
    open_connection(now);
  }
  if (state_ == State::kLoggedIn && now >= heartbeat_deadline_) {
    heartbeat_deadline_ = now + config_.heartbeat_interval;
    if (writer_.get_size() == 0) {
      writer_.append_empty_packet(soup::PacketType::kClientHeartbeat);
    }
  }
}

// A late call means that this process was paused, perhaps together with its gateway or its network.
// The gateway then gets one more silence_timeout.
void ClientSession::on_timeout(MonotonicTime now) {
  if (now - deadline_ > config_.silence_timeout / 4 &&
      !std::exchange(is_deadline_extended_, true)) {
    deadline_ = now + config_.silence_timeout;
  } else {
    if (state_ == State::kLoggedIn) {
      backoff_.on_silence(now);
    }
    fail_over(state_ == State::kLoggedIn ? "silence_timeout expired" : "login_timeout expired",
              now);
  }
}

MonotonicTime ClientSession::get_poll_deadline() const {
  if (is_logout_requested_ || requested_gateway_index_) {
    return MonotonicTime{};
  }
  if (stop_reason_) {
    return MonotonicTime::max();
  }
  return state_ == State::kLoggedIn ? std::min(deadline_, heartbeat_deadline_) : deadline_;
}

void ClientSession::on_disconnect(MonotonicTime now, std::string_view cause) {
  if (is_connection_stable(now)) {
    // The gateway may be alive, and a resume is cheaper than a move.
    close_connection(cause);
    failure_count_ = 0;
    deadline_ = now;
  } else if (state_ != State::kDisconnected) {
    fail_over(cause, now);
  }
  listener_.rethrow_exception();
}

/// A connection that ends right after its login counts as a failed attempt, which limits the rate
/// of reconnects.
bool ClientSession::is_connection_stable(MonotonicTime now) const {
  return state_ == State::kLoggedIn && now - login_time_ >= config_.retry_interval;
}

void ClientSession::run_requested_transition(MonotonicTime now) {
  if (std::exchange(is_logout_requested_, false) && !stop_reason_) {
    if (state_ == State::kLoggedIn) {
      writer_.append_empty_packet(soup::PacketType::kLogoutRequest);
      flush();
    }
    stop_session(ClientStopReason::kLoggedOut, "logged out");
  }
  if (const auto gateway_index = std::exchange(requested_gateway_index_, std::nullopt)) {
    if (state_ == State::kLoggedIn) {
      flush();
    }
    restart_session("the application requested a move", now);
    gateway_index_ = *gateway_index;
    failure_count_ = 0;
  }
}

void ClientSession::open_connection(MonotonicTime now) {
  state_ = State::kLoggingIn;
  deadline_ = now + config_.login_timeout;
  is_deadline_extended_ = false;
  is_login_disabled_ = false;
  backoff_.set_heartbeat_interval({});
  login_grants_.assign(accounts_.size(), std::nullopt);
  pending_login_ = {};
  reader_.reset();
  soup::LoginRequest request{config_.username, config_.password, position_.session_name,
                             position_.sequence_number};
  if (!can_resume_session()) {
    soup::encode_numbered_login(
        {.run = config_.run, .number = ++login_number_, .is_reconnect = !is_takeover_pending_},
        request);
  }
  writer_.append_login(request);
  if (config_.client_token != 0) {
    writer_.append_debug(fmt::format("{}{:x}", soup::kClientTokenPrefix, config_.client_token));
  }
  if (!can_resume_session() && !is_takeover_pending_ && !moved_indexes_.empty()) {
    writer_.append_debug(
        fmt::format("{}{}", soup::kExcludeAccountsPrefix, fmt::join(moved_indexes_, ",")));
  }
  if (!can_resume_session() && !is_takeover_pending_ && accepted_login_.sequence) {
    const std::string prefix = soup::encode_login_sequence(*accepted_login_.sequence);
    std::string text = prefix;
    for (const AccountId account_id : accepted_login_.account_ids) {
      const std::string item = fmt::format(",{}", account_id);
      if (text.size() + item.size() > soup::kMaxPayloadSize) {
        writer_.append_debug(std::exchange(text, prefix));
      }
      text += item;
    }
    writer_.append_debug(text);
  }
  transport_.connect(gateway_index_);
}

void ClientSession::close_connection(std::string_view cause) {
  if (state_ == State::kDisconnected) {
    return;
  }
  if (state_ == State::kLoggedIn) {
    if (!std::ranges::all_of(accounts_, &ClientAccount::is_resumable)) {
      resumable_gateway_index_.reset();
    }
    std::ranges::for_each(accounts_, &ClientAccount::on_disconnect);
    if (tap_ != nullptr) {
      tap_->on_session_end();
    }
  }
  state_ = State::kDisconnected;
  is_login_written_ = false;
  writer_.clear();
  output_monitor_ = OutputDelayMonitor{config_.max_output_delay};
  transport_.close();
  listener_.invoke_callback<&ClientListener::on_connection_closed>(gateway_index_, cause);
}

void ClientSession::fail_over(std::string_view cause, MonotonicTime now) {
  const bool was_stable = is_connection_stable(now);
  close_connection(cause);
  const std::size_t gateway_count = config_.gateway_count;
  if (was_stable || failure_count_ == 0) {
    failure_count_ = 0;
    preferred_gateway_index_ = gateway_index_;
  }
  const std::size_t attempt_index = failure_count_++;
  std::size_t offset = 0;
  deadline_ = now;
  if (failure_count_ < gateway_count) {
    offset = select_gateway_offset(config_, attempt_index);
  } else {
    // Each further round tries the preferred gateway and one other. Trying them all would send
    // every client to the first gateway that restarts.
    const std::size_t retry_index = failure_count_ - gateway_count;
    const bool starts_round = retry_index % 2 == 0 || gateway_count == 1;
    offset = starts_round ? 0 : select_gateway_offset(config_, retry_index / 2);
    const std::size_t round_index = gateway_count == 1 ? retry_index : retry_index / 2;
    deadline_ += starts_round ? backoff_.draw_retry_delay(round_index) : 0s;
  }
  gateway_index_ = (preferred_gateway_index_ + offset) % gateway_count;
}

void ClientSession::restart_session(std::string_view cause, MonotonicTime now) {
  close_connection(cause);
  resumable_gateway_index_.reset();
  deadline_ = now;
}

void ClientSession::on_protocol_error(std::string_view cause, MonotonicTime now) {
  fail_over(cause, now);
  resumable_gateway_index_.reset();
}

void ClientSession::stop_session(ClientStopReason reason, std::string_view cause) {
  resumable_gateway_index_.reset();
  if (is_takeover_pending_ && requested_gateway_index_) {
    return close_connection(cause);  // The application has already requested the next session.
  }
  stop_reason_ = reason;
  requested_gateway_index_.reset();
  std::ranges::for_each(accounts_, &ClientAccount::on_takeover_end);
  close_connection(cause);
  listener_.invoke_callback<&ClientListener::on_stopped>(reason);
}

/// A resumed session can be older than a login that this client abandoned, and lose an account to
/// it. A newer login then takes back exactly the accounts that no other client has had. Returns
/// whether it has started that login.
bool ClientSession::restart_superseded_session(MonotonicTime now) {
  if (!is_session_superseded()) {
    return false;
  }
  restart_session("an abandoned login may have taken an account", now);
  return true;
}

void ClientSession::on_end_of_session(MonotonicTime now) {
  if (is_login_disabled_) {
    stop_session(ClientStopReason::kLoginDisabled, "the login was disabled");
  } else if (!restart_superseded_session(now)) {
    stop_session(ClientStopReason::kSessionEnded, "the gateway ended the session");
  }
}

/// The gateway sends no End of Session while the login has an account left, even an unused one.
void ClientSession::on_account_moved(const ouch::Rejected& report, MonotonicTime now) {
  if (!is_session_superseded()) {
    moved_indexes_.insert(report.account_index);
  }
  if (report.account_index >= accounts_.size()) {
    return;
  }
  ClientAccount& account = accounts_[report.account_index];
  if (!account.is_moved() && restart_superseded_session(now)) {
    return;
  }
  account.on_move();
  if (std::ranges::all_of(accounts_, &ClientAccount::is_moved)) {
    stop_session(ClientStopReason::kSessionEnded, "another login has taken the accounts");
  } else {
    listener_.invoke_callback<&ClientListener::on_rejected>(report);
  }
}

}  // namespace kestrel
