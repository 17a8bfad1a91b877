#pragma once

#include <map>
#include <set>
#include <vector>

#include "checker/balance_check.h"
#include "checker/break_check.h"
#include "checker/checker_config.h"
#include "checker/engine_log_check.h"
#include "checker/exposure_check.h"
#include "checker/limit_check.h"
#include "checker/refusal_check.h"
#include "checker/restatement_check.h"
#include "wire/ouch_messages.h"

namespace kestrel::history {

/// An account's state at the fences of a new session.
struct Restatement {
  std::uint32_t session_index = 0;
  Sequence start_sequence{};  // Was committed before the session started.
  std::map<OrderId, ouch::Accepted> open_orders;
  std::vector<ouch::Executed> executions;
  std::vector<ouch::BrokenTrade> breaks;
  bool omits_breaks = false;        // The query lacked the option BrokenTrades.
  bool has_all_executions = false;  // All that the session's client had missed.
  OrderId next_order_id{};
  std::uint32_t day_number = 0;  // Of `next_order_id`; 0 if unknown.
  std::optional<Epoch> epoch;
  std::optional<Epoch> account_epoch;  // `epoch`, or else that of the account's kill.
  bool has_live_cancels = false;       // They preceded the end marker.
  bool has_early_orders = false;       // The session sent an Enter before its end marker.
};

/// Rebuilds one account's orders from its sessions' messages, and drives the checks.
///
/// The *view* follows the session with the latest restatement. Reports that an earlier session
/// receives afterwards are still evidence of acks and executions, but do not change the view.
/// Quantities and prices in reports must be in range.
class alignas(64) AccountChecker {
 public:
  AccountChecker(ShardState& shard, const AccountConfig& config);

  // account_checker_logs.cpp
  void on_stream_event(const StreamEvent& event);
  void on_limit_event(const StreamEvent& event) { limit_check_.on_control_event(state_, event); }
  void on_break_ordered(bool is_buy, Money value) { state_.replay.order_break(is_buy, value); }
  void on_engine_record(const EngineRecord& record) {
    const Order* const order = engine_log_check_.on_record(state_, record);
    if (order != nullptr && LimitCheck::is_enabled(state_)) [[unlikely]] {
      limit_check_.on_record(state_, *order, record, engine_log_check_.get_epoch(record.engine_id));
    }
    restatement_check_.on_engine_record(state_, record.order_id);
  }
  [[nodiscard]] bool is_awaiting_logs() const;
  /// Call before finish_checks, for each execution that only one source has reported.
  void on_unpaired_execution(const Execution& execution);
  void finish_checks();

  // account_checker_requests.cpp
  void on_request(std::uint32_t session_index, const ouch::EnterOrder& request);
  void on_request(std::uint32_t session_index, const ouch::ReplaceOrder& request);
  void on_request(std::uint32_t session_index, const ouch::CancelOrder& request);
  /// Records a replace whose id is below one that the session has already sent. The gateway may
  /// still evaluate it, because the later request may have been lost with its connection.
  void on_resent_replace(std::uint32_t session_index, const ouch::ReplaceOrder& request);
  void on_mass_cancel(const ouch::MassCancel& request = {});

  // account_checker_reports.cpp
  void on_report(std::uint32_t session_index, const ouch::Accepted& report);
  void on_report(std::uint32_t session_index, const ouch::Replaced& report);
  void on_report(std::uint32_t session_index, const ouch::Canceled& report);
  void on_report(std::uint32_t session_index, const ouch::Modified& report);
  void on_report(std::uint32_t session_index, const ouch::Executed& report);
  void on_report(std::uint32_t /*session_index*/, const ouch::BrokenTrade& report) {
    break_check_.on_report(state_, report, is_continuous_);
  }
  void on_report(std::uint32_t session_index, const ouch::Rejected& report);
  void on_report(std::uint32_t session_index, const BalanceAnswer& answer);

  // account_checker_restatement.cpp
  void on_session_start(std::uint32_t client_id);
  /// Marks a request that precedes its session's restatement. That session may yet get a later
  /// epoch than any other, so no restatement closes the request until it is unmarked.
  void mark_early_order(OrderId order_id) { early_order_ids_.insert(order_id); }
  void unmark_early_order(OrderId order_id);
  void on_restatement(const Restatement& restatement);
  /// Call it after the live reports that preceded the end marker, which may be of an earlier day.
  void restart_order_ids(const Restatement& restatement);

  void on_withdrawal_request(Money amount) { refusal_check_.on_withdrawal_request(amount); }
  void allow_automatic_cancels() { restatement_check_.allow_automatic_cancels(); }

