#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tl/expected.hpp>
#include <vector>

#include "gateway/account/account_context.h"
#include "gateway/orders/order_tracker.h"
#include "gateway/ownership/kill_fence.h"
#include "gateway/risk/exposure.h"
#include "gateway/scheduling/conflict_index.h"
#include "gateway/scheduling/hold_queue.h"
#include "gateway/scheduling/rate_limiter.h"
#include "gateway/work_list.h"
#include "stream/account_ledger.h"

namespace kestrel::gateway {

enum class AccountState : std::uint8_t {
  kAcquiring,  // Waiting for the sequencer to grant an epoch.
  kFencing,    // Waiting for fence replies or the ledger.
  kActive,     // The only state in which the gateway approves a spend.
  kKilled,     // The sequencer holds the epoch until reinstatement.
  kMoved,      // Another session owns the account. Final.
};

struct ChangedTag;
struct HoldingTag;

/// One account, as held for one session. It is the only class that approves a spend.
///
/// Its requests have the outcomes that they would have had one at a time. It decides them in
/// arrival order, and holds one while an unanswered earlier request could change its outcome. A
/// hold delays no other account. Only a reduction goes ahead of held requests, and only as
/// ConflictIndex allows.
class alignas(64) Account : public ListHook<ChangedTag>, public ListHook<HoldingTag> {
 public:
  Account(const AccountContext& context, HoldTotals& hold_totals, AccountId account_id,
          ClientAddress client);

  // Input from the client.

  void submit_request(const ClientRequest& request);
  /// Decides as many held requests as possible, and rejects those that have timed out.
  void retry_requests();
  /// Rejects the held Enters and Replaces, each in its turn. The held reductions still apply.
  void abandon_held_orders();
  /// Marks the held Enters and Replaces with ClientRequest::refuse_order.
  void refuse_held_orders();
  /// Sends the deferred Cancels and Modifys without waiting for the fence replies, so that they
  /// precede the next login's fence. Does nothing unless the state is kFencing.
  void broadcast_deferred_reductions();
  /// The account has held an epoch.
  void cancel_all_orders() { orders_.cancel_all_orders(); }

  // Input from engines. The account has held the epoch of each message.

  void on_response(Epoch epoch, const EngineResponse& response);
  void on_open_order(EngineId engine_id, const OpenOrder& open_order, WallTime entry_time);
  void on_fence_reply(EngineId engine_id, const FenceReply& reply, WallTime commit_time);
  /// The account need not have held the epoch of `reply`.
  void on_kill_fence_reply(EngineId engine_id, const FenceReply& reply, WallTime commit_time);

  // Input from the trade stream.

  /// P3: returns false if `event` does not continue the ledger's chain.
  [[nodiscard]] bool apply_event(const StreamEvent& event) {
    if (event.type == EventType::kWithdrawal) [[unlikely]] {
      release_withdrawal(event.get_body<Transfer>().request_id);
    } else if (event.type == EventType::kLimitsChanged && has_ledger_) [[unlikely]] {
      return apply_limits_event(event);
    }
    return !has_ledger_ || kestrel::apply_event(ledger_, event);
  }
  /// `ledger` has the account's epoch, and is exact at the applied sequence.
  void on_ledger_loaded(const AccountLedger& ledger);
  /// The account is killed, so `ledger` is exact only at its own last event. It was requested at
  /// `load_time`.
  void on_killed_ledger_loaded(const AccountLedger& ledger, MonotonicTime load_time);
  /// The engines do not know the order ids that an earlier generation used today, so numbered
  /// requests wait for set_executed_order_id.
  void await_executed_order_id() { awaits_executed_order_id_ = true; }
  /// `order_id` is the highest that has executed today.
  void set_executed_order_id(OrderId order_id) {
    awaits_executed_order_id_ = false;
    highest_order_id_ = std::max(highest_order_id_, order_id);
  }
  /// The session rejected `order_id` today, before it had this account.
  void mark_order_id_used(OrderId order_id) {
    highest_order_id_ = std::max(highest_order_id_, order_id);
  }
  [[nodiscard]] bool awaits_executed_order_id() const { return awaits_executed_order_id_; }
  void discard_ledger() { ledger_ = {}; }
  /// Starts a new series of order ids, unless that day has started already.
  void start_day(std::uint32_t day_number);

