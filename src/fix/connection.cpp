#include "fix/connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <climits>

namespace kestrel::fix {
namespace {

constexpr Duration kLogonTimeout = 8s;  // Below QuickFIX's default LogonTimeout of 10 s.
constexpr Duration kHoldTimeout = 5s;
constexpr Duration kDatingTimeout = 2s;
constexpr Duration kDrainTimeout = 30s;
constexpr Duration kOutputStallTimeout = 2s;  // Of a closed connection.
constexpr std::ptrdiff_t kMaxInputSize = 16 << 20;
constexpr std::ptrdiff_t kMaxUnauthenticatedInputSize = 256 << 10;
// After reading has stopped, an empty socket does not prove an empty send buffer for this long.
constexpr Duration kFlowControlDelay = 5s;
// Reports pause first, so that a slow reader's heartbeats and cancels are still processed.
constexpr std::size_t kRequestPauseSize = 2 * kReportPauseSize;

}  // namespace

Connection::Connection(AdapterContext& context, std::uint32_t address, MonotonicTime connect_time)
    : context_{context},
      address_{address},
      logon_deadline_{context.now.monotonic + kLogonTimeout},
      socket_empty_time_{connect_time} {}

void Connection::on_idle_period(MonotonicTime idle_time) {
  if (!has_unread_input_ && socket_state_ == SocketState::kReading &&
      idle_time >= flow_control_end_time_) {
    socket_empty_time_ = std::max(socket_empty_time_, idle_time);
  }
  if (is_serving() && session_->get_accounts().is_current()) {
    recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
    if (session_->get_accounts().get_event_count() == 0) {
      backlog_deadline_ = recovery_deadline_;
    }
  }
}

MonotonicTime Connection::get_poll_deadline() const {
  if (!is_serving() || has_unread_input_ || last_early_number_ || !input_.is_empty() ||
      !output_.empty() || session_->has_pending_work()) {
    return context_.now.monotonic;
  }
  return std::min(session_->get_poll_deadline(), session_->get_engine()->get_poll_deadline());
}

void Connection::on_data(Bytes bytes) {
  if (is_closed()) {
    return;
  }
  std::vector<InboundMessage> messages;
  const Result<> result =
      framer_.split_messages({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, messages);
  for (InboundMessage& message : messages) {
    if (last_early_number_) {
      last_early_number_ = std::clamp(get_number(parse_message(message.text), Tag::kMsgSeqNum),
                                      *last_early_number_, INT_MAX - 1);
    }
    message.min_receive_time = socket_empty_time_;
    message.read_time = context_.now.monotonic;
    input_.push_message(std::move(message));
  }
  if (is_serving() && !messages.empty()) {
    get_engine()->on_client_activity();
  }
  if (!result) {
    close(result.error().message);
  } else if (state_ == State::kAwaitingLogon &&
             (input_.is_empty() ? framer_.has_oversized_message()
                                : input_.get_first_message().is_truncated)) {
    close(fmt::format("the first message exceeds {} bytes", kMaxMessageSize));
  }
}

void Connection::on_socket_checked(bool has_unread_input) {
  const MonotonicTime now = context_.now.monotonic;
  has_unread_input_ = has_unread_input || framer_.has_partial_message();
  if (socket_state_ == SocketState::kPaused) {
    flow_control_end_time_ = now + kFlowControlDelay;
  } else if (!has_unread_input) {
    socket_empty_time_ = now >= flow_control_end_time_ ? now : socket_empty_time_;
  }
  if (is_serving() && has_unread_input && socket_state_ == SocketState::kReading) {
    get_engine()->on_client_activity();
  }
}

void Connection::on_output_written(std::size_t size) {
  output_.erase(0, size);
  if (size > 0 && is_serving() && socket_state_ == SocketState::kPaused) {
    get_engine()->on_client_activity();
  }
}

bool Connection::can_close_socket(std::size_t buffered_size) {
  const MonotonicTime now = context_.now.monotonic;
  if (const std::size_t size = output_.size() + buffered_size; size < undelivered_size_) {
    undelivered_size_ = size;
    last_output_time_ = now;
  }
  return !session_ || undelivered_size_ == 0 || now >= drain_deadline_ ||
         now - last_output_time_ >= kOutputStallTimeout;
}

void Connection::on_disconnect() {
  on_socket_closed();
  if (session_) {
    spdlog::info("login {} disconnected", session_->get_username());
  }
  if (is_serving()) {
    get_engine()->end_output();
    start_draining();
  } else if (!is_closed()) {
    state_ = State::kFinished;
  }
}

std::optional<bool> Connection::update_reading_pause() {
  const bool is_full =
      !is_closed() &&
      input_.get_byte_count() >= (is_serving() ? kMaxInputSize : kMaxUnauthenticatedInputSize);
  const SocketState state = is_full ? SocketState::kPaused : SocketState::kReading;
  return std::exchange(socket_state_, state) == state ? std::nullopt : std::optional{is_full};
}

const Logon* Connection::read_logon() {
  if (state_ == State::kAwaitingLogon && !input_.is_empty()) {
    const Result<Logon> logon = parse_logon(input_.get_first_message(), context_.now);
    if (const Result<> result =
            logon.map(&Logon::credentials).and_then(check_gateway_credentials)) {
      logon_ = *logon;
      logon_time_ = context_.now.monotonic;
      state_ = State::kAwaitingAttempt;
    } else {
      close(result.error().message);
    }
  }
  return state_ == State::kAwaitingAttempt ? &*logon_ : nullptr;
}

void Connection::start_session() {
  if (const Result<> result = SessionEngine::check_logon(context_.database, *logon_); !result) {
    return close(result.error().message);
  }
  session_ = std::make_unique<Session>(context_, logon_->credentials);
  state_ = State::kAuthenticating;
}

void Connection::resume_pursuit(const std::string& username, const SavedLogin& login) {
  on_socket_closed();
  session_ = std::make_unique<Session>(context_, username, login);
  start_draining();
}

void Connection::start_engine() {
  state_ = State::kServing;
  recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
  input_.pop_message();
  session_->start_engine(*logon_, output_);
}

void Connection::discard_session() {
  KESTREL_ASSERT(is_closed(), "the connection of {} is open", session_->get_username());
  state_ = State::kFinished;
  session_.reset();
}

void Connection::on_poll() {
  has_pending_work_ = false;
  if (const char* const reason = session_ ? session_->find_end_reason() : nullptr) {
    close(reason);
  } else if (is_serving()) {
    serve_client(*get_engine());
  } else if (!is_closed() && context_.now.monotonic >= logon_deadline_) {
    const std::string cause =
        logon_ ? fmt::format("{}: no attempt", logon_delay_cause_) : "no Logon";
    close(fmt::format("{} within {} s", session_ ? "no gateway answered" : cause,
                      kLogonTimeout / 1s));
  }
  if (state_ == State::kDraining) {
    drain_cancels();
  }
}

void Connection::on_adapter_pause() {
  logon_deadline_ = context_.now.monotonic + kLogonTimeout;
  recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
  flow_control_end_time_ = context_.now.monotonic + kFlowControlDelay;
  if (is_serving()) {
    get_engine()->on_client_activity();
  }
}

/// Requests keep their order, so a cancel also ends the wait of those before it.
bool Connection::must_hold_requests() const {
  const AccountSet& accounts = session_->get_accounts();
  if (accounts.has_mass_cancel() ||
      (context_.now.monotonic < dating_deadline_.value_or(MonotonicTime::max()) &&
       needs_clock_sample())) {
    return true;
  }
  if (!accounts.is_current()) {
    return context_.now.monotonic < recovery_deadline_ ||
           (accounts.is_ready() && !input_.has_cancel());
  }
  return accounts.get_event_count() > 0 && !input_.has_cancel() &&
         (context_.now.monotonic < backlog_deadline_ || output_.size() >= kReportPauseSize);
}

/// Returns whether the accounts would be current if their reports could be sent.
bool Connection::is_recovery_blocked(const SessionEngine& engine) const {
  const AccountSet& accounts = session_->get_accounts();
  return accounts.is_ready() && !accounts.is_current() && !engine.get_sender().is_ready();
}

/// No request waits for a recovery that a slow reader blocks, and no cancel for queued reports.
bool Connection::must_unblock_recovery(const SessionEngine& engine) const {
  return is_recovery_blocked(engine) &&
         (input_.has_cancel() || (!input_.is_empty() && output_.size() >= kReportPauseSize &&
                                  !is_session_message(input_.get_first_message().text)));
}

bool Connection::can_process_message(const SessionEngine& engine) const {
  return engine.get_state() < SessionEngine::State::kDraining && !input_.is_empty() &&
         output_.size() < kRequestPauseSize && queued_answer_size_ < kRequestPauseSize &&
         !engine.get_sender().is_resending() &&
         (!must_hold_requests() || is_session_message(input_.get_first_message().text));
}

void Connection::serve_client(SessionEngine& engine) {
  if (last_early_number_ && !has_unread_input_) {
    session_->on_early_input_end(*std::exchange(last_early_number_, std::nullopt) + 1);
  }
  process_reports(engine);
  process_input(engine);
  const bool is_dating = needs_clock_sample();
  dating_deadline_ =
      is_dating ? std::optional{dating_deadline_.value_or(context_.now.monotonic + kDatingTimeout)}
                : std::nullopt;
  if (session_->needs_test_request() || (is_dating && !engine.has_outstanding_test_request())) {
    engine.request_test_request();
  }
  engine.on_poll();
  if (engine.get_state() >= SessionEngine::State::kDraining) {
    return start_draining();
  }
  has_pending_work_ = can_process_message(engine) || engine.has_pending_work() ||
                      session_->get_accounts().has_mass_cancel() || must_unblock_recovery(engine) ||
                      (engine.get_sender().is_ready() && session_->has_pending_work());
}

void Connection::process_reports(SessionEngine& engine) {
  const AccountSet& accounts = session_->get_accounts();
  engine.process_slice();
  if (engine.get_sender().is_ready() || accounts.has_mass_cancel() ||
      must_unblock_recovery(engine)) {
    session_->process_slice();
  }
  // The client's own delay does not count toward kHoldTimeout.
  if (accounts.is_current() || is_recovery_blocked(engine)) {
    recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
  } else if (context_.now.monotonic >= recovery_deadline_) {
    session_->on_recovery_timeout();
  }
  if (!accounts.is_current() || accounts.get_event_count() == 0) {
    backlog_deadline_ = context_.now.monotonic + kHoldTimeout;
  }
}

void Connection::process_input(SessionEngine& engine) {
  const MessageSender& sender = engine.get_sender();
  queued_answer_size_ = sender.has_queued_reports() ? queued_answer_size_ : 0;
  for (int count = 0; count < get_max_message_count() && can_process_message(engine); ++count) {
    const std::size_t queued_size = sender.get_queued_size();
    input_.process_message(engine);
    queued_answer_size_ += sender.get_queued_size() - queued_size;
  }
  if (!can_process_message(engine) && !sender.is_resending()) {
    input_.hold_messages(engine);
  }
  // A client that waits for the adapter need not send more, and its socket may be paused.
  if (!input_.is_empty() && output_.size() < kReportPauseSize &&
      engine.get_state() == SessionEngine::State::kActive) {
    engine.on_client_activity();
  }
}

void Connection::start_draining() {
  state_ = State::kDraining;
  drain_deadline_ = context_.now.monotonic + kDrainTimeout;
}

/// Applies no report, because the client could not receive it. The next session reports the
/// outcomes instead.
void Connection::drain_cancels() {
  session_->on_connection_end();
  const AccountSet& accounts = session_->get_accounts();
  if (session_->is_stopped() || accounts.has_cancel_on_disconnect()) {
    if (!accounts.has_cancel_on_disconnect() && session_->has_pending_cancels()) {
      spdlog::warn("login {} lost its account with pending cancels; its next logon repeats them",
                   session_->get_username());
    }
    session_->stop_engine();
    state_ = State::kFinished;
    return;
  }
  if (SessionEngine* engine = get_engine()) {
    const auto has_input = [&] {
      return engine->get_state() == SessionEngine::State::kDraining && input_.may_have_reduction();
    };
    for (int count = 0;
         count < get_max_message_count() && has_input() && !accounts.has_mass_cancel(); ++count) {
      input_.process_message(*engine);
    }
    if (accounts.has_mass_cancel()) {
      session_->process_slice();
    }
    has_pending_work_ = has_input() || accounts.has_mass_cancel();
    if (has_pending_work_) {
      return;
    }
    session_->stop_engine();
  }
  if (!session_->has_pending_cancels()) {
    state_ = State::kFinished;
  } else if (context_.now.monotonic >= drain_deadline_) {
    spdlog::warn(
        "login {} has cancels that no engine confirmed within {} s; its next logon repeats them",
        session_->get_username(), kDrainTimeout / 1s);
    state_ = State::kFinished;
  }
}

void Connection::close(const std::string& reason) {
  if (is_serving()) {
    get_engine()->log_out(reason);
    start_draining();
  } else if (!is_closed()) {
    refuse_logon(reason);
  }
}

void Connection::refuse_logon(const std::string& reason) {
  state_ = State::kFinished;
  output_ +=
      fix::refuse_logon(context_, input_.is_empty() ? "" : input_.get_first_message().text, reason);
}

}  // namespace kestrel::fix
