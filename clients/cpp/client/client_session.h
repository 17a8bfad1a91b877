#pragma once

#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "client/client_account.h"
#include "client/client_listener.h"
#include "client/client_tap.h"
#include "client/client_transport.h"
#include "client/submit_result.h"
#include "core/time.h"

namespace kestrel {

struct ClientSessionConfig {
  Username username{};
  Password password{};
  std::size_t account_count = 1;  // Of the login; at most 256.
  std::size_t gateway_count = 1;
  std::size_t first_gateway_index = 0;
  Duration silence_timeout = 300ms;  // Gateways send a heartbeat every 100 ms.
  Duration login_timeout = 1s;       // From connect to Login Accepted.
  Duration retry_interval = 50ms;    // The delay after every gateway has failed in turn.
  Duration heartbeat_interval = 1s;
  /// How long a login that this session abandoned may still take its accounts away.
  Duration abandoned_login_timeout = 30s;
  std::size_t max_output_bytes = 4 << 20;
  /// If not 0, each end marker has a PriorEpoch. No other client may use the same value.
  std::uint64_t client_token = 0;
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
  [[nodiscard]] SubmitResult<> query_balance(std::uint8_t account_index = 0);

  /// Sends `request` once, without tracking it: for a request that cannot open an order, such as a
  /// recorded replace whose original has closed.
  template <typename Request>
  [[nodiscard]] SubmitResult<> send_untracked(const Request& request) {
    if (state_ != State::kLoggedIn) {
      return tl::unexpected{SubmitError::kNotReady};
    }
    return check_submit(0).map([&] { writer_.append_request(request); });
  }

  /// Optional: hides a cache miss of a later request for `order_id`, which need not exist yet.
  void prefetch_order(std::uint8_t account_index, OrderId order_id, LookupStep step) const {
    accounts_.at(account_index).prefetch_order(order_id, step);
  }

  /// Writes queued output to the transport.
  void flush();

  /// Makes the next on_poll start a new session at `gateway_index`, also after a stop. It takes
  /// the moved accounts back.
  void move_to_gateway(std::size_t gateway_index);
  /// From now on, a new session starts only if no other has had the account since `epoch`, that of
  /// a query's answer. With Epoch{}, none starts. Requires an `account_count` of 1.
  void restrict_logins(Epoch epoch);
  /// Makes the next on_poll log out and stop. Wait first while has_pending_reductions.
  void log_out();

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
  /// Returns whether a move would cancel no order, leave no request in doubt, and take no account
  /// from another login.
  [[nodiscard]] bool can_move_without_loss() const;
  /// Returns whether an accepted Cancel, Modify or Mass Cancel has yet to take effect.
  [[nodiscard]] bool has_pending_reductions() const;
  [[nodiscard]] std::optional<ClientStopReason> get_stop_reason() const { return stop_reason_; }
  /// Returns whether a login at the current gateway is a resume, which takes no epoch.
  [[nodiscard]] bool can_resume_session() const {
    return resumable_gateway_index_ == gateway_index_;
  }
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
  /// Call before the first on_poll to receive the executions after a stored `cursor`.
  void set_execution_cursor(std::uint8_t account_index, const ouch::ExecutionCursor& cursor) {
    accounts_.at(account_index).set_execution_cursor(cursor);
  }
  /// Call instead if the cursor was lost, to receive the executions of the current trading day.
  void request_day_executions(std::uint8_t account_index) {
    accounts_.at(account_index).request_day_executions();
  }

 private:
  enum class State : std::uint8_t { kDisconnected, kLoggingIn, kLoggedIn };

  [[nodiscard]] SubmitResult<> check_submit(std::uint8_t account_index) const;
  auto submit_request(const auto& request, auto... arguments);

  /// Prefetches for the first packets of `bytes`, and returns the bytes after them.
  [[nodiscard]] Bytes prefetch_reports(Bytes bytes) const;
  void on_packet(const soup::Packet& packet, MonotonicTime now);
  void on_login_accepted(Bytes payload, MonotonicTime now);
  void on_login_rejected(Bytes payload, MonotonicTime now);
  void on_sequenced_data(Bytes payload, MonotonicTime now);
  void on_report(const ouch::SystemEvent& report, MonotonicTime now);
  template <typename Report>
  void on_report(const Report& report, MonotonicTime now);

  [[nodiscard]] bool is_connection_stable(MonotonicTime now) const;

  void run_timers(MonotonicTime now);
  void on_timeout(MonotonicTime now);
  void run_requested_transition(MonotonicTime now);
  void open_connection(MonotonicTime now);
  void close_connection(std::string_view cause);
  void fail_over(std::string_view cause, MonotonicTime now);
  void restart_session(std::string_view cause, MonotonicTime now);
  void on_protocol_error(std::string_view cause, MonotonicTime now);
  void stop_session(ClientStopReason reason, std::string_view cause);
  void record_abandoned_login(MonotonicTime now);
  bool reclaim_accounts(MonotonicTime now);
  void on_account_moved(const ouch::Rejected& report, MonotonicTime now);

  ClientSessionConfig config_;
  ClientTransport& transport_;
  CatchingListener listener_;
  ClientTap* tap_;
  RequestWriter writer_;
  soup::PacketReader reader_;
  ClientOrderPool order_pool_;
  std::vector<ClientAccount> accounts_;

  State state_ = State::kDisconnected;
  bool is_login_written_ = false;
  bool is_logout_requested_ = false;
  bool is_deadline_extended_ = false;
  bool has_cancel_on_disconnect_ = false;
  /// Of the accounts that another login has taken, also beyond account_count. A failover excludes
  /// them.
  std::set<std::uint8_t> moved_indexes_;
  std::optional<Epoch> expected_epoch_;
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

  std::size_t abandoned_login_count_ = 0;
  MonotonicTime abandoned_login_deadline_{};
  MonotonicTime login_hold_deadline_{};  // Until then, the gateway is known to hold the login.
};

}  // namespace kestrel
