#pragma once

#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "client/client_account.h"
#include "client/client_listener.h"
#include "client/client_tap.h"
#include "client/client_transport.h"
#include "client/failover_backoff.h"
#include "client/output_delay_monitor.h"
#include "client/status_tracker.h"
#include "client/submit_result.h"
#include "core/time.h"
#include "wire/order_label.h"

namespace kestrel {

/// What a reconnect repeats of the last accepted login, so that it takes no account from another
/// client in a new generation.
struct AcceptedLogin {
  std::optional<Sequence> sequence;    // Grant::login_sequence.
  std::vector<AccountId> account_ids;  // Of the accounts that its session took, used or not.
};

struct ClientSessionConfig {
  Username username{};
  Password password{};
  std::size_t account_count = 1;  // Of the login; at most 256.
  std::size_t gateway_count = 1;
  std::size_t first_gateway_index = 0;
  Duration silence_timeout = 300ms;  // The least; see FailoverBackoff.
  Duration login_timeout = 1s;       // From connect to Login Accepted; heartbeats extend it.
  Duration retry_interval = 50ms;    // Bounds the first delay after every gateway has failed.
  Duration heartbeat_interval = 1s;
  /// Enter and Replace are refused at this size of unwritten output, other requests at twice it.
  std::size_t max_output_bytes = 4 << 20;
  /// Identifies this object's logins, so no other object may use the same value. 0 selects a random
  /// one; set it only to make a test reproducible.
  std::uint64_t run = 0;
  /// Identifies the client in a grant's prior_epoch, if the client outlives this object. No other
  /// client may use the same value. 0 selects `run`.
  std::uint64_t client_token = 0;
  /// Enter and Replace are also refused while output waits for longer; see OutputDelayMonitor.
  Duration max_output_delay = 250ms;
  bool reports_trading_status = false;  // See ClientListener::on_trading_status.
  /// Raises account_count to the accounts of the first accepted login.
  bool uses_all_accounts = false;
  /// If not 0, this object replaces one with the same `run` that has ended, and whose logins had no
  /// higher number. Its first login then takes no account from another client.
  std::uint64_t last_login_number = 0;
  /// That object's get_accepted_login, without which this holds only within one generation.
  AcceptedLogin last_accepted_login{};
};

/// The client side of one login, with resume and failover, as a deterministic state machine. The
/// driver owns sockets and clocks; the first on_poll connects. Not thread-safe. See
/// docs/clients.md.
class ClientSession {
 public:
  /// The referenced objects outlive the session. `tap` may be null.
  ClientSession(const ClientSessionConfig& config, ClientTransport& transport,
                ClientListener& listener, ClientTap* tap = nullptr);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;

  // Requests are queued until flush or on_poll. A zero `order_id` selects the account's next id.

  [[nodiscard]] SubmitResult<OrderId> enter_order(const ouch::EnterOrder& request);
  [[nodiscard]] SubmitResult<OrderId> replace_order(const ouch::ReplaceOrder& request);
  /// The cancel of a known order is accepted while the account is not ready, and is resent across
  /// reconnects until it has taken effect.
  [[nodiscard]] SubmitResult<> cancel_order(const ouch::CancelOrder& request);
  /// As cancel_order. It can also change a sell among the sell sides, and keeps the priority.
  [[nodiscard]] SubmitResult<> modify_order(const ouch::ModifyOrder& request);
  /// As cancel_order, for each matching order. While the account is not ready, it sends single
  /// cancels, uses no id and returns OrderId{0}.
  [[nodiscard]] SubmitResult<OrderId> cancel_orders(const ouch::MassCancel& request);
  /// With a `symbol`, the answer also has the day's position in it.
  [[nodiscard]] SubmitResult<> query_balance(std::uint8_t account_index = 0,
                                             std::optional<Symbol> symbol = {});

  /// Sends `request` once, without tracking it: for a request that cannot open an order, such as a
  /// recorded replace whose original has closed.
  template <typename Request>
  [[nodiscard]] SubmitResult<> send_untracked(const Request& request) {
    if (state_ != State::kLoggedIn) {
      return tl::unexpected{SubmitError::kNotReady};
    }
    return check_submit(0).map([&] { writer_.append_request(request); });
  }

  /// Names the Enter, Replace or Cancel that follows, in the exchange's order record. It is sent
  /// once, and only while logged in: repeat it in ClientTap::on_session_start.
  void label_request(const soup::LabelPacket& label) {
    if (state_ == State::kLoggedIn && label.text.size() <= OrderLabel::kMaxSize) {
      writer_.append_debug(soup::encode_label(label));
    }
  }

