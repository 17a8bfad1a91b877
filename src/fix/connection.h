#pragma once

#include "fix/input_queue.h"
#include "fix/message_framer.h"
#include "fix/session.h"

namespace kestrel::fix {

/// One FIX client's byte stream: framing, limits, the wait for authentication, and the hold of
/// input during a failover. A held message has used no sequence number, so a crash cannot lose it.
/// After it has closed, its OUCH session continues until the client's cancels have taken effect,
/// and its socket stays open while the client is receiving the remaining output.
class Connection {
 public:
  enum class State : std::uint8_t {
    kAwaitingLogon,
    kAwaitingAttempt,  // The Logon is valid, but its login at a gateway has to wait.
    kAuthenticating,
    kServing,
    kDraining,  // Closed, but pursuing cancels.
    kFinished,  // The OUCH session may end after the round's commit.
  };

  /// `connect_time` is that of the handshake, which precedes the accept.
  Connection(AdapterContext& context, std::uint32_t address, MonotonicTime connect_time);

  void on_data(Bytes bytes);
  /// No event has been delivered since the last on_poll, and none was waiting at `idle_time`.
  void on_idle_period(MonotonicTime idle_time);
  /// Call in each round that runs on_poll, after its input.
  void on_socket_checked(bool has_unread_input);
  void on_output_written(std::size_t size);
  void on_disconnect();
  void on_socket_closed() { socket_state_ = SocketState::kClosed; }

  /// Returns the Logon while the state is kAwaitingAttempt, or else nullptr. Closes the connection
  /// if its first message is invalid.
  [[nodiscard]] const Logon* read_logon();
  /// `cause` is reported if the logon times out.
  void postpone_logon(const char* cause) { logon_delay_cause_ = cause; }
  /// Closes the connection instead if the Logon contradicts the stored sequence numbers.
  void start_session();
  /// Makes this new object the closed connection of a crashed process, with pending cancels.
  void resume_pursuit(const std::string& username, const SavedLogin& login);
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

  /// Returns whether the socket of a closed connection has no further use. The kernel has yet to
  /// deliver `buffered_size` bytes, and would discard them if the client wrote after the close.
  [[nodiscard]] bool can_close_socket(std::size_t buffered_size);

  [[nodiscard]] bool is_authenticating() const { return state_ == State::kAuthenticating; }
  [[nodiscard]] bool is_serving() const { return state_ == State::kServing; }
  [[nodiscard]] bool is_closed() const { return state_ >= State::kDraining; }
  [[nodiscard]] bool is_finished() const { return state_ == State::kFinished; }
  [[nodiscard]] bool has_socket() const { return socket_state_ != SocketState::kClosed; }
  [[nodiscard]] bool has_same_credentials(const Connection& other) const {
    return logon_ && other.logon_ && logon_->credentials == other.logon_->credentials;
  }
  [[nodiscard]] MonotonicTime get_logon_time() const { return logon_time_; }
  /// Returns a time before which the client has sent nothing that is still unread.
  [[nodiscard]] MonotonicTime get_socket_empty_time() const { return socket_empty_time_; }
  /// Returns whether the next on_poll has work that does not wait for an event.
  [[nodiscard]] bool has_pending_work() const { return has_pending_work_; }
  /// Returns when on_poll is next due without an event. That may be at once, for a connection
  /// that is starting, recovering, backlogged or closing.
  [[nodiscard]] MonotonicTime get_poll_deadline() const;
  /// As has_pending_work, but includes the input that has arrived since the last on_poll.
  [[nodiscard]] bool is_busy() const {
    return has_pending_work_ ||
           (is_serving() && (!input_.is_empty() || session_->has_pending_work()));
  }
  [[nodiscard]] std::uint32_t get_address() const { return address_; }
  [[nodiscard]] Session* get_session() { return session_.get(); }
  [[nodiscard]] SessionEngine* get_engine() { return session_ ? session_->get_engine() : nullptr; }
  [[nodiscard]] const std::string& get_output() const { return output_; }

 private:
  enum class SocketState : std::uint8_t { kReading, kPaused, kClosed };

  void serve_client(SessionEngine& engine);
  void process_reports(SessionEngine& engine);
  void process_input(SessionEngine& engine);
  void refuse_logon(const std::string& reason);
  void start_draining();
  void drain_cancels();
  [[nodiscard]] bool is_recovery_blocked(const SessionEngine& engine) const;
  [[nodiscard]] bool must_unblock_recovery(const SessionEngine& engine) const;
  [[nodiscard]] bool can_process_message(const SessionEngine& engine) const;
  [[nodiscard]] bool must_hold_requests() const;
  [[nodiscard]] bool needs_clock_sample() const {
    return !input_.is_empty() && session_->needs_clock_sample(input_.get_first_message());
  }
  /// Of one round. A slice has capacity for two reports of each request.
  [[nodiscard]] int get_max_message_count() const { return context_.slice_size / 2; }

  AdapterContext& context_;
  std::uint32_t address_;
  MessageFramer framer_;
  InputQueue input_;
  std::string output_;
  State state_ = State::kAwaitingLogon;
  SocketState socket_state_ = SocketState::kReading;
  bool has_pending_work_ = false;
  bool has_unread_input_ = true;  // Also a partial message.
  /// The highest MsgSeqNum so far, while input may precede the Logon's answer.
  std::optional<int> last_early_number_ = 0;
  std::optional<Logon> logon_;
  std::unique_ptr<Session> session_;
  const char* logon_delay_cause_ = "";
  std::size_t queued_answer_size_ = 0;       // Since the queue of reports was last empty.
  std::size_t undelivered_size_ = SIZE_MAX;  // Of a closed connection, at last_output_time_.
  MonotonicTime logon_time_;
  MonotonicTime logon_deadline_;
  MonotonicTime recovery_deadline_;  // Until this, requests wait for a recovery.
  MonotonicTime backlog_deadline_;   // Until this, requests wait for outstanding reports.
  /// Until this, a request waits for the Heartbeat that dates it. Unset while none needs one.
  std::optional<MonotonicTime> dating_deadline_;
  MonotonicTime drain_deadline_;
  MonotonicTime last_output_time_;  // When the client last accepted bytes.
  MonotonicTime socket_empty_time_;
  MonotonicTime flow_control_end_time_;  // Until this, the client's host may be holding input.
};

}  // namespace kestrel::fix
