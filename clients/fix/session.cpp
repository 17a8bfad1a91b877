#include "fix/session.h"

namespace kestrel::fix {
namespace {

constexpr std::size_t kReadSize = 64 << 10;

}  // namespace

Session::Session(AdapterContext& context, const LogonCredentials& credentials, std::string& output)
    : context_{context},
      output_{output},
      store_{context.database, std::string{trim_text(credentials.username)}, context.now.wall},
      tracker_{store_, context.now.wall, [this](const Message& report) { send_report(report); }},
      socket_{context.gateway_addresses},
      client_{{.username = credentials.username,
               .password = credentials.password,
               .gateway_count = context.gateway_addresses.size()},
              *this,
              tracker_,
              this},
      request_handler_{store_, tracker_, client_} {
  if (const auto& cursor = store_.get_execution_cursor()) {
    client_.set_execution_cursor(0, *cursor);
  }
}

void Session::poll_gateway() {
  std::array<std::byte, kReadSize> buffer;
  const Result<Bytes> input = socket_.read(buffer);
  if (!input) {
    client_.on_disconnect(context_.now.monotonic, input.error().message);
  } else if (!input->empty()) {
    client_.on_data(*input, std::chrono::steady_clock::now());
  }
  if (must_resend_cancels_ && is_ready()) {
    must_resend_cancels_ = !request_handler_.resend_cancels();
  }
  client_.on_poll(context_.now.monotonic);
}

void Session::save_state() {
  if (engine_) {
    store_.save_counters(client_.get_execution_cursor(0));
  }
}

void Session::flush_gateway_output() {
  is_flushing_ = true;
  client_.flush();
  is_flushing_ = false;
}

void Session::on_fix_request(const Message& request) {
  context_.request_count.add();
  request_handler_.on_request(request);
}

void Session::on_session_start(std::size_t /*gateway_index*/, const soup::LoginAccepted& /*login*/,
                               bool is_resumed) {
  is_authenticated_ = true;
  must_resend_cancels_ = true;
  if (!is_resumed) {
    context_.recovery_count.add();
    tracker_.start_recovery();
  }
}

void Session::send_report(const Message& report) {
  // Reports follow the recovery query, which is flushed after the engine has started.
  KESTREL_ASSERT(engine_, "login {} has a report before its logon", get_username());
  context_.report_count.add();
  engine_->send_message(report);
}

}  // namespace kestrel::fix