  // Input from the sequencer.

  /// Fences every engine with a granted epoch, and counts the exposure anew from their replies.
  void start_epoch(Epoch epoch, bool cancel_on_disconnect);
  /// `state` is kAcquiring, kKilled or kMoved.
  void deactivate(AccountState state);
  /// Precedes a move that may be for a withdrawal, so that no reject claims another session.
  void mark_move_unconfirmed() { move_reject_reason_ = RejectReason::kUnavailable; }
  /// The account was killed under `epoch` at `time` or later.
  void confirm_kill(Epoch epoch, MonotonicTime time);

  /// Returns false, and reserves nothing, unless `withdrawal` fits ahead of the held requests. The
  /// account is active.
  [[nodiscard]] bool reserve_withdrawal(const Transfer& withdrawal);
  /// Includes what reductions have released by overtaking the held requests.
  [[nodiscard]] Money get_available() const { return exposure_.get_available(ledger_); }
  /// See OrderTracker::send_barriers.
  void send_barriers() { orders_.send_barriers(); }
  /// Does nothing unless the withdrawal is reserved.
  void release_withdrawal(RequestId request_id);

  /// Returns whether this object has held `epoch`. Each epoch after the first is acquired
  /// conditionally, so no other session's epoch lies in between.
  [[nodiscard]] bool has_held(Epoch epoch) const {
    return epoch == get_epoch() || (first_epoch_ <= epoch && epoch < get_epoch());
  }
  /// A gateway does not see a killed account's events, so a request is refused only once the
  /// sequencer has confirmed that no reinstatement preceded its `arrival_time`.
  [[nodiscard]] bool was_killed_at(MonotonicTime arrival_time) const {
    return state_ == AccountState::kKilled && arrival_time <= kill_confirmation_time_;
  }
  /// Returns whether the account is killed, every engine has applied the kill, and the ledger has
  /// every trade.
  [[nodiscard]] bool has_final_ledger() const {
    return state_ == AccountState::kKilled && kill_fence_.is_ledger_final(ledger_);
  }
  /// Returns when the newest snapshot of a killed account was requested.
  [[nodiscard]] MonotonicTime get_killed_load_time() const { return kill_fence_.get_load_time(); }
  /// Returns whether the fence replies and the ledger locate every execution before the session.
  [[nodiscard]] bool can_replay_executions() const {
    return state_ == AccountState::kActive || has_final_ledger();
  }
  /// Returns the reserved amount, if the ledger and every engine's counter have been loaded.
  [[nodiscard]] std::optional<Money> get_reserved() const;
  /// P3: returns the newest sequence at which the ledger is known to be exact. It never decreases.
  [[nodiscard]] Sequence get_ledger_sequence() const {
    // Within a step of the stream, the ledger is ahead of the GapTracker.
    return std::max(ledger_.last_sequence,
                    has_ledger_ ? context_.stream.get_applied_sequence() : deactivation_sequence_);
  }
  /// Includes held requests.
  [[nodiscard]] OrderId get_highest_order_id() const {
    return std::max(get_highest_sent_id(), holds_.get_highest_order_id());
  }

