#pragma once

#include <optional>
#include <string>

#include "fix/gap_queue.h"
#include "fix/logon.h"
#include "fix/message_sender.h"

namespace kestrel::fix {

class SessionListener {
 public:
  virtual ~SessionListener() = default;

  /// Returns the MsgSeqNum from which the listener itself repeats the reports after a reset. The
  /// unacknowledged ones of those wait for SessionEngine::release_held_reports.
  [[nodiscard]] virtual int get_first_repeated_number() const { return INT_MAX; }
  /// Precedes the answer to each Logon, also to a reset within the session.
  virtual void on_fix_logon(const Logon& /*logon*/) {}
  /// Receives each request once, in sequence. It is valid by the FIX 4.4 dictionary and has a
  /// supported type. Unless it is a mass cancel, it has Symbol. It arrived at or after
  /// `arrival_time`.
  virtual void on_fix_request(const Message& request, WallTime arrival_time) = 0;
  /// A TestRequest has been sent. It replaces any earlier one that is unanswered.
  virtual void on_test_request_sent() {}
  /// The Heartbeat with the MsgSeqNum `answer_number` has answered the newest TestRequest. This is
  /// called in sequence with on_fix_request.
  virtual void on_test_request_answered(int /*answer_number*/) {}
  /// That Heartbeat has arrived, and may have to wait for earlier messages. This can be repeated.
  virtual void on_test_answer_seen(const Message& /*heartbeat*/) {}
  /// Receives each Heartbeat in sequence, after the above.
  virtual void on_heartbeat(const Message& /*heartbeat*/) {}
};

/// The acceptor's side of the FIX 4.4 session protocol for one connection, without I/O: sequence
/// numbers, resends, heartbeats, session-level rejects and the Logout. Every timeout is monotonic.
///
/// Only an answered TestRequest acknowledges reports, and a reset repeats all others.
class SessionEngine {
 public:
  enum class State : std::uint8_t {
    /// The client may yet refuse the Logon answer for a low MsgSeqNum, and would then discard what
    /// follows it. Any message but a Logout shows that it has not.
    kAwaitingAcceptance,
    kActive,
    kLoggingOut,  // The answer to the client's Logout waits for its acknowledgment of reports.
    kDraining,    // The client gets no more output, but its input is still processed.
    kEnded,
  };

  /// Fails if `logon` contradicts the stored sequence numbers.
  [[nodiscard]] static Result<> check_logon(Database& database, const Logon& logon);

  /// Appends all output to `output`. A login may have only one engine at a time.
  SessionEngine(AdapterContext& context, const LogonCredentials& credentials,
                SessionListener& listener, std::string& output);

  /// Answers `logon`, which has passed check_logon. Must precede every other call.
  void accept_logon(const Logon& logon);
  void release_held_reports() { store_.release_held_reports(); }
  [[nodiscard]] bool has_unacknowledged_reports(int last_number) const {
    return store_.has_unacknowledged_reports(last_number);
  }
  [[nodiscard]] int get_next_outbound_number() const { return store_.get_next_outbound_number(); }
  [[nodiscard]] int get_next_inbound_number() const { return store_.get_next_inbound_number(); }
  /// Requires that no resend is in progress, and that the state is not kEnded.
  void on_message(const InboundMessage& input);
  /// Call after on_message. Moves out a message that arrived ahead of a gap and is now next in
  /// sequence. The caller passes it to on_message again, before any other.
  [[nodiscard]] bool pop_queued_message(InboundMessage& input);
  /// Shows the engine a message that the caller holds back, and later passes to on_message. Answers
  /// a TestRequest. Requires that no resend is in progress.
  void on_held_message(InboundMessage& input);
  /// The client is alive, or the adapter cannot tell. Restarts the timeouts of its silence.
  void on_client_activity() { last_activity_time_ = context_.now.monotonic; }
  /// Runs the timers, and sends a TestRequest if one is due. Call it after each batch of messages.
  void on_poll();
  /// Returns when on_poll next has a timer to run. Every other call may change it.
  [[nodiscard]] MonotonicTime get_poll_deadline() const;