  /// Optional: hides a cache miss of a later request for `order_id`, which need not exist yet.
  void prefetch_order(std::uint8_t account_index, OrderId order_id, LookupStep step) const {
    accounts_.at(account_index).prefetch_order(order_id, step);
  }

  /// Writes queued output to the transport.
  void flush();

  /// Ends a stop, and makes the next on_poll start a new session at `gateway_index`. It takes every
  /// account, also from another client, as the first login does. No other login does that.
  void move_to_gateway(std::size_t gateway_index);
  /// Makes the next on_poll fail over to `gateway_index`. See can_move_without_loss.
  void return_to_gateway(std::size_t gateway_index);
  /// Makes the next on_poll log out and stop. Wait first while has_pending_reductions. Returns
  /// are_reductions_complete, and clears the dropped ones.
  bool log_out();

  /// `bytes` may start or end inside a packet. Call flush or on_poll after a batch of input.
  void on_data(Bytes bytes, MonotonicTime now);
  /// The connection failed or the gateway closed it.
  void on_disconnect(MonotonicTime now, std::string_view cause = "connection closed");
  /// Connects, runs timers and flushes. Deliver available input first.
  void on_poll(MonotonicTime now);
  /// Returns when on_poll next has a timer to run. Every other call may change it.
  [[nodiscard]] MonotonicTime get_poll_deadline() const;

  [[nodiscard]] bool is_logged_in() const { return state_ == State::kLoggedIn; }
  [[nodiscard]] bool is_account_ready(std::uint8_t account_index) const {
    return accounts_.at(account_index).is_ready();
  }
  [[nodiscard]] bool are_all_accounts_ready() const;
  [[nodiscard]] std::size_t get_account_count() const { return accounts_.size(); }
  /// Returns whether a new session would cancel no order and leave no request in doubt.
  [[nodiscard]] bool can_move_without_loss() const;
  /// Returns whether an accepted Cancel, Modify or Mass Cancel has yet to take effect.
  [[nodiscard]] bool has_pending_reductions() const;
  /// Returns whether none is pending, and none was dropped because another client had the account.
  [[nodiscard]] bool are_reductions_complete() const;
  /// Of the newest session, from ClientTap::on_session_start. Absent if the account was refused.
  [[nodiscard]] const std::optional<soup::Grant>& get_grant(std::uint8_t account_index) const {
    return accounts_.at(account_index).get_grant();
  }
  [[nodiscard]] std::optional<ClientStopReason> get_stop_reason() const { return stop_reason_; }
  [[nodiscard]] std::uint64_t get_run() const { return config_.run; }
  [[nodiscard]] std::uint64_t get_login_number() const { return login_number_; }
  [[nodiscard]] const AcceptedLogin& get_accepted_login() const { return accepted_login_; }
  [[nodiscard]] std::size_t get_gateway_index() const { return gateway_index_; }
  [[nodiscard]] std::size_t get_output_size() const { return writer_.get_size(); }
  [[nodiscard]] OrderId get_next_order_id(std::uint8_t account_index) const {
    return accounts_.at(account_index).get_next_order_id();
  }
  /// Counts open orders and unanswered numbered requests.
  [[nodiscard]] std::size_t get_order_count(std::uint8_t account_index) const {
    return get_orders(account_index).get_order_count();
  }
  [[nodiscard]] const ClientOrderTable& get_orders(std::uint8_t account_index) const {
    return accounts_.at(account_index).get_orders();
  }

  /// Covers exactly the executions delivered so far, also inside on_executed. Absent until the
  /// account's first recovery.
  [[nodiscard]] std::optional<ouch::ExecutionCursor> get_execution_cursor(
      std::uint8_t account_index) const {
    return accounts_.at(account_index).get_execution_cursor();
  }
  /// Call before the first on_poll, or in the first ClientTap::on_session_start, to receive the
  /// executions after a stored `cursor`.
  void set_execution_cursor(std::uint8_t account_index, const ouch::ExecutionCursor& cursor) {
    accounts_.at(account_index).set_execution_cursor(cursor);
  }
  /// Call instead if the cursor was lost, to receive the executions of the current trading day.
  void request_day_executions(std::uint8_t account_index) {
    accounts_.at(account_index).request_day_executions();
  }
  /// Call before the first on_poll to receive the status of `symbol` even if it is trading.
  void request_trading_status(Symbol symbol) { statuses_.set_unknown(symbol); }

