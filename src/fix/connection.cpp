#include "fix/connection.h"

#include <spdlog/spdlog.h>

namespace kestrel::fix {
namespace {

constexpr Duration kLogonTimeout = 8s;  // Below QuickFIX's default LogonTimeout of 10 s.
// How long reports wait for a client that may refuse the Logon, without and with a sequence gap.
constexpr Duration kRefusalTimeout = 500ms;
constexpr Duration kGapRefusalTimeout = 10s;
constexpr Duration kHoldTimeout = 5s;
constexpr Duration kDrainTimeout = 30s;
constexpr Duration kOutputStallTimeout = 2s;  // Of a closed connection.
constexpr std::ptrdiff_t kMaxInputSize = 16 << 20;
// Reports pause first, so that a slow reader's heartbeats and cancels are still processed.
constexpr std::size_t kReportPauseSize = 4 << 20;
constexpr std::size_t kRequestPauseSize = 8 << 20;
constexpr int kMaxMessagesPerPoll = 256;
constexpr int kMaxSilentIntervalCount = 3;

/// Only its Text, which FIX recommends, tells such a Logout from that of a client that has read
/// every report.
bool is_sequence_number_refusal(const std::string& text) {
  return is_logout_message(text) &&
         get_field(parse_message(text), Tag::kText).find("too low") != std::string::npos;
}

/// The gateway would reject an order that is forwarded before a withheld start of day.
bool has_outstanding_reports(const OrderTracker& tracker) {
  return tracker.get_event_count() > 0 || tracker.may_have_withheld_day_start();
}

}  // namespace

Connection::Connection(AdapterContext& context, std::uint32_t address, ClockReading connect_time)
    : context_{context},
      address_{address},
      connect_time_{connect_time.wall},
      arrival_estimator_{connect_time},
      logon_deadline_{context.now.monotonic + kLogonTimeout} {}

void Connection::on_data(Bytes bytes, SocketRead read) {
  if (is_closed()) {
    return;
  }
  last_transfer_time_ = context_.now.monotonic;
  std::vector<InboundMessage> messages;
  const Result<> result =
      framer_.split_messages({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, messages);
  read.has_trailing_input |= framer_.has_partial_message();
  arrival_estimator_.set_arrival_times(read, messages);
  for (InboundMessage& message : messages) {
    // The kernel rounds the time of the handshake, which may stand for the start of the day.
    message.arrival_time = std::max(message.arrival_time, connect_time_);
    clock_probe_.on_message(message);
    if (++received_message_count_ == 2) {  // A disconnect may prevent its processing.
      is_logon_refused_ = is_sequence_number_refusal(message.text);
    }
    input_.push_message(std::move(message));
  }
  if (!result) {
    close(result.error().message);
  } else if (!session_ && (input_.is_empty() ? framer_.has_oversized_message()
                                             : input_.get_first_message().is_truncated)) {
    close(fmt::format("the first message exceeds {} bytes", kMaxMessageSize));
  }
}

void Connection::on_output_written(std::size_t size) {
  output_.erase(0, size);
  written_size_ += size;
  last_transfer_time_ = size > 0 ? context_.now.monotonic : last_transfer_time_;
}

void Connection::on_output_acknowledged(std::size_t unacknowledged_size) {
  const std::uint64_t size = written_size_ - std::min(written_size_, unacknowledged_size);
  if (size > acknowledged_size_) {
    acknowledged_size_ = size;
    acknowledgment_time_ = context_.now.monotonic;
  }
  if (session_) {
    session_->get_delivery_tracker().acknowledge_bytes(acknowledged_size_);
  }
}

bool Connection::can_close_socket() {
  if (!is_closed()) {
    return false;
  }
  const MonotonicTime now = context_.now.monotonic;
  return !session_ || !drain_deadline_ || now >= *drain_deadline_ ||
         now - acknowledgment_time_ >= kOutputStallTimeout ||
         (output_.empty() && !session_->get_delivery_tracker().has_checkpoints());
}

void Connection::on_disconnect() {
  on_socket_closed();
  if (session_) {
    spdlog::info("login {} disconnected", session_->get_username());
  }
  is_closed_ = true;
}

std::optional<bool> Connection::update_reading_pause() {
  const bool is_full = !is_closed() && input_.get_byte_count() >= kMaxInputSize;
  return std::exchange(is_reading_paused_, is_full) == is_full ? std::nullopt
                                                               : std::optional{is_full};
}

std::optional<LogonCredentials> Connection::read_logon() {
  if (session_ || is_closed() || input_.is_empty()) {
    return std::nullopt;
  }
  if (credentials_) {
    return credentials_;
  }
  const std::string& text = input_.get_first_message().text;
  const Message logon = parse_message(text);
  client_comp_id_ = get_field(logon, Tag::kSenderCompId, client_comp_id_);
  is_reset_requested_ = get_field(logon, Tag::kResetSeqNumFlag) == "Y" && !client_comp_id_.empty();
  const Result<LogonCredentials> credentials = parse_logon(text);
  if (!credentials) {
    close(credentials.error().message);
    return std::nullopt;
  }
  credentials_ = *credentials;
  return credentials_;
}

void Connection::start_session() {
  session_ = std::make_unique<Session>(context_, credentials_.value(), connect_time_, output_);
  const int expected_number = session_->get_next_inbound_number();
  if (const int number = credentials_->sequence_number.value_or(expected_number);
      number < expected_number) {
    close(fmt::format("MsgSeqNum too low, expecting {} but received {}", expected_number, number));
  }
}

void Connection::start_engine() {
  is_activated_ = true;
  // A client's first Logon, or one that resets, expects the adapter's lowest MsgSeqNum.
  is_logon_accepted_ = credentials_.value().sequence_number.value_or(1) == 1;
  refusal_wait_start_time_ = context_.now.monotonic;
  recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
  session_->start_engine(is_reset_requested_);
}

void Connection::discard_session() {
  KESTREL_ASSERT(is_closed(), "the connection of {} is open", client_comp_id_);
  is_closed_ = true;
  is_drained_ = true;
  session_.reset();
}

void Connection::on_poll() {
  has_pending_work_ = false;
  if (session_) {
    session_->set_clock_offset(arrival_estimator_.get_clock_offset());
  }
  if (is_logon_refused_ && get_engine() != nullptr) {
    session_->on_logon_answer(*is_logon_refused_);
    is_logon_refused_.reset();
  }
  const bool has_output_backlog = !output_.empty();
  if (!is_closed()) {
    serve_client();
  }
  if (const SessionEngine* engine = get_engine(); engine != nullptr && !drain_deadline_) {
    session_->get_delivery_tracker().add_checkpoint(written_size_ + output_.size(),
                                                    engine->get_first_unsent_number());
  }
  if (is_closed() && !is_finished()) {
    drain_cancels();
  }
  if (session_ && is_activated_) {
    session_->save_delivery_state(/*is_required=*/is_closed() || has_output_backlog);
  }
}

void Connection::serve_client() {
  if (const auto reason = session_ ? session_->get_stop_reason() : std::nullopt) {
    close(get_stop_message(*reason));
  } else if (SessionEngine* engine = get_engine()) {
    process_input(*engine);
  } else if (context_.now.monotonic >= logon_deadline_) {
    const std::string cause =
        credentials_ ? fmt::format("{}: no attempt", logon_delay_cause_) : "no Logon";
    close(fmt::format("{} within {} s", session_ ? "no gateway answered" : cause,
                      kLogonTimeout / 1s));
  }
}

void Connection::on_adapter_pause() {
  last_transfer_time_ = context_.now.monotonic;
  logon_deadline_ = context_.now.monotonic + kLogonTimeout;
  refusal_wait_start_time_ = context_.now.monotonic;
  recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
  timer_start_time_ = recovery_deadline_;
  clock_probe_.restart_timeout(context_.now.monotonic);
}

/// Requests keep their order, so a cancel also ends the wait of those before it.
bool Connection::must_hold_requests() const {
  const OrderTracker& tracker = session_->get_tracker();
  if (tracker.has_mass_cancel()) {
    return true;
  }
  if (!tracker.is_current()) {
    return context_.now.monotonic < recovery_deadline_ ||
           (tracker.is_ready() && !input_.has_cancel());
  }
  return has_outstanding_reports(tracker) && !input_.has_cancel() &&
         (context_.now.monotonic < backlog_deadline_ || output_.size() >= kReportPauseSize);
}

/// Returns whether the first message is dated today, but may be a request of the previous day.
bool Connection::is_request_day_uncertain() const {
  const InboundMessage& message = input_.get_first_message();
  const WallTime start_time = session_->get_day_start_time();
  return message.min_sending_time < start_time && message.arrival_time >= start_time &&
         is_day_bound_request(message.text);
}

bool Connection::must_await_clock_probe() const {
  return session_->get_tracker().is_current() && is_request_day_uncertain() &&
         !clock_probe_.has_finished(session_->get_day_start_time(), context_.now.monotonic);
}

/// It is also due if the client's next request would be dated before the start of day.
void Connection::send_due_clock_probe(SessionEngine& engine) {
  const WallTime start_time = session_->get_day_start_time();
  if (is_closed() || !session_->get_tracker().is_current() ||
      clock_probe_.has_started(start_time)) {
    return;
  }
  const Duration delay = arrival_estimator_.get_last_delay();
  const bool may_seem_stale =
      delay > 0s && std::max(context_.now.wall - delay, connect_time_) < start_time;
  if (may_seem_stale || (!input_.is_empty() && is_request_day_uncertain())) {
    engine.send_message(clock_probe_.start_probe(start_time, read_clocks()));
  }
}

/// After the state was lost or replaced by an old copy, the client answers the adapter's Logon with
/// a Logout, and never reads or requests the reports that followed it. Any other message shows that
/// it has accepted the Logon. It owes one only if there is a gap.
void Connection::update_logon_acceptance(const SessionEngine& engine) {
  if (!is_logon_accepted_ && engine.is_logged_on()) {
    const Duration timeout = engine.has_logon_gap() ? kGapRefusalTimeout : kRefusalTimeout;
    is_logon_accepted_ = input_.is_empty()
                             ? context_.now.monotonic - refusal_wait_start_time_ >= timeout
                             : !is_logout_message(input_.get_first_message().text);
  }
}

void Connection::process_input(SessionEngine& engine) {
  update_logon_acceptance(engine);
  const OrderTracker& tracker = session_->get_tracker();
  const auto can_report = [&] {
    return !is_closed() && is_logon_accepted_ && output_.size() < kReportPauseSize;
  };
  if (engine.is_logged_on() && tracker.has_mass_cancel()) {
    session_->process_mass_cancel_slice();
  } else if (engine.is_logged_on() && can_report()) {
    engine.is_resending() ? engine.resend_next_slice() : session_->process_slice();
  }
  const auto is_recovery_blocked = [&] {
    return !is_closed() && is_logon_accepted_ &&
           session_->is_recovery_blocked(engine.is_resending() ||
                                         output_.size() >= kReportPauseSize);
  };
  // No request waits for a recovery that a slow reader blocks, and no cancel for a repetition.
  const auto must_unblock_recovery = [&] {
    return is_recovery_blocked() &&
           (input_.has_cancel() || (!input_.is_empty() && output_.size() >= kReportPauseSize &&
                                    !is_session_message(input_.get_first_message().text)));
  };
  if (must_unblock_recovery()) {
    session_->process_blocked_recovery_slice();
  } else if (is_recovery_blocked()) {  // The reader's delay does not count toward kHoldTimeout.
    recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
  }
  if (tracker.is_current()) {
    recovery_deadline_ = context_.now.monotonic + kHoldTimeout;
  }
  if (!tracker.is_current() || !has_outstanding_reports(tracker)) {
    backlog_deadline_ = context_.now.monotonic + kHoldTimeout;
  }
  const auto can_process = [&] {
    return !is_closed() && !input_.is_empty() && output_.size() < kRequestPauseSize &&
           session_->get_queued_answer_size() < kRequestPauseSize && !engine.is_resending() &&
           !must_await_clock_probe() &&
           (!must_hold_requests() || is_session_message(input_.get_first_message().text));
  };
  for (int count = 0; count < kMaxMessagesPerPoll && can_process(); ++count) {
    update_logon_acceptance(engine);
    if (is_request_day_uncertain()) {
      input_.set_first_arrival_time(
          arrival_estimator_.revise_arrival_time(input_.get_first_message()));
    }
    input_.process_message(engine);
  }
  if (!engine.is_logged_on()) {
    close("the Logon was rejected by the session layer");
    return;
  }
  send_due_clock_probe(engine);
  run_timers(engine, /*is_holding=*/!input_.is_empty() && !can_process());
  has_pending_work_ = can_process() || tracker.has_mass_cancel() || must_unblock_recovery() ||
                      (can_report() && (engine.is_resending() || session_->has_pending_work()));
}

/// The engine's timeouts must not run while the client's heartbeats wait behind a held message or
/// in the socket.
void Connection::run_timers(SessionEngine& engine, bool is_holding) {
  // The engine reads the clock itself, so it would also see a pause within this round.
  const MonotonicTime now = std::chrono::steady_clock::now();
  const Duration silence_timeout = kMaxSilentIntervalCount * engine.get_heartbeat_interval();
  if (!is_holding && now >= timer_start_time_ && now - context_.now.monotonic < kMinPause) {
    engine.on_poll();
  } else if (output_.size() >= kReportPauseSize &&
             context_.now.monotonic - last_transfer_time_ >= silence_timeout) {
    close(fmt::format("the client has neither read nor written for {} s", silence_timeout / 1s));
  } else {
    input_.hold_messages(engine);
    engine.send_due_heartbeat();
  }
}

/// Applies no report, because the client could not receive it. The next session reports the
/// outcomes instead.
void Connection::drain_cancels() {
  if (!drain_deadline_) {
    drain_deadline_ = context_.now.monotonic + kDrainTimeout;
    acknowledgment_time_ = context_.now.monotonic;
  }
  session_->on_connection_end();
  const bool has_cancel_on_disconnect = session_->get_tracker().has_cancel_on_disconnect();
  if (session_->get_stop_reason() || has_cancel_on_disconnect) {
    if (!has_cancel_on_disconnect && session_->has_pending_cancels()) {
      spdlog::warn("login {} lost its account with pending cancels; its next logon repeats them",
                   session_->get_username());
    }
    session_->stop_engine();
    is_drained_ = true;
    return;
  }
  if (SessionEngine* engine = get_engine()) {
    const OrderTracker& tracker = session_->get_tracker();
    const auto has_input = [&] { return engine->is_logged_on() && input_.may_have_reduction(); };
    const std::size_t output_size = output_.size();
    for (int count = 0; count < kMaxMessagesPerPoll && has_input() && !tracker.has_mass_cancel();
         ++count) {
      engine->abandon_resend();
      input_.process_message(*engine);
    }
    session_->process_mass_cancel_slice();
    output_.resize(output_size);  // The next logon gets these by a resend or a repetition.
    has_pending_work_ = has_input() || tracker.has_mass_cancel();
    if (has_pending_work_) {
      return;
    }
    session_->stop_engine();
  }
  is_drained_ = !session_->has_pending_cancels();
  if (!is_drained_ && context_.now.monotonic >= *drain_deadline_) {
    spdlog::warn(
        "login {} has cancels that no engine confirmed within {} s; its next logon repeats them",
        session_->get_username(), kDrainTimeout / 1s);
    is_drained_ = true;
  }
}

void Connection::close(const std::string& reason) {
  if (is_closed()) {
    return;
  }
  is_closed_ = true;
  if (SessionEngine* engine = get_engine()) {
    if (input_.may_have_reduction()) {  // drain_cancels requires an engine that is logged on.
      spdlog::info("login {} is logged out: {:.200}", session_->get_username(), reason);
      engine->end_output(reason);
    } else {
      engine->end_session(reason);
    }
    return;
  }
  spdlog::info("refusing the logon of {:.16}: {:.200}", client_comp_id_, reason);
  context_.logon_refusal_count.add();
  // An initiator counts this Logout, and would later skip a stored report unless it resets.
  if (is_reset_requested_) {
    output_ += format_logon_refusal(client_comp_id_, reason);
  }
}

}  // namespace kestrel::fix