  // Each prefetches the members that its input normally uses.
  void prefetch_for_request() const {
    prefetch_line(&view_session_index_);
    state_.prefetch_order_members();
  }
  void prefetch_for_report() const {
    prefetch_for_request();
    state_.prefetch_exposure_members();
    prefetch_line(&refusal_check_);
    prefetch_line(&restatement_check_);
  }
  void prefetch_for_engine_record(EngineId engine_id) const {
    state_.prefetch_order_members();
    engine_log_check_.prefetch_fence(engine_id);
    prefetch_line(&restatement_check_);
  }
  void prefetch_for_trade_report() const {
    prefetch_for_request();
    state_.prefetch_exposure_members();
    prefetch_line(&restatement_check_);
    prefetch_line(&exposure_check_);
    prefetch_line(&balance_check_);
    prefetch_line(&limit_check_);
  }

  [[nodiscard]] bool is_view_session(std::uint32_t session_index) const {
    return session_index == view_session_index_;
  }
  [[nodiscard]] const AccountState& get_state() const { return state_; }

 private:
  static constexpr std::uint32_t kNoSession = UINT32_MAX;
  static constexpr Epoch kUnknownEpoch{UINT64_MAX};

  void on_trade_report(Sequence sequence, const TradeReport& report);
  /// Returns false if the same source has reported `execution` before.
  [[nodiscard]] bool pair_execution(Execution execution);

  void add_request(std::uint32_t session_index, Order& order);

  /// Returns the order that `report` opens in the view, or nullptr if there is none.
  [[nodiscard]] Order* acknowledge_order(std::uint32_t session_index, const auto& report);
  void mark_acked(Order& order, bool is_of_current_day = true);
  /// Returns false if a session other than the view's may be reporting an earlier day's order.
  [[nodiscard]] bool is_current_order_id(std::uint32_t session_index, OrderId order_id) const {
    return session_index == view_session_index_ || order_id > state_.highest_reused_id;
  }
  /// Returns the change of the account's exposure.
  Exposure set_open_quantity(Order& order, Quantity quantity);
  void open_order(Order& order, Quantity quantity, ouch::OrderState state,
                  Money replaced_value = {});
  void check_limits(const Order& order, const auto& report, Quantity replaced_quantity = 0);
  /// Returns true if `order`, which may be null, has `quantity` open.
  [[nodiscard]] bool check_reduction(const Order* order, OrderId order_id, Quantity quantity,
                                     const char* action) const;
  /// Adds `report` to the executed value. Returns std::nullopt instead for a duplicate.
  [[nodiscard]] std::optional<Execution> count_execution(const ouch::Executed& report,
                                                         const Order* order,
                                                         bool is_of_current_day);
  /// `execution` precedes the view's restatement, which did not list it.
  void on_unapplied_execution(const Execution& execution);

  void start_id_series(const Restatement& restatement);
  void apply_restated_execution(const ouch::Executed& report, const Restatement& restatement);
  void resolve_order(Order& order, const Restatement& restatement);
  void restate_order(const ouch::Accepted& report);

  AccountState state_;
  // These share one cache line.
  std::uint32_t view_session_index_ = kNoSession;
  std::optional<std::uint32_t> client_id_;
  /// One client has received the account's reports without a hole. Otherwise executions may be
  /// missed or repeated, and requests may reuse ids.
  bool is_continuous_ = true;
  bool has_undelivered_executions_ = false;
  Epoch view_epoch_{};
  Epoch min_restatement_epoch_{};  // A restatement of a lower account epoch precedes the view.
  std::uint32_t view_day_number_ = 0;
  std::uint32_t id_day_number_ = 0;       // The latest day whose lowest free order id is known.
  std::uint32_t restart_day_number_ = 0;  // The latest day on which the order ids restarted.
  OrderId highest_unacked_id_{};          // Of the requests that were rejected or never answered.
  OrderId first_order_id_{};              // Lower ids were used before this history.
  // Each check starts with the members that every order uses.
  alignas(64) RefusalCheck refusal_check_;
  alignas(64) EngineLogCheck engine_log_check_;
  alignas(64) RestatementCheck restatement_check_;
  alignas(64) ExposureCheck exposure_check_;
  alignas(64) BalanceCheck balance_check_;
  alignas(64) LimitCheck limit_check_;
  std::multiset<OrderId> early_order_ids_;
  /// Early orders whose session ended before its restatement. Its login can still take the account.
  std::set<OrderId> abandoned_order_ids_;
  bool has_omitted_breaks_ = false;
  BreakCheck break_check_;
};

}  // namespace kestrel::history
