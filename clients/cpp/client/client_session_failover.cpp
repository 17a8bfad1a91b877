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
    record_abandoned_login(now);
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
    record_abandoned_login(now);
    stop_session(ClientStopReason::kLoggedOut, "logged out");
  }
  if (const auto gateway_index = std::exchange(requested_gateway_index_, std::nullopt)) {
    if (state_ == State::kLoggedIn) {
      flush();
    }
    record_abandoned_login(now);
    restart_session("the application requested a move", now);
    gateway_index_ = *gateway_index;
    failure_count_ = 0;
    stop_reason_.reset();
    moved_indexes_.clear();
  }
}

void ClientSession::restrict_logins(Epoch epoch) {
  KESTREL_ASSERT(accounts_.size() == 1, "account_count is {}; expected 1", accounts_.size());
  if (!std::exchange(expected_epoch_, epoch) && state_ == State::kLoggingIn &&
      resumable_gateway_index_ != gateway_index_) {
    close_connection("the login in progress has no condition");
    deadline_ = {};
    listener_.rethrow_exception();
  }
}

void ClientSession::open_connection(MonotonicTime now) {
  state_ = State::kLoggingIn;
  deadline_ = now + config_.login_timeout;
  is_deadline_extended_ = false;
  reader_.reset();
  soup::LoginRequest request{config_.username, config_.password};
  if (resumable_gateway_index_ == gateway_index_) {
    request.session_name = position_.session_name;
    request.sequence_number = position_.sequence_number;
  } else if (expected_epoch_) {
    request.session_name = soup::kConditionalSessionName;
    request.sequence_number = to_underlying(*expected_epoch_);
  }
  writer_.append_login(request);
  writer_.append_debug(soup::kReportWaitsText);
  if (config_.client_token != 0) {
    writer_.append_debug(fmt::format("{}{:x}", soup::kClientTokenPrefix, config_.client_token));
  }
  if (!request.is_resume() && !moved_indexes_.empty()) {
    writer_.append_debug(
        fmt::format("{}{}", soup::kExcludeAccountsPrefix, fmt::join(moved_indexes_, ",")));
  }
  login_hold_deadline_ = {};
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
  transport_.close();
  listener_.invoke_callback<&ClientListener::on_connection_closed>(gateway_index_, cause);
}

void ClientSession::fail_over(std::string_view cause, MonotonicTime now) {
  const bool was_stable = is_connection_stable(now);
  record_abandoned_login(now);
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
    deadline_ += starts_round ? config_.retry_interval : 0s;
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
  stop_reason_ = reason;
  has_cancel_on_disconnect_ &= reason != ClientStopReason::kSessionEnded;  // The orders have moved.
  close_connection(cause);
  resumable_gateway_index_.reset();
  listener_.invoke_callback<&ClientListener::on_stopped>(reason);
}

/// A paused gateway may process a login after the client has left, and so take the accounts from
/// the client's next session. One that still sends heartbeats drops the login.
void ClientSession::record_abandoned_login(MonotonicTime now) {
  const bool is_login_incomplete = state_ == State::kLoggedIn
                                       ? !are_all_accounts_ready()
                                       : is_login_written_ &&
                                             resumable_gateway_index_ != gateway_index_ &&
                                             now >= login_hold_deadline_;
  if (!is_login_incomplete) {
    return;
  }
  if (state_ ==
      State::kLoggedIn) {  // While the sequencer is down, only the old session can cancel.
    resumable_gateway_index_.reset();
  }
  abandoned_login_count_ = now < abandoned_login_deadline_ ? abandoned_login_count_ + 1 : 1;
  abandoned_login_deadline_ = now + config_.abandoned_login_timeout;
}

/// Starts a new session if an abandoned login can explain the loss of an account. Each explains one
/// loss, so two clients of one account cannot displace each other indefinitely.
bool ClientSession::reclaim_accounts(MonotonicTime now) {
  if (abandoned_login_count_ == 0 || now >= abandoned_login_deadline_) {
    return false;
  }
  --abandoned_login_count_;
  restart_session("an abandoned login took the accounts", now);
  return true;
}

/// The gateway sends no End of Session while the login has an account left, even an unused one.
void ClientSession::on_account_moved(const ouch::Rejected& report, MonotonicTime now) {
  const bool is_used = report.account_index < accounts_.size();
  if (is_used && !moved_indexes_.contains(report.account_index) && reclaim_accounts(now)) {
    return;
  }
  moved_indexes_.insert(report.account_index);
  if (!is_used) {
    return;
  }
  if (std::ranges::count_if(moved_indexes_, [this](std::size_t index) {
        return index < accounts_.size();
      }) == std::ssize(accounts_)) {
    stop_session(ClientStopReason::kSessionEnded, "another login has taken the accounts");
  } else {
    listener_.invoke_callback<&ClientListener::on_rejected>(report);
  }
}

}  // namespace kestrel
