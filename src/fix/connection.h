#pragma once

#include "fix/arrival_estimator.h"
#include "fix/clock_probe.h"
#include "fix/input_queue.h"
#include "fix/message_framer.h"
#include "fix/session.h"

namespace kestrel::fix {

/// A round of the adapter that takes this long counts as its own pause.
inline constexpr Duration kMinPause = 1s;

/// One FIX client's byte stream: framing, limits, the wait for authentication, and the hold of
/// input during a failover. A held message has used no sequence number, so a crash cannot lose it.
/// After it has closed, its OUCH session continues until the client's cancels have taken effect,
/// and its socket stays open while the client is receiving the remaining output.
class Connection {
 public:
  /// `connect_time` is that of the handshake, which precedes the accept.
  Connection(AdapterContext& context, std::uint32_t address, ClockReading connect_time);

  void on_data(Bytes bytes, SocketRead read);
  void on_socket_empty() { arrival_estimator_.on_socket_empty(context_.now); }
  void on_output_written(std::size_t size);
  /// The client's TCP has acknowledged all written bytes but the last `unacknowledged_size`.
  void on_output_acknowledged(std::size_t unacknowledged_size);
  void on_disconnect();
  void on_socket_closed() { has_socket_ = false; }

  /// Returns the credentials of the first message, until a session starts. Closes the connection
  /// if that message is invalid.
  [[nodiscard]] std::optional<LogonCredentials> read_logon();
  /// `cause` is reported if the logon times out.
  void postpone_logon(const char* cause) { logon_delay_cause_ = cause; }
  /// Closes the connection instead if the Logon's MsgSeqNum is too low.
  void start_session();
  /// See Session::start_engine.
  void start_engine();
  /// Processes input and runs timers.
  void on_poll();
  /// The adapter itself has not run for a while. Restarts the timeouts.
  void on_adapter_pause();
  /// Logs `reason` and sends it in a Logout where that is safe. A second call has no effect.
  void close(const std::string& reason);
  /// Leaves the pending cancels of a closed connection to the login's next session.
  void discard_session();
  /// Returns whether to stop reading the socket, if that has changed since the last call.
  [[nodiscard]] std::optional<bool> update_reading_pause();

  [[nodiscard]] bool is_closed() const {
    return is_closed_ || (session_ && session_->is_disconnected());
  }
  /// Returns whether the socket has no further use.
  [[nodiscard]] bool can_close_socket();
  [[nodiscard]] bool has_socket() const { return has_socket_; }
  [[nodiscard]] bool has_unacknowledged_output() const {
    return acknowledged_size_ < written_size_;
  }
  /// Returns whether the OUCH session may end after the round's commit.
  [[nodiscard]] bool is_finished() const { return is_closed() && (!is_activated_ || is_drained_); }
  [[nodiscard]] bool is_authenticating() const {
    return session_ && !is_activated_ && !is_closed();
  }
  [[nodiscard]] bool has_same_credentials(const Connection& other) const {
    return credentials_ && other.credentials_ &&
           credentials_->username == other.credentials_->username &&
           credentials_->password == other.credentials_->password;
  }
  /// Returns whether the next on_poll has work that does not wait for an event.
  [[nodiscard]] bool has_pending_work() const { return has_pending_work_; }
  [[nodiscard]] std::uint32_t get_address() const { return address_; }
  [[nodiscard]] Session* get_session() { return session_.get(); }
  [[nodiscard]] SessionEngine* get_engine() { return session_ ? session_->get_engine() : nullptr; }
  [[nodiscard]] const std::string& get_output() const { return output_; }

 private:
  void serve_client();
  void process_input(SessionEngine& engine);
  void update_logon_acceptance(const SessionEngine& engine);
  void run_timers(SessionEngine& engine, bool is_holding);
  void drain_cancels();
  [[nodiscard]] bool must_hold_requests() const;
  [[nodiscard]] bool is_request_day_uncertain() const;
  [[nodiscard]] bool must_await_clock_probe() const;
  void send_due_clock_probe(SessionEngine& engine);

  AdapterContext& context_;
  std::uint32_t address_;
  WallTime connect_time_;
  ArrivalEstimator arrival_estimator_;
  ClockProbe clock_probe_;
  MessageFramer framer_;
  InputQueue input_;
  std::string output_;
  std::uint64_t written_size_ = 0;
  std::uint64_t acknowledged_size_ = 0;
  std::string client_comp_id_ = "UNKNOWN";
  const char* logon_delay_cause_ = "";
  MonotonicTime logon_deadline_;
  MonotonicTime refusal_wait_start_time_;
  MonotonicTime recovery_deadline_;    // Until this, requests wait for a recovery.
  MonotonicTime backlog_deadline_;     // Until this, requests wait for outstanding reports.
  MonotonicTime timer_start_time_;     // The engine's timeouts do not run before this.
  MonotonicTime last_transfer_time_;   // When the client last sent or accepted bytes.
  MonotonicTime acknowledgment_time_;  // When acknowledged_size_ last rose, or of the close.
  std::optional<MonotonicTime> drain_deadline_;
  std::optional<LogonCredentials> credentials_;
  std::unique_ptr<Session> session_;
  std::size_t received_message_count_ = 0;
  std::optional<bool> is_logon_refused_;  // By the second message, until the session has that.
  bool has_socket_ = true;
  bool has_pending_work_ = false;
  bool is_reset_requested_ = false;
  bool is_logon_accepted_ = false;  // By the client.
  bool is_reading_paused_ = false;
  bool is_activated_ = false;  // The engine has been started.
  bool is_closed_ = false;
  bool is_drained_ = false;
};

}  // namespace kestrel::fix
