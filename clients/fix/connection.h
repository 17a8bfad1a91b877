#pragma once

#include <deque>

#include "fix/session.h"

namespace kestrel::fix {

/// One FIX client's byte stream: framing, limits, the wait for authentication, and the hold of
/// input during a failover. A held message has used no sequence number, so a crash cannot lose it.
class Connection {
 public:
  explicit Connection(AdapterContext& context);

  void on_data(Bytes bytes);

  /// Returns the credentials of the first message, once. Closes the connection if it is invalid.
  [[nodiscard]] std::optional<LogonCredentials> read_logon();
  void start_session(const LogonCredentials& credentials);
  /// Processes input and runs timers.
  void on_poll();
  /// Logs `reason` and sends it in a Logout where that is safe. A second call has no effect.
  void close(const std::string& reason);

  [[nodiscard]] bool is_closed() const {
    return is_closed_ || (session_ && session_->is_disconnected());
  }
  [[nodiscard]] Session* get_session() { return session_.get(); }
  [[nodiscard]] SessionEngine* get_engine() { return session_ ? session_->get_engine() : nullptr; }
  [[nodiscard]] std::string& get_output() { return output_; }

 private:
  void process_input(SessionEngine& engine);

  AdapterContext& context_;
  MessageFramer framer_;
  std::size_t unframed_size_ = 0;  // Bytes since the last read that completed a message.
  std::deque<std::string> input_;
  std::size_t input_size_ = 0;
  std::string output_;
  std::string client_comp_id_ = "UNKNOWN";
  MonotonicTime logon_deadline_;
  MonotonicTime hold_deadline_;
  std::unique_ptr<Session> session_;
  bool is_reset_requested_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::fix