  [[nodiscard]] AccountId get_id() const { return orders_.get_account_id(); }
  [[nodiscard]] AccountState get_state() const { return state_; }
  /// Returns the latest grant; 0 before the first.
  [[nodiscard]] Epoch get_epoch() const { return orders_.get_epoch(); }
  /// See TokenAcquireReply. Absent if the login had no client token.
  [[nodiscard]] std::optional<Epoch> get_prior_epoch() const { return prior_epoch_; }
  void set_prior_epoch(Epoch epoch) { prior_epoch_ = epoch; }
  [[nodiscard]] const ClientAddress& get_client() const { return orders_.get_client(); }
  [[nodiscard]] const OrderTracker& get_orders() const { return orders_; }
  [[nodiscard]] const AccountLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] RateLimiter get_rate_limiter() const { return rate_limiter_; }
  void set_rate_limiter(RateLimiter rate_limiter) { rate_limiter_ = rate_limiter; }
  /// Returns each engine's reply to this object's first fence. A missing one has epoch 0.
  [[nodiscard]] std::span<const FenceReply> get_first_fence_replies() const {
    return first_fence_replies_;
  }
  /// Returns whether the ledger is exact at the stream's applied sequence.
  [[nodiscard]] bool has_ledger() const { return has_ledger_; }
  [[nodiscard]] bool has_held_requests() const { return has_held_requests_; }
  [[nodiscard]] bool has_unsent_requests() const {
    return has_held_requests_ || holds_.has_deferred_reductions();
  }
  [[nodiscard]] bool has_unanswered_requests() const {
    return has_unsent_requests() || orders_.has_pending_requests();
  }
  /// Returns whether retry_requests may have a timeout to apply.
  [[nodiscard]] bool has_timeouts() const {
    return has_held_requests_ || orders_.has_withheld_rejects();
  }
  [[nodiscard]] bool has_withdrawals() const { return !withdrawals_.empty(); }
  /// Returns whether an engine has rejected the current epoch.
  [[nodiscard]] bool is_epoch_stale() const { return is_epoch_stale_; }

  // These start loading the cache lines that an order or a trade report touches.
  void prefetch_order_fields() const {
    prefetch_ledger();
    prefetch_line(&orders_);
    prefetch_line(reinterpret_cast<const std::byte*>(&orders_) + 64);
  }
  void prefetch_ledger() const {
    prefetch_line(this);
    prefetch_line(&ledger_);
  }

 private:
  /// What a request has to wait for before it can be decided.
  enum class HoldReason : std::uint8_t {
    kNone,        // The request was sent, rejected or ignored.
    kLogin,       // The grant, the fence replies or the ledger.
    kKillCheck,   // The sequencer's confirmation that the account is still killed.
    kStreamGap,   // Repair of the trade stream.
    kMarketOpen,  // The engine's confirmation that it has started the day.
    kReleases,    // The answers to earlier requests, which may change its outcome.
  };

  // A request that has to wait reserves nothing and gets no answer.
  HoldReason decide_request(const ClientRequest& request, MonotonicTime arrival_time);
  HoldReason decide_enter(const ClientRequest& request, MonotonicTime arrival_time);
  HoldReason decide_replace(const ClientRequest& request, MonotonicTime arrival_time);
  HoldReason hold_or_reject(const ClientRequest& request, Usage required);
  HoldReason reject_request(const ClientRequest& request, RejectReason reason);
  [[nodiscard]] ClientReport make_reject(const ClientRequest& request, RejectReason reason) const;
  void send_reject(const ClientRequest& request, RejectReason reason) const;
  [[nodiscard]] HoldReason check_readiness() const;
  [[nodiscard]] RejectReason check_rules(const OrderTerms& terms,
                                         const Instrument& instrument) const;
  [[nodiscard]] bool approve_spend(const ClientRequest& request, const Reservation& reservation,
                                   EngineId engine_id, MonotonicTime arrival_time);
  /// Both leave out what later reductions have released.
  [[nodiscard]] Money get_available_in_order() const;
  [[nodiscard]] std::int64_t get_order_count_in_order() const;
  [[nodiscard]] bool may_get_release() const;

  /// Includes the unanswered Replaces, which an engine may yet ignore.
  [[nodiscard]] OrderId get_highest_sent_id() const {
    return std::max(highest_order_id_, orders_.get_highest_replacement_id());
  }
  [[nodiscard]] bool is_resend(const ClientRequest& request) const;
  [[nodiscard]] bool is_valid_order_id(OrderId order_id) const;
  void use_order_id(OrderId order_id);

