#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "gateway/account/account_context.h"
#include "gateway/ownership/kill_fence.h"

namespace kestrel::gateway {

enum class AccountState : std::uint8_t {
  kAcquiring,  // Waiting for the sequencer to grant an epoch.
  kFencing,    // Waiting for fence replies or the ledger.
  kActive,     // The only state in which the gateway approves a spend.
  kKilled,     // The sequencer holds the epoch until reinstatement.
  kMoved,      // Another session owns the account. Final.
};

/// How far one session has taken over one account: the grant, the fence replies and the ledger.
class OwnershipState {
 public:
  /// A fence reply that applies at the end of its restatement.
  struct PagedReply {
    FenceReply reply;
    WallTime commit_time;
  };

  explicit OwnershipState(const AccountContext& context);

  /// Fences the engines of `scope` with the granted epoch of `request`.
  void start_epoch(const FenceRequest& request, const GrantScope& scope);
  /// The sequencer has answered for the omitted engines of a scope. Returns whether it is the
  /// first.
  [[nodiscard]] bool count_scope(const GrantScope& scope) {
    takeover_->scope_engines = scope.get_fenced_engines();
    return !std::exchange(takeover_->has_had_scope, true);
  }
  /// An engine that has left the account's set has answered for today, so it has no further order
  /// or break of the account.
  void remove_scope_engine(EngineId engine_id) {
    takeover_->scope_engines.reset(to_underlying(engine_id));
  }
  /// From a reset of the engine's channel until its next fence reply, the session may lack a break.
  void set_break_count_unverified(EngineId engine_id, bool is_unverified) {
    takeover_->unverified_engines[to_underlying(engine_id)] = is_unverified;
  }
  [[nodiscard]] bool is_break_count_unverified(EngineId engine_id) const {
    return takeover_->unverified_engines[to_underlying(engine_id)];
  }
  /// Records the sequencer's answer for an omitted engine as its first reply.
  void add_omitted_reply(EngineId engine_id, const FenceReply& reply) {
    takeover_->unrestated_engines.reset(to_underlying(engine_id));
    takeover_->first_replies[to_underlying(engine_id)] = reply;
  }
  /// Records the first reply of `engine_id` to any fence. Returns when the engine made it, by this
  /// gateway's clock.
  MonotonicTime add_first_reply(EngineId engine_id, const FenceReply& reply, WallTime commit_time);
  /// `engine_id` has replied to the fence of the current epoch.
  void mark_fenced(EngineId engine_id, const FenceReply& reply) {
    takeover_->unfenced_engines.reset(to_underlying(engine_id));
    takeover_->fenced_match_numbers[to_underlying(engine_id)] = reply.last_match_number;
  }
  /// Returns whether the current epoch's fence reply counts that match or break. The state is
  /// kActive.
  [[nodiscard]] bool precedes_fence(MatchNumber match_number) const {
    return match_number <=
           takeover_->fenced_match_numbers.at(to_underlying(get_engine_id(match_number)));
  }
  void add_paged_reply(EngineId engine_id, const PagedReply& reply) {
    takeover_->paged_replies[engine_id] = reply;
  }
  [[nodiscard]] std::optional<PagedReply> take_paged_reply(EngineId engine_id);
  [[nodiscard]] const FenceReply* find_paged_reply(EngineId engine_id) const;
  /// Returns whether `engine_id` has replied to the current `epoch`, perhaps without all orders
  /// yet.
  [[nodiscard]] bool has_reply(EngineId engine_id, Epoch epoch) const;
  /// The session has got a break of `engine_id` that follows the first reply, paged or not.
  void count_break(EngineId engine_id);
  void on_ledger_loaded() { has_ledger_ = true; }
  void on_order_restated() { takeover_->progress_time = get_time(); }
  /// Returns true if the state has become kActive.
  [[nodiscard]] bool activate_if_complete();
  /// `state` is kAcquiring, kKilled or kMoved. The ledger is exact at `ledger_sequence`.
  void deactivate(AccountState state, Sequence ledger_sequence);
  /// The final ledger of a killed account is exact at `sequence` too.
  void raise_ledger_sequence(Sequence sequence) {
    takeover_->deactivation_sequence = std::max(takeover_->deactivation_sequence, sequence);
  }
  /// Returns true once, when are_engines_overdue becomes true.
  [[nodiscard]] bool update_overdue_engines();

  /// A trade report reads this flag, which shares the cache line of `has_ledger`.
  void set_has_positions(bool has_positions) { has_positions_ = has_positions; }
  [[nodiscard]] bool has_positions() const { return has_positions_; }

  void mark_epoch_stale() { is_epoch_stale_ = true; }
  /// Precedes a move that may be for a withdrawal, so that no reject claims another session.
  void mark_move_unconfirmed() { move_reject_reason_ = RejectReason::kUnavailable; }
  /// The account was killed at `time` or later.
  void confirm_kill(MonotonicTime time) { takeover_->kill_confirmation_time = time; }
  void set_prior_epoch(Epoch epoch) { takeover_->prior_epoch = epoch; }

