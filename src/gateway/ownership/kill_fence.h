#pragma once

#include <memory>

#include "gateway/account/account_context.h"
#include "gateway/ownership/grant_scope.h"
#include "stream/account_ledger.h"

namespace kestrel::gateway {

/// Establishes a killed account's final state. The sequencer commits a kill before the engines
/// apply it, and a gateway does not see the account's later events, so only the engines can tell
/// that no order is live and how much has executed.
class KillFence {
 public:
  /// Fences the engines of `scope` with `epoch`, which is that of a committed kill. Returns false
  /// if it has done so before. Otherwise the caller adds the replies of the omitted engines.
  [[nodiscard]] bool send_requests(const AccountContext& context, AccountId account_id, Epoch epoch,
                                   const GrantScope& scope) {
    if (epoch == epoch_ && !is_repeat_due_) {
      return false;
    }
    clear_replies();
    is_repeat_due_ = false;
    epoch_ = epoch;
    unanswered_engines_ = context.get_all_engines();
    for (std::size_t index = 0; index < context.engines.size(); ++index) {
      if (!scope.is_omitted(static_cast<EngineId>(index))) {
        context.engines[index].send_fence(
            {.is_kill = true, .account_id = account_id, .epoch = epoch},
            /*may_wait=*/false);
      }
    }
    return true;
  }

  /// Makes the next send_requests repeat the fences.
  void discard_replies() {
    clear_replies();
    is_repeat_due_ = true;
  }
  /// A break has followed the kill.
  void on_break() {
    discard_replies();
    has_break_ = true;
  }
  [[nodiscard]] bool has_break() const { return has_break_; }

  /// Returns false if `reply` is for another epoch, or a duplicate.
  [[nodiscard]] bool add_reply(EngineId engine_id, const FenceReply& reply) {
    if (reply.epoch != epoch_ || !unanswered_engines_[to_underlying(engine_id)]) {
      return false;
    }
    unanswered_engines_.reset(to_underlying(engine_id));
    totals_.net_reserved += reply.net_reserved;
    totals_.buy_counter += reply.buy_counter;
    totals_.sell_counter += reply.sell_counter;
    totals_.break_count += reply.break_count;
    return true;
  }

  /// Returns whether every engine has replied, and `ledger` has all of the account's trades. No
  /// order is open then, so the trades have consumed exactly what is reserved.
  [[nodiscard]] bool is_ledger_final(const AccountLedger& ledger) const {
    return has_all_replies() && ledger.epoch == epoch_ && ledger.consumed == totals_.net_reserved &&
           ledger.break_count == totals_.break_count;
  }
  /// Returns whether the snapshot has a break that follows the replies.
  [[nodiscard]] bool has_later_break() const {
    return ledger_ && ledger_->epoch == epoch_ && has_all_replies() &&
           static_cast<std::int16_t>(ledger_->break_count - totals_.break_count) > 0;
  }

  /// Returns 0 before send_requests.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  /// Has only the sums of the replies' counters.
  [[nodiscard]] const FenceReply& get_totals() const { return totals_; }

  /// `ledger` is a snapshot, which may predate the kill or the last trades.
  void set_ledger(const AccountLedger& ledger, MonotonicTime load_time) {
    ledger_ = std::make_unique<AccountLedger>(ledger);
    load_time_ = load_time;
  }
  [[nodiscard]] MonotonicTime get_load_time() const { return load_time_; }

  /// Returns the snapshot if it is final, or else null. Until then, the account's exposure belongs
  /// with its old ledger: it may count orders that a later withdrawal knew to be dead.
  [[nodiscard]] const AccountLedger* find_final_ledger() const {
    return ledger_ && is_ledger_final(*ledger_) ? ledger_.get() : nullptr;
  }

 private:
  [[nodiscard]] bool has_all_replies() const {
    return epoch_ != Epoch{} && unanswered_engines_.none() && !is_repeat_due_;
  }
  void clear_replies() {
    unanswered_engines_.reset();
    totals_ = {};
    ledger_.reset();
    load_time_ = {};
  }

  Epoch epoch_{};
  bool is_repeat_due_ = false;
  bool has_break_ = false;
  EngineSet unanswered_engines_;
  FenceReply totals_;
  std::unique_ptr<AccountLedger> ledger_;
  MonotonicTime load_time_;  // When `ledger_` was requested.
};

}  // namespace kestrel::gateway
