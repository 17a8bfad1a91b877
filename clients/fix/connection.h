#pragma once

#include <deque>

#include "fix/session.h"

namespace kestrel::fix {

/// A round of the adapter that takes this long counts as its own pause.
inline constexpr Duration kMinPause = 1s;

/// One FIX client's byte stream: framing, limits, the wait for authentication, and the hold of
/// input during a failover. A held message has used no sequence number, so a crash cannot lose it.
class Connection {
 public:
  Connection(AdapterContext& context, std::uint32_t address);

  void on_data(Bytes bytes);

  /// Returns the credentials of the first message, until a session starts. Closes the connection
  /// if that message is invalid.
  [[nodiscard]] std::optional<LogonCredentials> read_logon();
  void start_session();
  /// Processes input and runs timers.
  void on_poll();
  /// The adapter itself has not run for a while. Restarts the timeouts.
  void on_adapter_pause();
  /// Logs `reason` and sends it in a Logout where that is safe. A second call has no effect.
  void close(const std::string& reason);

  [[nodiscard]] bool is_closed() const {
    return is_closed_ || (session_ && session_->is_disconnected());
  }
  /// Returns whether the next on_poll has work that does not wait for an event.
  [[nodiscard]] bool has_pending_work() const { return has_pending_work_; }
  [[nodiscard]] std::uint32_t get_address() const { return address_; }
  [[nodiscard]] Session* get_session() { return session_.get(); }
  [[nodiscard]] SessionEngine* get_engine() { return session_ ? session_->get_engine() : nullptr; }
  [[nodiscard]] std::string& get_output() { return output_; }

 private:
  void process_input(SessionEngine& engine);
  [[nodiscard]] bool must_hold_requests() const;
  void keep_session_alive(SessionEngine& engine);

  AdapterContext& context_;
  std::uint32_t address_;
  MessageFramer framer_;
  std::size_t unframed_size_ = 0;  // Bytes since the last read that completed a message.
  std::deque<std::string> input_;
  std::size_t input_size_ = 0;
  std::size_t held_count_ = 0;  // The leading messages of input_ that the engine has seen as held.
  std::string output_;
  std::string client_comp_id_ = "UNKNOWN";
  MonotonicTime logon_deadline_;
  MonotonicTime hold_deadline_;
  MonotonicTime timer_start_time_;  // The engine's timeouts do not run before this.
  std::optional<LogonCredentials> credentials_;
  std::unique_ptr<Session> session_;
  bool has_pending_work_ = false;
  bool is_reset_requested_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::fix
