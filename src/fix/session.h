#pragma once

#include "fix/adapter_context.h"
#include "fix/request_handler.h"
#include "fix/session_engine.h"

namespace kestrel::fix {

/// Joins one FIX session to one OUCH session with the same credentials. Before `start_engine`, it
/// stores nothing. It writes nothing to a socket outside `flush_gateway_output`.
class Session final : SessionListener, OrderTracker::Output, ClientTransport, ClientTap {
 public:
  /// Of the OUCH session.
  enum class State : std::uint8_t { kAuthenticating, kAuthenticated, kClosed };

  Session(AdapterContext& context, const LogonCredentials& credentials);

  /// Answers `logon`. Call once, if `is_authenticated` and no other Session of this login has an
  /// engine. Appends FIX output to `output`.
  void start_engine(const Logon& logon, std::string& output) {
    engine_.emplace(context_, logon.credentials, static_cast<SessionListener&>(*this), output);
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
  /// From now on, requests can only reduce orders.
  void on_connection_end() { request_handler_.on_connection_end(); }
  /// See DayConfirmer::on_early_input_end.
  void on_early_input_end(int first_number) { day_confirmer_.on_early_input_end(first_number); }
  /// Must precede each commit.
  void save_state();
  /// Must directly follow a commit.
  void flush_gateway_output();
  /// Must follow flush_gateway_output. See GatewaySocket::watch_events.
  void watch_gateway(ConnectionKey key) {
    socket_->watch_events(key, client_.get_output_size() > 0);
  }

  [[nodiscard]] const std::string& get_username() const { return store_.get_username(); }
  [[nodiscard]] bool is_authenticated() const { return state_ == State::kAuthenticated; }
  [[nodiscard]] bool is_ready() const { return tracker_.is_ready(); }
  [[nodiscard]] const OrderTracker& get_tracker() const { return tracker_; }
  [[nodiscard]] bool needs_test_request() const { return day_confirmer_.needs_test_request(); }
  [[nodiscard]] bool has_pending_work() const {
    return tracker_.has_pending_work() || store_.may_have_expired_rows();
  }
  /// Returns whether a cancel or reduction may have yet to take effect at its engine.
  [[nodiscard]] bool has_pending_cancels();
  [[nodiscard]] auto get_stop_reason() const { return client_.get_stop_reason(); }
  /// Returns when poll_gateway next has work that does not wait for the gateway's socket.
  [[nodiscard]] MonotonicTime get_poll_deadline() const;

 private:
  void on_fix_request(const Message& request, WallTime arrival_time) override;
  void on_fix_logon(const Logon& logon) override { day_confirmer_.on_logon(logon.is_reset); }
  void on_test_request_sent() override { day_confirmer_.on_test_request_sent(); }
  void on_test_request_answered(int answer_number) override {
    day_confirmer_.on_test_request_answered(answer_number);
  }
  void on_heartbeat(const Message& heartbeat) override { day_confirmer_.on_message(heartbeat); }

  /// Gives the next Cancel of `order_id` the ClOrdID of the pending request of `order`, if any.
  void label_cancel(const Order& order, OrderId order_id);
  /// Returns the library's order for `terms` of `order`, or nullptr.
  [[nodiscard]] const ClientOrder* find_live_order(const Order& order,
                                                   const OrderTerms& terms) const;
  void on_live_execution(const ouch::Executed& report);
  /// Includes the executions that are received but not yet applied.
  [[nodiscard]] Quantity get_executed_quantity(const ClientOrder& order) const;
  void send_report(const Message& report) override;
  void send_cancel(const Order& order, Quantity open_quantity) override;
  void send_rename(const Order& order) override;

  void connect(std::size_t gateway_index) override { socket_->connect(gateway_index); }
  std::size_t write(Bytes bytes) override { return is_flushing_ ? socket_->write(bytes) : 0; }
  void close() override { socket_->close(); }

  void on_session_start(std::size_t gateway_index, const soup::LoginAccepted& login,
                        bool is_resumed) override;
  void on_session_end() override {}
  void on_request(Bytes /*message*/) override {}
  void on_report(Bytes message) override;

  AdapterContext& context_;
  LoginStore store_;
  OrderTracker tracker_;
  DayConfirmer day_confirmer_{store_, tracker_, context_.now};
  std::unique_ptr<GatewaySocket> socket_;
  ClientSession client_;
  RequestHandler request_handler_;
  std::optional<SessionEngine> engine_;
  // Restated or executed in the current read from the gateway. The tracker may apply that much
  // later.
  std::vector<OrderId> changed_order_ids_;
  // By the reports of an unfinished recovery, which neither the library nor the store has applied.
  std::map<OrderId, Quantity> recovery_executed_quantities_;
  bool is_epoch_query_due_ = false;  // An order was accepted, perhaps under a renewed epoch.
  bool is_market_closed_ = false;    // Unlike the tracker's, as of the last report received.
  ClockReading gateway_read_time_;   // Later than `context_.now`, by as much as a pause.
  MonotonicTime epoch_query_time_;   // The earliest for the next query.
  State state_ = State::kAuthenticating;
  bool is_flushing_ = false;
  bool is_day_requested_ = false;
};

}  // namespace kestrel::fix
