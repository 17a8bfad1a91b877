#include "fix/connection.h"

#include <spdlog/spdlog.h>

namespace kestrel::fix {
namespace {

constexpr Duration kLogonTimeout = 8s;  // Below QuickFIX's default LogonTimeout of 10 s.
constexpr Duration kHoldTimeout = 5s;
constexpr std::size_t kMaxMessageSize = 4 << 10;
constexpr std::size_t kMaxInputSize = 16 << 20;
constexpr std::size_t kOutputPauseSize = 4 << 20;
constexpr int kMaxMessagesPerPoll = 256;

}  // namespace

Connection::Connection(AdapterContext& context, std::uint32_t address)
    : context_{context},
      address_{address},
      logon_deadline_{context.now.monotonic + kLogonTimeout},
      hold_deadline_{context.now.monotonic + kHoldTimeout} {}

void Connection::on_data(Bytes bytes) {
  std::vector<std::string> messages;
  if (!framer_.split_messages({reinterpret_cast<const char*>(bytes.data()), bytes.size()},
                              messages)) {
    close("BodyLength (9) is malformed");
  }
  unframed_size_ = messages.empty() ? unframed_size_ + bytes.size() : 0;
  std::size_t largest_size = unframed_size_;
  for (std::string& text : messages) {
    largest_size = std::max(largest_size, text.size());
    input_size_ += text.size();
    input_.push_back(std::move(text));
  }
  if (largest_size > kMaxMessageSize) {
    close(fmt::format("a message exceeds {} bytes", kMaxMessageSize));
  } else if (input_size_ > kMaxInputSize) {
    close(fmt::format("unprocessed input exceeds {} bytes", kMaxInputSize));
  }
}

std::optional<LogonCredentials> Connection::read_logon() {
  if (session_ || is_closed() || input_.empty()) {
    return std::nullopt;
  }
  if (credentials_) {
    return credentials_;
  }
  const Message logon = parse_message(input_.front());
  client_comp_id_ = get_field(logon, Tag::kSenderCompId, client_comp_id_);
  is_reset_requested_ = get_field(logon, Tag::kResetSeqNumFlag) == "Y" && !client_comp_id_.empty();
  const Result<LogonCredentials> credentials = parse_logon(input_.front());
  if (!credentials) {
    close(credentials.error().message);
    return std::nullopt;
  }
  credentials_ = *credentials;
  return credentials_;
}

void Connection::start_session() {
  session_ = std::make_unique<Session>(context_, credentials_.value(), output_);
}

void Connection::on_poll() {
  has_pending_work_ = false;
  if (is_closed()) {
    return;
  }
  if (const auto reason = session_ ? session_->get_stop_reason() : std::nullopt) {
    close(get_stop_message(*reason));
  } else if (SessionEngine* engine = get_engine()) {
    process_input(*engine);
  } else if (context_.now.monotonic >= logon_deadline_) {
    const char* cause = credentials_ ? "too many failed logons: no attempt" : "no Logon";
    close(fmt::format("{} within {} s", session_ ? "no gateway answered" : cause,
                      kLogonTimeout / 1s));
  }
}

void Connection::on_adapter_pause() {
  logon_deadline_ = context_.now.monotonic + kLogonTimeout;
  hold_deadline_ = context_.now.monotonic + kHoldTimeout;
  timer_start_time_ = hold_deadline_;
}

bool Connection::must_hold_requests() const {
  return session_->is_catching_up() ||
         (!session_->is_ready() && context_.now.monotonic < hold_deadline_);
}

void Connection::process_input(SessionEngine& engine) {
  if (session_->is_ready()) {
    hold_deadline_ = context_.now.monotonic + kHoldTimeout;
  }
  const auto can_send = [&] { return !is_closed() && output_.size() < kOutputPauseSize; };
  if (engine.is_logged_on() && can_send()) {
    engine.is_resending() ? engine.resend_next_slice() : session_->process_slice();
  }
  const auto can_read = [&] { return can_send() && !engine.is_resending() && !input_.empty(); };
  const auto is_held = [&] { return must_hold_requests() && !is_session_message(input_.front()); };
  for (int count = 0; count < kMaxMessagesPerPoll && can_read() && !is_held(); ++count) {
    engine.on_message(input_.front());
    input_size_ -= input_.front().size();
    input_.pop_front();
    held_count_ -= held_count_ > 0 ? 1 : 0;
  }
  const bool is_holding = can_read() && is_held();
  // The engine reads the clock itself, so it would also see a pause within this round.
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (is_holding || now < timer_start_time_ || now - context_.now.monotonic >= kMinPause) {
    keep_session_alive(engine);
  } else {
    engine.on_poll();
  }
  if (!engine.is_logged_on()) {
    close("the Logon was rejected by the session layer");
  }
  has_pending_work_ = can_send() && (engine.is_resending() || session_->has_pending_work() ||
                                     (can_read() && !is_holding));
}

/// The client's heartbeats wait behind a held request or in the socket, so the engine's timeouts
/// must not run.
void Connection::keep_session_alive(SessionEngine& engine) {
  if (!engine.is_logged_on()) {
    return;
  }
  for (; held_count_ < input_.size(); ++held_count_) {
    engine.on_held_message(input_[held_count_]);
  }
  engine.send_due_heartbeat();
}

void Connection::close(const std::string& reason) {
  if (is_closed()) {
    return;
  }
  is_closed_ = true;
  if (SessionEngine* engine = get_engine()) {
    engine->send_logout(reason);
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