  // account_reductions.cpp defines this group.
  void decide_reduction(const ClientRequest& request);
  /// Returns false if the order is unknown.
  bool apply_reduction(const ClientRequest& request, RequestPosition position);
  void defer_reduction(const ClientRequest& request);
  void apply_deferred_reductions(EngineId engine_id);
  void discard_deferred_reductions(RejectReason reason);
  /// No earlier reduction of the order is held. Returns false if this one has to wait.
  [[nodiscard]] bool try_early_reduction(const ClientRequest& request, RequestPosition position);
  void retry_reductions(OrderId order_id);
  [[nodiscard]] bool has_conflict(const Order& order) const;
  /// Returns null unless the order is open and its engine has replied to a fence.
  [[nodiscard]] const Order* find_restated_order(OrderId order_id) const;
  [[nodiscard]] BookSide get_book_side(const Order& order) const;
  HoldReason decide_mass_cancel(const ClientRequest& request);
  void finish_or_defer_mass_cancel(const ClientRequest& request);
  /// Applies a valid Mass Cancel at `engines`. Returns whether every engine has had it.
  bool continue_mass_cancel(const ClientRequest& request, EngineSet engines);
  void start_early_mass_cancel(HeldRequest& held);
  /// Returns the restated engines at which no earlier session has used `order_id` or a higher id.
  [[nodiscard]] EngineSet select_mass_cancel_engines(OrderId order_id) const;
  [[nodiscard]] tl::expected<OrderFilter, RejectReason> resolve_filter(
      const ClientRequest& request) const;

  void hold_request(const ClientRequest& request);
  /// Returns whether `request` needs no turn of its own: it is a resend, or was applied early.
  [[nodiscard]] bool try_skip_hold(const ClientRequest& request, RequestPosition position);
  void index_held_request(HeldRequest& held);
  /// Repeats both for every held request, after more orders or ids have become known.
  void reindex_held_requests();
  HoldReason decide_held_request(const HeldRequest& held);
  void pop_held_request();
  /// Rejects the held requests that use an id, and drops the others.
  void reject_held_requests(RejectReason reason);
  /// Returns whether a wait for `reason` is more than a leader change or work in progress.
  [[nodiscard]] bool is_outage(HoldReason reason) const;
  /// Returns the reason with which to reject the oldest held request now, if any.
  [[nodiscard]] std::optional<RejectReason> check_expiry(HoldReason reason);

  void on_first_fence_reply(EngineId engine_id, const FenceReply& reply, WallTime commit_time);
  [[nodiscard]] bool apply_limits_event(const StreamEvent& event);
  void apply_message_rate();
  void adopt_final_ledger();
  void activate_if_complete();

  // An order touches the first cache line, two of `orders_` and one of `ledger_`.
  Exposure exposure_;
  const AccountContext& context_;
  OrderId highest_order_id_{};  // Of the day `day_number_`.
  AccountState state_ = AccountState::kAcquiring;
  bool has_ledger_ = false;
  bool has_held_requests_ = false;
  bool awaits_executed_order_id_ = false;
  bool is_epoch_stale_ = false;
  OrderTracker orders_;
  alignas(64) AccountLedger ledger_;

  HoldQueue holds_;
  ConflictIndex conflicts_{holds_};
  RateLimiter rate_limiter_;
  std::uint32_t day_number_;
  RejectReason move_reject_reason_ = RejectReason::kStaleEpoch;
  Epoch first_epoch_{};
  std::optional<Epoch> prior_epoch_;
  KillFence kill_fence_;
  MonotonicTime kill_confirmation_time_;
  MonotonicTime fence_time_;  // When the fences were sent; before that, the time of the login.
  MonotonicTime login_progress_time_;  // Of a takeover's start, grant or newest restated order.
  MonotonicTime activation_time_;
  MonotonicTime hold_progress_time_;  // See PendingCounts.
  MonotonicTime overdue_time_ = MonotonicTime::max();
  bool are_engines_overdue_ = false;  // See kFenceReplyTimeout.
  Sequence
      deactivation_sequence_{};   // The ledger was exact at it when the stream stopped applying.
  EngineSet unfenced_engines_;    // Have not replied to the fence of the current epoch.
  EngineSet unrestated_engines_;  // Have not replied to any fence, so their orders are unknown.
  std::vector<FenceReply> first_fence_replies_;  // Indexed by EngineId.
  std::vector<Transfer> withdrawals_;            // Reserved.
};

}  // namespace kestrel::gateway
