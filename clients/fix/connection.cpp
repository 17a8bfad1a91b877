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

Connection::Connection(AdapterContext& context)
    : context_{context},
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
  const Message logon = parse_message(input_.front());
  client_comp_id_ = get_field(logon, Tag::kSenderCompId, client_comp_id_);
  is_reset_requested_ = get_field(logon, Tag::kResetSeqNumFlag) == "Y" && !client_comp_id_.empty();
  const Result<LogonCredentials> credentials = parse_logon(logon);
  if (!credentials) {
    close(credentials.error().message);
    return std::nullopt;
  }
  return *credentials;
}

void Connection::start_session(const LogonCredentials& credentials) {
  session_ = std::make_unique<Session>(context_, credentials, output_);
}

void Connection::on_poll() {
  if (is_closed()) {
    return;
  }
  if (const auto reason = session_ ? session_->get_stop_reason() : std::nullopt) {
    close(get_stop_message(*reason));
  } else if (SessionEngine* engine = get_engine()) {
    process_input(*engine);
  } else if (context_.now.monotonic >= logon_deadline_) {
    close(fmt::format("no {} within {} s", session_ ? "gateway answered" : "Logon",
                      kLogonTimeout / 1s));
  }
}

void Connection::process_input(SessionEngine& engine) {
  if (session_->is_ready()) {
    hold_deadline_ = context_.now.monotonic + kHoldTimeout;
  }
  const bool is_holding = !session_->is_ready() && context_.now.monotonic < hold_deadline_;
  for (int count = 0; count < kMaxMessagesPerPoll && !input_.empty(); ++count) {
    if (is_holding && !is_session_message(input_.front())) {
      return;  // Timers do not run, because the client's heartbeats are held too.
    }
    if (is_closed() || output_.size() >= kOutputPauseSize) {
      break;
    }
    engine.on_message(input_.front());
    input_size_ -= input_.front().size();
    input_.pop_front();
  }
  engine.on_poll();
  if (!engine.is_logged_on()) {
    close("the Logon was rejected by the session layer");
  }
}

void Connection::close(const std::string& reason) {
  if (is_closed()) {
    return;
  }
  is_closed_ = true;
  spdlog::info("closing the connection of {:.16}: {:.200}", client_comp_id_, reason);
  if (SessionEngine* engine = get_engine()) {
    engine->send_logout(reason);
    return;
  }
  context_.logon_refusal_count.add();
  // An initiator counts this Logout, and would later skip a stored report unless it resets.
  if (is_reset_requested_) {
    output_ += format_logon_refusal(client_comp_id_, reason);
  }
}

}  // namespace kestrel::fix
