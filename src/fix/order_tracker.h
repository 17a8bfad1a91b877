#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <variant>

#include "client/client_listener.h"
#include "fix/adapter_context.h"
#include "fix/login_store.h"
#include "fix/reports.h"
#include "wire/numbered_login.h"

namespace kestrel::fix {

/// Applies an account's OUCH reports to its stored orders, and sends a FIX report for each change.
/// Reports are queued and applied in slices, so that a large account delays no other. The stored
/// execution cursor covers exactly those applied, so the queue may be discarded at any time.
class OrderTracker final : public ClientListener {
 public:
  class Output {
   public:
    virtual ~Output() = default;

    virtual void send_report(const Message& report) = 0;
    /// May be lost: the tracker repeats it in the next gateway session. The stored `order` may be
    /// behind the book, where its UserRefNum may by now be that of another order.
    virtual void send_cancel(const Order& order, Quantity open_quantity) = 0;
    /// Logs the ClOrdID of a pending replace that leaves the order as it is. The answer is
    /// Modified. The contract of send_cancel applies.
    virtual void send_rename(const Order& order) = 0;
  };

  /// `now` refers to the caller's current time.
  OrderTracker(LoginStore& store, const WallTime& now, Output& output)
      : store_{store}, now_{now}, output_{output} {}

  /// Applies a bounded part of the queued reports, or of the stored mass cancel.
  void process_slice(std::size_t slice_size = kMaxSliceSize);
  [[nodiscard]] bool has_pending_work() const {
    return !events_.empty() || !delayed_statuses_.empty() || has_mass_cancel();
  }
  [[nodiscard]] std::size_t get_event_count() const { return events_.size(); }
  /// No request may be processed until the stored mass cancel has marked its orders.
  [[nodiscard]] bool has_mass_cancel() const { return !store_.get_mass_cancel().report.empty(); }
  /// Returns whether the gateway has said all that is needed to become current.
  [[nodiscard]] bool is_ready() const { return is_ready_ && !is_awaiting_day_; }
  /// Returns whether the store has the current day, and lags the book only by live reports.
  [[nodiscard]] bool is_current() const { return is_ready() && barrier_count_ == 0; }
  /// Until this is true, the store may be lost or old without showing it.
  [[nodiscard]] bool has_reconciled() const { return has_reconciled_; }
  /// While this is true, the caller must have a balance query outstanding.
  [[nodiscard]] bool is_awaiting_day() const { return is_awaiting_day_; }
  /// As of the reports that have been applied.
  [[nodiscard]] bool is_market_closed() const { return is_market_closed_; }
  [[nodiscard]] bool has_cancel_on_disconnect() const { return has_cancel_on_disconnect_; }

  /// Returns a time no earlier than the stored day's start, or WallTime{} on day 1. If the gateway
  /// has given the day's age, no offset or step of a clock affects its distance from `now`.
  [[nodiscard]] WallTime get_day_start_time(ClockReading now) const {
    return day_start_.monotonic_time ? now.wall - (now.monotonic - *day_start_.monotonic_time)
                                     : store_.get_day_start_time();
  }
  /// The previous day had ended this long before get_day_start_time, or earlier.
  [[nodiscard]] Duration get_close_duration() const { return day_start_.close_duration; }
  /// Returns WallTime{} unless the gateway has given it. Unlike the above, it is no later bound.
  [[nodiscard]] WallTime get_observed_day_start_time() const {
    return day_start_.monotonic_time ? day_start_.time : WallTime{};
  }

  /// Returns the day on which the first OUCH session started, unless an open or a failover preceded
  /// its end marker. Requires has_reconciled.
  [[nodiscard]] std::optional<TradingDay> get_login_day() const { return login_day_; }

  /// Sends the answer to a request that the adapter decides itself.
  void send_answer(Message message);
  /// Saves `order`, which has a new pending request, and sends the OUCH Cancel that this may need.
  void update_order(Order& order);

  /// Only a gateway knows whether a Symbol exists, so the report of a mass cancel that has matched
  /// no order waits for a repeat, which cancels nothing. Returns its filter if one is due. The
  /// caller must send it before any order, and pass its UserRefNum to on_symbol_check_sent.
  [[nodiscard]] std::optional<Message> find_symbol_check();
  void on_symbol_check_sent(OrderId order_id) { symbol_check_id_ = order_id; }

  /// No process_slice follows. The tracker only stores which cancels the engines confirm.
  void stop_reports();

  /// A new OUCH session has started. Reports are buffered until on_account_ready.
  void start_recovery(const soup::Grant& grant);
  void on_restated_order(const ouch::Accepted& report);
  /// Returns whether the unfinished recovery has restated `order` as `order_id`.
  [[nodiscard]] bool is_restated(const Order& order, OrderId order_id) const;
  /// Takes an end marker, before on_account_ready, or the answer to a balance query. `now` must
  /// not precede its receipt.
  void on_query_answer(const ouch::AccountQueryResponse& answer, ClockReading now);
  /// Repeats the pending cancels of `order_ids`, or completes their cancel on disconnect, without
  /// waiting for the end of a recovery.
  void repeat_cancels(std::span<const OrderId> order_ids);