  /// A TestRequest will be sent after this call. At most one is outstanding, and the engine
  /// replaces one whose answer may never come.
  void request_test_request() { is_test_request_due_ = true; }

  [[nodiscard]] bool has_outstanding_test_request() const { return test_request_.has_value(); }

  /// See MessageSender::send_report.
  void send_report(const Message& report);
  [[nodiscard]] const MessageSender& get_sender() const { return sender_; }
  /// Does a bounded part of a resend, of the queued reports, and of the deletion of old messages.
  void process_slice();
  [[nodiscard]] bool has_pending_work() const {
    return sender_.has_pending_work() || store_.may_have_expired_messages();
  }

  /// Logs `reason`, and sends it in a Logout unless the client may be missing messages.
  void log_out(const std::string& reason);
  /// The client gets no more output.
  void end_output() {
    set_state(state_ <= State::kActive || state_ == State::kDraining ? State::kDraining
                                                                     : State::kEnded);
  }
  [[nodiscard]] State get_state() const { return state_; }
  /// Must precede every commit.
  void save_state() { store_.save_state(); }

 private:
  struct TestRequest {
    std::string id;
    int number = 0;
    MonotonicTime retry_time;  // Paces the retries for a client whose every answer is invalid.
    bool is_rejected = false;  // By the client, or the adapter may have rejected its answer.
  };

  struct Resend {
    int first_number = 0;
    int end_number = 0;  // INT_MAX if the request had no upper bound.
    MonotonicTime start_time;
  };

  /// Includes time for the transmission.
  [[nodiscard]] Duration get_silence_limit() const { return heartbeat_interval_ * 6 / 5; }
  void set_state(State state);
  void end_session(const std::string& reason);
  /// Calls SessionListener::on_test_answer_seen if `input`, which has `fields`, is such an answer.
  void report_test_answer(const Message& fields, const InboundMessage& input);
  void update_acceptance(const std::string& type);
  /// Returns whether to process `message`, which is not ahead of a gap unless it `is_immediate`.
  [[nodiscard]] bool check_message(const DecodedMessage& message, const InboundMessage& input,
                                   bool is_immediate);
  void dispatch_message(const Message& message, const InboundMessage& input);
  void on_request(const Message& request, const InboundMessage& input);
  void on_resend_request(const Message& request, MonotonicTime read_time);
  void on_sequence_reset(const Message& message);
  void start_resend(int first_number, int end_number);
  void queue_message(int number, bool is_resent, InboundMessage input);
  /// Uses the MsgSeqNum of `message`, if it is the expected one.
  void count_message(const Message& message);
  void reject_message(const Message& message, const SessionError& error);
  void send_heartbeat(const std::string& test_request_id);
  void send_test_request();
  void void_test_request();
  void log_refusal(const std::string& cause);

  AdapterContext& context_;
  SessionListener& listener_;
  LogonCredentials credentials_;
  SessionStore store_;
  MessageSender sender_;
  GapQueue gap_queue_;
  State state_ = State::kAwaitingAcceptance;
  Duration heartbeat_interval_{};
  MonotonicTime last_activity_time_;
  MonotonicTime logout_deadline_;
  /// The client may have found a gap that ends with this MsgSeqNum, and has yet to get its resend.
  std::optional<int> possible_gap_end_number_;
  Resend last_resend_;

  std::optional<TestRequest> test_request_;  // The outstanding one.
  std::int64_t test_request_serial_number_;
  bool is_test_request_due_ = false;
  bool had_unacknowledged_reports_ = false;  // At the last on_poll.
  MonotonicTime acknowledgment_due_time_;    // Of the next TestRequest for unacknowledged reports.

  MonotonicTime log_interval_end_;
  int logged_refusal_count_ = 0;  // In that interval.
};

}  // namespace kestrel::fix