 private:
  enum class State : std::uint8_t { kDisconnected, kLoggingIn, kLoggedIn };

  void add_accounts(std::size_t account_count);
  [[nodiscard]] SubmitResult<> check_submit(std::uint8_t account_index) const;
  [[nodiscard]] SubmitResult<OrderId> submit_order(const auto& request);
  auto submit_request(const auto& request, auto... arguments);

  /// Prefetches for the first packets of `bytes`, and returns the bytes after them.
  [[nodiscard]] Bytes prefetch_reports(Bytes bytes) const;
  void on_packet(const soup::Packet& packet, MonotonicTime now);
  void on_debug(Bytes payload, MonotonicTime now);
  void on_login_accepted(Bytes payload, MonotonicTime now);
  /// Returns whether the new session has an account that the application uses.
  [[nodiscard]] bool apply_grants();
  void on_login_rejected(Bytes payload, MonotonicTime now);
  void on_sequenced_data(Bytes payload, MonotonicTime now);
  void on_report(const ouch::SystemEvent& report, MonotonicTime now);
  void on_report(const ouch::TradingStatus& report, MonotonicTime now);
  template <typename Report>
  void on_report(const Report& report, MonotonicTime now);

  [[nodiscard]] bool is_connection_stable(MonotonicTime now) const;
  /// Returns whether the current connection has or requests the session of position_.
  [[nodiscard]] bool can_resume_session() const {
    return resumable_gateway_index_ == gateway_index_;
  }

  /// Returns whether the session of position_ is older than a login that this client abandoned.
  [[nodiscard]] bool is_session_superseded() const {
    return can_resume_session() && session_login_number_ != login_number_;
  }

  void run_timers(MonotonicTime now);
  void on_timeout(MonotonicTime now);
  void run_requested_transition(MonotonicTime now);
  void open_connection(MonotonicTime now);
  void close_connection(std::string_view cause);
  void fail_over(std::string_view cause, MonotonicTime now);
  void restart_session(std::string_view cause, MonotonicTime now);
  void on_protocol_error(std::string_view cause, MonotonicTime now);
  void stop_session(ClientStopReason reason, std::string_view cause);
  bool restart_superseded_session(MonotonicTime now);
  void on_end_of_session(MonotonicTime now);
  void on_account_moved(const ouch::Rejected& report, MonotonicTime now);

  ClientSessionConfig config_;
  ClientTransport& transport_;
  CatchingListener listener_;
  StatusTracker statuses_;
  ClientTap* tap_;
  RequestWriter writer_;
  OutputDelayMonitor output_monitor_{config_.max_output_delay};
  FailoverBackoff backoff_{config_.silence_timeout, config_.retry_interval, config_.run};
  soup::PacketReader reader_;
  ClientOrderPool order_pool_;
  std::vector<ClientAccount> accounts_;

  State state_ = State::kDisconnected;
  bool is_login_written_ = false;
  bool is_logout_requested_ = false;
  bool is_deadline_extended_ = false;
  bool has_cancel_on_disconnect_ = false;
  bool is_login_disabled_ = false;  // By a debug packet of the current connection.
  std::optional<ClientStopReason> stop_reason_;
  std::optional<std::size_t> requested_gateway_index_;
  std::size_t gateway_index_;
  std::size_t failure_count_ = 0;            // Consecutive failed connections.
  std::size_t preferred_gateway_index_ = 0;  // Of the first of those.
  MonotonicTime deadline_{};  // Of the next connect, the login or the silence, by state.
  MonotonicTime login_time_{};
  MonotonicTime heartbeat_deadline_{};

  soup::LoginAccepted position_;  // The session's name and next sequence number.
  std::optional<std::size_t> resumable_gateway_index_;

  /// From the start or move_to_gateway, until a later login is accepted.
  bool is_takeover_pending_ = config_.last_login_number == 0;
  std::uint64_t login_number_ =
      config_.last_login_number;            // Of the newest login that was not a resume.
  std::uint64_t session_login_number_ = 0;  // Of the login that started the session of position_.
  std::vector<std::optional<soup::Grant>> login_grants_;  // By account index, for Login Accepted.
  AcceptedLogin pending_login_;                           // Likewise.
  AcceptedLogin accepted_login_ = config_.last_accepted_login;
  /// The accounts, used or not, that another client has taken since the last takeover. A reconnect
  /// excludes them, because the sequencer of a new generation does not know that client's login.
  std::set<std::size_t> moved_indexes_;
};

}  // namespace kestrel