  [[nodiscard]] AccountState get_state() const { return state_; }
  [[nodiscard]] bool is_active() const { return state_ == AccountState::kActive; }
  [[nodiscard]] bool is_killed() const { return state_ == AccountState::kKilled; }
  [[nodiscard]] bool is_moved() const { return state_ == AccountState::kMoved; }
  /// Returns whether the ledger is exact at the stream's applied sequence.
  [[nodiscard]] bool has_ledger() const { return has_ledger_; }
  /// Returns whether an engine has rejected the current epoch.
  [[nodiscard]] bool is_epoch_stale() const { return is_epoch_stale_; }
  [[nodiscard]] RejectReason get_move_reject_reason() const { return move_reject_reason_; }
  /// A gateway does not see a killed account's events, so a request is refused only once the
  /// sequencer has confirmed that no reinstatement preceded its `arrival_time`.
  [[nodiscard]] bool was_killed_at(MonotonicTime arrival_time) const {
    return is_killed() && arrival_time <= takeover_->kill_confirmation_time;
  }

  /// Returns the engines that the session needs by the newest scope; none before the first scope.
  [[nodiscard]] EngineSet get_scope_engines() const { return takeover_->scope_engines; }
  /// Returns the engines that have not replied to the fence of the current epoch.
  [[nodiscard]] EngineSet get_unfenced_engines() const { return takeover_->unfenced_engines; }
  /// Returns the engines that have not replied to any fence, so that their orders are unknown.
  [[nodiscard]] EngineSet get_unrestated_engines() const { return takeover_->unrestated_engines; }
  [[nodiscard]] bool is_restated(EngineId engine_id) const {
    return !get_unrestated_engines()[to_underlying(engine_id)];
  }
  [[nodiscard]] bool are_all_restated() const { return get_unrestated_engines().none(); }
  [[nodiscard]] bool may_restate_orders_before(std::uint32_t day_number) const {
    return takeover_->first_order_day < day_number && !are_all_restated();
  }
  /// See kFenceReplyTimeout.
  [[nodiscard]] bool are_engines_overdue() const { return takeover_->are_engines_overdue; }
  /// Returns each engine's reply to the first fence. A missing one has epoch 0. Its `break_count`
  /// includes count_break.
  [[nodiscard]] std::span<const FenceReply> get_first_replies() const {
    return takeover_->first_replies;
  }

  [[nodiscard]] Epoch get_first_epoch() const { return takeover_->first_epoch; }
  /// Absent if the sequencer has sent none.
  [[nodiscard]] std::optional<Epoch> get_prior_epoch() const { return takeover_->prior_epoch; }
  /// Returns a sequence at which the ledger was exact when the stream stopped applying.
  [[nodiscard]] Sequence get_deactivation_sequence() const {
    return takeover_->deactivation_sequence;
  }
  [[nodiscard]] MonotonicTime get_activation_time() const { return takeover_->activation_time; }
  /// Returns when the account last ceased to be active.
  [[nodiscard]] MonotonicTime get_deactivation_time() const { return takeover_->deactivation_time; }
  /// Returns the time of the takeover's start, its grant or its newest restated order.
  [[nodiscard]] MonotonicTime get_progress_time() const { return takeover_->progress_time; }
  [[nodiscard]] KillFence& get_kill_fence() { return takeover_->kill_fence; }
  [[nodiscard]] const KillFence& get_kill_fence() const { return takeover_->kill_fence; }

 private:
  /// No order of an active account reads these, so they are not in the Account's first cache line.
  struct Takeover {
    const AccountContext& context;
    MonotonicTime fence_time = context.now.monotonic;  // Before the fences, that of the login.
    MonotonicTime progress_time = context.now.monotonic;
    MonotonicTime activation_time;
    MonotonicTime deactivation_time;
    MonotonicTime overdue_time = MonotonicTime::max();
    MonotonicTime kill_confirmation_time;
    bool are_engines_overdue = false;
    bool has_had_scope = false;
    std::uint32_t first_order_day = UINT32_MAX;  // No fence restates an earlier day's order.
    Epoch first_epoch{};
    std::optional<Epoch> prior_epoch;
    Sequence deactivation_sequence{};
    EngineSet scope_engines;
    EngineSet unverified_engines;
    EngineSet unfenced_engines;
    EngineSet unrestated_engines = context.get_all_engines();
    std::vector<FenceReply> first_replies = std::vector<FenceReply>(context.engines.size());
    std::vector<MatchNumber> fenced_match_numbers =
        std::vector<MatchNumber>(context.engines.size());
    std::map<EngineId, PagedReply> paged_replies;
    KillFence kill_fence;
  };

  [[nodiscard]] MonotonicTime get_time() const { return takeover_->context.now.monotonic; }

  AccountState state_ = AccountState::kAcquiring;
  bool has_ledger_ = false;
  bool has_positions_ = false;
  bool is_epoch_stale_ = false;
  RejectReason move_reject_reason_ = RejectReason::kStaleEpoch;
  std::unique_ptr<Takeover> takeover_;
};

}  // namespace kestrel::gateway