  void on_accepted(const ouch::Accepted& report) override { receive_report(report); }
  void on_replaced(const ouch::Replaced& report) override { receive_report(report); }
  void on_canceled(const ouch::Canceled& report) override;
  void on_modified(const ouch::Modified& report) override { receive_report(report); }
  void on_rejected(const ouch::Rejected& report) override { receive_report(report); }
  void on_mass_cancel_received(const ouch::MassCancelResponse& report) override {
    receive_report(report);
  }
  void on_executed(const ouch::Executed& report) override;
  void on_trade_broken(const ouch::BrokenTrade& report) override;
  void on_system_event(const ouch::SystemEvent& report) override;
  void on_trading_status(const ouch::TradingStatus& report) override {
    events_.emplace_back(report);
  }
  void on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) override;
  void on_connection_closed(std::size_t /*gateway_index*/, std::string_view /*cause*/) override {
    is_ready_ = false;
  }

 private:
  enum class Attribution : std::uint8_t { kStoredOrder, kOtherOrder, kAmbiguous };
  /// Whether a pending request has closed an order that has left the book.
  enum class CancelState : std::uint8_t { kIneffective, kConfirmed, kUnknown };

  struct DayStart {
    WallTime time;                                // Of the answer, if that has no DayStartTime.
    std::optional<MonotonicTime> monotonic_time;  // Absent in that case.
    Duration close_duration{};
  };

  /// An order that is open at a new session's fence.
  struct RestatedOrder {
    ouch::EnterOrder entry;
    Quantity open_quantity = 0;
    Quantity executed_quantity = 0;
    std::uint64_t reference = 0;
  };

  /// Tests whether exactly the stored orders that are gone without a known cause have expired.
  struct ExpiryCheck {
    std::uint32_t remainder = 0;  // Of the end marker's checksum, which no order explains yet.
    std::uint64_t last_order_key = 0;
    std::vector<std::uint64_t> order_keys;  // Ascending. Empty at the end, unless they have.
    bool is_done = false;
  };

  /// What a new session restates, to be compared with the stored orders.
  struct Reconciliation {
    ouch::AccountQueryResponse end_marker;
    DayStart day_start;
    ExpiryCheck expiry_check;
    std::deque<ExecutionReport> missed_executions;  // Those not yet applied.
    std::map<OrderId, RestatedOrder> open_orders;   // Those not yet matched.
    /// The quantity and notional of today's missed executions that no stored order explains.
    std::map<OrderId, std::pair<Quantity, Money>> unknown_executions;
    bool is_first = false;    // Of this tracker's first OUCH session.
    int day_start_count = 0;  // Of System Events, including the one that starts each session.
    bool is_market_closed = false;
    bool is_history_unavailable = false;
    bool is_started = false;
    bool is_cursor_contiguous = false;  // Each missed execution adds 1 to the stored cursor.
    OrderId first_unused_order_id{};    // By this login, on any day.
    OrderId
        highest_own_order_id{};  // Of the open orders. No other client can use a lower one today.
    std::uint64_t last_order_key = 0;
  };

  /// The answer to the balance query that follows a start of day.
  struct DayNumber {
    std::uint32_t trading_day = 0;
    DayStart start;
  };

  using Event =
      std::variant<ouch::Accepted, ouch::Replaced, ouch::Canceled, ouch::Modified, ouch::Executed,
                   ouch::BrokenTrade, ouch::Rejected, ouch::SystemEvent, ouch::TradingStatus,
                   ouch::MassCancelResponse, DayNumber, std::unique_ptr<Reconciliation>>;

  struct Recovery {
    Reconciliation reconciliation;
    std::vector<Event> live_reports;
  };

  void receive_report(Event report);
  // Each returns false if the event needs another slice.
  template <typename Report>
  bool process_event(const Report& report);
  bool process_event(const ouch::Executed& report);
  bool process_event(const ouch::BrokenTrade& report);
  bool process_event(const ouch::SystemEvent& report);
  bool process_event(const ouch::TradingStatus& report);
  bool process_event(const ouch::Rejected& report);
  bool process_event(const ouch::MassCancelResponse& report);
  bool process_event(const DayNumber& day);
  bool process_event(const std::unique_ptr<Reconciliation>& event);
  void send_status(const ouch::TradingStatus& status);
  void count_execution(MatchNumber match_number);
  void process_execution(std::optional<Order> order, const ouch::Executed& report);
  void apply_report(Order& order, const ouch::Accepted& report);
  void apply_report(Order& order, const ouch::Replaced& report);
  void apply_report(Order& order, const ouch::Canceled& report);
  void apply_report(Order& order, const ouch::Modified& report);
  void apply_report(Order& order, const ouch::Executed& report);
  void apply_report(Order& order, const ouch::Rejected& report);

