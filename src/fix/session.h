#pragma once

#include "fix/adapter_context.h"
#include "fix/request_handler.h"
#include "fix/session_engine.h"

namespace kestrel::fix {

/// Joins one FIX session to one OUCH session with the same credentials. Before `start_engine`, it
/// stores only the login's owner. It writes nothing to a socket outside `flush_gateway_output`.
class Session final : SessionListener, ClientTransport, ClientTap {
 public:
  /// Of the OUCH session.
  enum class State : std::uint8_t { kAuthenticating, kAuthenticated, kClosed };

  Session(AdapterContext& context, const LogonCredentials& credentials)
      : Session{context, credentials, context.runtime.draw_run(), 0, {}} {}
  /// Only pursues the stored cancels of a process that has crashed. It gets no engine.
  Session(AdapterContext& context, const std::string& username, const SavedLogin& login);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override { delete_saved_login(); }

  /// Answers `logon`. Call once, if `is_authenticated` and no other Session of this login has an
  /// engine. Appends FIX output to `output`.
  void start_engine(const Logon& logon, std::string& output) {
    engine_.emplace(context_.adapter, logon.credentials, static_cast<SessionListener&>(*this),
                    output);
    engine_->accept_logon(logon);
  }
  /// Saves the state for the last time. Only the OUCH session continues.
  void stop_engine();
  [[nodiscard]] SessionEngine* get_engine() { return engine_ ? &*engine_ : nullptr; }

  /// Reads from the gateway and runs the OUCH session's timers.
  void poll_gateway();
  /// Ends the OUCH session. No poll_gateway may follow.
  void close_gateway() {
    state_ = State::kClosed;
    socket_->close();
  }
  /// Runs one slice of the work on stored orders. Requires an engine.
  void process_slice();
  /// Lets the accounts that have recovered trade without the others.
  void on_recovery_timeout();
  /// From now on, requests can only reduce orders.
  void on_connection_end();
  /// See DayConfirmer::on_early_input_end.
  void on_early_input_end(int first_number) { day_confirmer_->on_early_input_end(first_number); }
  /// Must precede each commit.
  void save_state();
  /// Must directly follow a commit.
  void flush_gateway_output();
  /// Must follow flush_gateway_output. See GatewaySocket::watch_events.
  void watch_gateway(ConnectionKey key) {
    socket_->watch_events(key, client_.get_output_size() > 0);
  }

  [[nodiscard]] const std::string& get_username() const { return context_.username; }
  [[nodiscard]] bool is_authenticated() const { return state_ == State::kAuthenticated; }
  [[nodiscard]] bool is_ready() const { return accounts_.is_ready(); }
  [[nodiscard]] const AccountSet& get_accounts() const { return accounts_; }
  [[nodiscard]] bool needs_test_request() const { return day_confirmer_->needs_test_request(); }
  /// Returns whether `input` is next in sequence and would be stale, but the answer to a
  /// TestRequest may show that it is of today. Requires an engine.
  [[nodiscard]] bool needs_clock_sample(const InboundMessage& input) const;
  [[nodiscard]] bool has_pending_work() const { return accounts_.has_pending_work(); }
  /// Returns whether a cancel or reduction may have yet to take effect at its engine.
  [[nodiscard]] bool has_pending_cancels();
  /// Returns why the FIX session must end, or nullptr.
  [[nodiscard]] const char* find_end_reason() const;
  /// Returns whether the OUCH session can no longer send a cancel.
  [[nodiscard]] bool is_stopped() const {
    return client_.get_stop_reason() || accounts_.get_state() == AccountSet::State::kInvalid;
  }
  /// Returns when poll_gateway next has work that does not wait for the gateway's socket.
  [[nodiscard]] MonotonicTime get_poll_deadline() const;

 private:
  Session(AdapterContext& context, const LogonCredentials& credentials, std::uint64_t run,
          std::uint64_t last_login_number, const AcceptedLogin& last_accepted_login);

  void on_fix_request(const Message& request, WallTime arrival_time) override;
  void on_fix_logon(const Logon& logon) override { day_confirmer_->on_logon(logon); }
  void on_test_request_sent() override { day_confirmer_->on_test_request_sent(); }
  void on_test_request_answered(int answer_number) override {
    day_confirmer_->on_test_request_answered(answer_number);
  }
  void on_test_answer_seen(const Message& heartbeat) override {
    day_confirmer_->on_test_answer_seen(heartbeat);
  }
  void on_heartbeat(const Message& heartbeat) override { day_confirmer_->on_message(heartbeat); }

  void connect(std::size_t gateway_index) override { socket_->connect(gateway_index); }
  std::size_t write(Bytes bytes) override { return is_flushing_ ? socket_->write(bytes) : 0; }
  void close() override { socket_->close(); }

  void on_session_start(std::size_t gateway_index, const soup::LoginAccepted& login,
                        bool is_resumed) override;
  void on_session_end() override {}
  void on_request(Bytes /*message*/) override {}
  void on_report(Bytes message) override { accounts_.observe_report(message); }

  void claim_stored_rows();
  /// Keeps the login in the keyring while cancels depend on this process alone.
  void update_saved_login();
  void delete_saved_login();

  LogonCredentials credentials_;
  std::optional<SessionEngine> engine_;
  SessionContext context_;
  AccountSet accounts_{context_};
  std::unique_ptr<GatewaySocket> socket_;
  ClientSession client_;
  // These exist once the session is authenticated. The first account's store has the confirmations.
  std::optional<DayConfirmer> day_confirmer_;
  std::optional<RequestHandler> request_handler_;
  State state_ = State::kAuthenticating;
  bool is_flushing_ = false;
  bool has_connection_ended_ = false;
  std::optional<MonotonicTime> save_time_;  // Of the login in the keyring.
};

}  // namespace kestrel::fix
