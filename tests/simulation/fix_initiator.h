#pragma once

#include <map>
#include <string>

#include "fix/message_framer.h"
#include "simulation/fix_checker.h"
#include "simulation/tcp_listener.h"

namespace kestrel::simulation {

/// A FIX client with its own session layer, which reconnects until the run ends. The seed selects
/// how it uses the freedom that FIX leaves, such as when it resets.
class FixInitiator {
 public:
  FixInitiator(GroundTruth& truth, TcpListener& adapter, const Login& login);

  // These do nothing unless the session permits them now.
  void send_request();
  /// Returns the order's quantity.
  std::optional<Quantity> send_order();
  /// Closes the connection, and discards its unread input.
  void disconnect();
  void log_out();
  void reset_session();
  void request_old_messages();
  /// Sends a Heartbeat that makes the adapter log out, and then an order.
  void send_invalid_time();
  /// The next Logon has such a Heartbeat behind it, which precedes any ResendRequest.
  void add_invalid_time_to_next_logon() { has_invalid_time_behind_logon_ = true; }
  /// The next Logon answer gets a Logout, as if its MsgSeqNum were too low.
  void refuse_next_logon() { must_refuse_logon_ = true; }
  /// As a client that fails directly after it has answered the next TestRequest.
  void disconnect_after_next_answer() { must_disconnect_after_answer_ = true; }
  void set_clock_offset(Duration offset);
  void set_reading(bool is_reading) { is_reading_ = is_reading; }

  [[nodiscard]] bool is_logged_on() const { return state_ == State::kLoggedOn; }
  [[nodiscard]] const FixChecker& get_checker() const { return checker_; }
  [[nodiscard]] const TcpConnectionPointer& get_connection() const { return connection_; }

 private:
  enum class State : std::uint8_t { kDisconnected, kLoggingOn, kLoggedOn, kLoggingOut };

  struct Behavior {
    double reset_probability;
    int heartbeat_seconds;
    bool uses_next_expected_number;
    bool sends_before_logon_answer;
    bool answers_ahead_of_gap;
    bool awaits_logout_answer;
  };

  /// Sends a cancel, or a replace that changes nothing.
  void send_amendment();
  void send_mass_cancel();
  void run_step();
  void connect();
  void send_logon();
  void write_output();
  void read_input();
  void on_message(const fix::Message& message);
  void on_logon_answer(const fix::Message& logon);
  void on_gap(const fix::Message& message);
  void process_message(const fix::Message& message);
  void answer_test_request(const fix::Message& request);
  void request_resend(int first_number);
  void resend_messages(int first_number);
  void send_message(fix::Message message);
  void write_message(fix::Message message, int number);
  [[nodiscard]] bool can_send_requests() const;
  [[nodiscard]] std::string format_time(Duration offset = {}) const;

  GroundTruth& truth_;
  Environment& environment_;
  TcpListener& adapter_;
  std::string username_;
  std::vector<AccountId> account_ids_;
  Behavior behavior_;
  FixChecker checker_;
  State state_ = State::kDisconnected;
  Duration state_deadline_{};  // Of the reconnect delay, the Logon or the Logout.
  Duration heartbeat_time_{};
  Duration clock_offset_{};
  bool is_reading_ = true;
  bool is_resetting_ = false;  // Until a Logon answer confirms the reset.
  bool must_refuse_logon_ = false;
  bool must_disconnect_after_answer_ = false;
  bool has_invalid_time_behind_logon_ = false;
  TcpConnectionPointer connection_;
  fix::MessageFramer framer_;
  std::string output_;
  int next_inbound_number_ = 1;
  int last_requested_number_ = 0;            // Of the gap whose resend is outstanding.
  std::map<int, fix::Message> gap_queue_;    // An empty message has been processed.
  std::vector<fix::Message> sent_messages_;  // Indexed by MsgSeqNum - 1.
  std::map<Quantity, fix::Message> orders_;  // Those sent since the last step of the clock.
  int cancel_count_ = 0;                     // Includes replaces and mass cancels.
  Poller poller_;
};

}  // namespace kestrel::simulation