  /// `order_id` has been in the book. Sends the New and Replaced reports that this implies.
  void confirm_order(Order& order, OrderId order_id);
  void confirm_replace(Order& order, Quantity open_quantity, std::optional<WallTime> time);
  /// `is_requested` means that a Cancel of this adapter has caused the change.
  void reduce_order(Order& order, Quantity open_quantity, const std::string& text,
                    bool is_requested);
  /// The report answers the request with the ClOrdID `request_id`. Canceled answers a pending
  /// cancel.
  void close_order(Order& order, OrderStatus status, const std::string& text,
                   std::string request_id = {});
  void reject_order(Order& order, const OrderRejection& rejection);
  void reject_pending_request(Order& order, const CancelRejection& rejection);
  /// Answers the pending request of `order` if its outcome is known, or else repeats its Cancel.
  /// Only an engine's answer confirms a replace, so that the order record has its ClOrdID.
  void advance_pending_request(Order& order);
  void send_report(Message report, std::optional<WallTime> time);
  [[nodiscard]] bool has_day_ended(const Order& order) const;

  // These and the Reconciliation's process_event are in order_tracker_recovery.cpp.
  void start_reconciliation(Reconciliation& reconciliation);
  [[nodiscard]] OrderId find_highest_own_order_id(const Reconciliation& reconciliation);
  void process_missed_execution(const ouch::Executed& report, Reconciliation& reconciliation);
  /// Returns false if an order of today with the UserRefNum of `order` must be another one.
  [[nodiscard]] bool may_be_of_current_day(const Order& order) const;
  [[nodiscard]] bool is_restated_order(const Order& order, const OrderTerms& terms,
                                       const RestatedOrder& restated) const;
  [[nodiscard]] Attribution attribute_execution(const Order& order, const ouch::Executed& report,
                                                const Reconciliation& reconciliation) const;
  [[nodiscard]] bool may_follow_other_login(const ouch::Executed& report,
                                            const Reconciliation& reconciliation) const;
  void check_expiry_slice(Reconciliation& reconciliation);
  /// Returns true once every order is compared or imported.
  bool reconcile_slice(Reconciliation& reconciliation);
  void reconcile_order(Order& order, Reconciliation& reconciliation);
  void reconcile_open_order(Order& order, const RestatedOrder& restated);
  void reconcile_closed_order(Order& order, const Reconciliation& reconciliation);
  /// Reports Done for Day, which says only that the order is not working.
  void end_unobserved_order(Order& order, const std::string& text,
                            const Reconciliation& reconciliation);
  /// For an order that is not restated. Returns false if it has no pending request.
  [[nodiscard]] bool may_have_applied_request(const Order& order,
                                              const Reconciliation& reconciliation) const;
  /// For an unanswered `order_id` of such an order. Returns false if that is unknown.
  [[nodiscard]] bool has_reached_no_engine(const Order& order, OrderId order_id,
                                           const Reconciliation& reconciliation) const;
  [[nodiscard]] CancelState find_cancel_state(const Order& order);
  void import_order(const RestatedOrder& restated, Reconciliation& reconciliation);

  void apply_mass_cancel_slice(MassCancel& mass_cancel);
  /// Sends the report of the oldest unanswered mass cancel.
  void answer_mass_cancel(bool is_symbol_unknown);
  void save_confirmed_cancel(const ouch::Canceled& report);

  LoginStore& store_;
  const WallTime& now_;
  Output& output_;
  std::deque<Event> events_;
  std::size_t slice_size_ = kMaxSliceSize;  // Of the slice in progress.
  std::optional<WallTime> event_time_;  // Of the event being applied; absent if it was not seen.
  std::optional<Recovery> recovery_;
  std::optional<TradingDay> login_day_;
  bool is_market_closed_ = false;
  DayStart day_start_;             // Of the stored day.
  std::size_t barrier_count_ = 0;  // Of the DayNumber and Reconciliation entries in events_.
  /// A market-wide change has one for each instrument and session, so order reports overtake those
  /// that exceed a slice's `status_budget_`.
  std::deque<ouch::TradingStatus> delayed_statuses_;
  std::size_t status_budget_ = 0;
  OrderId symbol_check_id_{};  // 0 unless one is unanswered.
  /// Of the orders whose pending cancel or reduction cannot have reached an engine.
  std::set<OrderId> unsent_cancel_ids_;
  std::set<std::uint64_t> renamed_keys_;  // Of the orders whose rename is sent and unanswered.
  bool has_session_ = false;
  bool are_reports_stopped_ = false;
  bool is_ready_ = false;
  bool has_reconciled_ = false;
  bool is_awaiting_day_ = false;
  bool has_cancel_on_disconnect_ = false;
  bool must_cancel_stored_orders_ = false;  // Until the first reconciliation.
};

}  // namespace kestrel::fix
