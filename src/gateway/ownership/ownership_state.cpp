#include "gateway/ownership/ownership_state.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

/// A Mass Cancel waits for every fence reply, because any engine may have seen its id. This long
/// after the first reply, it goes ahead at the engines that have replied, unless a paged
/// restatement advances.
constexpr Duration kFenceReplyTimeout = 250ms;

/// The requests that precede a fence reply count as one burst, after the previous session's. If the
/// reply takes longer than this, those that follow the fence keep their arrival times instead.
constexpr Duration kMaxTakeoverBurstDuration = 100ms;

}  // namespace

OwnershipState::OwnershipState(const AccountContext& context)
    : takeover_{std::make_unique<Takeover>(Takeover{context})} {}

void OwnershipState::start_epoch(const FenceRequest& request, const GrantScope& scope) {
  Takeover& takeover = *takeover_;
  state_ = AccountState::kFencing;
  is_epoch_stale_ = false;
  takeover.progress_time = takeover.fence_time = get_time();
  const bool is_first = takeover.first_epoch == Epoch{};
  if (is_first) {
    takeover.first_epoch = request.epoch;
    takeover.first_order_day = takeover.context.day.get_first_order_day();
  }
  takeover.kill_fence = {};
  takeover.unfenced_engines = takeover.context.get_all_engines();
  for (std::size_t index = 0; index < takeover.context.engines.size(); ++index) {
    EngineLink& engine = takeover.context.engines[index];
    if (EngineSet{scope.header.engines}[index]) {
      // The cancels of known orders must follow the fence.
      engine.send_fence(request, /*may_wait=*/takeover.unrestated_engines[index] && is_first);
    } else if (!scope.is_omitted(static_cast<EngineId>(index))) {
      engine.send_fence({.is_kill = true, .account_id = request.account_id, .epoch = request.epoch},
                        /*may_wait=*/false);
    }
  }
}

MonotonicTime OwnershipState::add_first_reply(EngineId engine_id, const FenceReply& reply,
                                              WallTime commit_time) {
  Takeover& takeover = *takeover_;
  const ClockReading now = takeover.context.now;
  takeover.unrestated_engines.reset(to_underlying(engine_id));
  takeover.first_replies[to_underlying(engine_id)] = reply;
  takeover.overdue_time = std::min(takeover.overdue_time, now.monotonic + kFenceReplyTimeout);
  // The engine's clock is trusted only within the round trip.
  const Duration round_trip = now.monotonic - takeover.fence_time;
  return round_trip > kMaxTakeoverBurstDuration
             ? now.monotonic - std::clamp<Duration>(now.wall - commit_time, 0s, round_trip)
             : now.monotonic;
}

std::optional<OwnershipState::PagedReply> OwnershipState::take_paged_reply(EngineId engine_id) {
  const auto node = takeover_->paged_replies.extract(engine_id);
  return node ? std::optional{node.mapped()} : std::nullopt;
}

const FenceReply* OwnershipState::find_paged_reply(EngineId engine_id) const {
  const auto entry = takeover_->paged_replies.find(engine_id);
  return entry == takeover_->paged_replies.end() ? nullptr : &entry->second.reply;
}

void OwnershipState::count_break(EngineId engine_id) {
  FenceReply& reply = is_restated(engine_id) ? takeover_->first_replies[to_underlying(engine_id)]
                                             : takeover_->paged_replies.at(engine_id).reply;
  ++reply.break_count;
}

bool OwnershipState::has_reply(EngineId engine_id, Epoch epoch) const {
  const FenceReply* const paged_reply = find_paged_reply(engine_id);
  return !takeover_->unfenced_engines[to_underlying(engine_id)] ||
         (paged_reply != nullptr && paged_reply->epoch == epoch);
}

// P1 and P2: no earlier owner can spend at any engine, and everything that it spent is counted.
bool OwnershipState::activate_if_complete() {
  if (state_ != AccountState::kFencing || takeover_->unfenced_engines.any() || !has_ledger_) {
    return false;
  }
  state_ = AccountState::kActive;
  takeover_->activation_time = get_time();
  takeover_->context.metrics.takeover_count.add();
  return true;
}

void OwnershipState::deactivate(AccountState state, Sequence ledger_sequence) {
  if (is_active()) {
    takeover_->deactivation_time = get_time();
  }
  state_ = state;
  has_ledger_ = false;
  takeover_->progress_time = get_time();
  takeover_->deactivation_sequence = ledger_sequence;
}

bool OwnershipState::update_overdue_engines() {
  return get_time() >= takeover_->overdue_time &&
         (takeover_->paged_replies.empty() ||
          get_time() >= takeover_->progress_time + kFenceReplyTimeout) &&
         !are_all_restated() && !std::exchange(takeover_->are_engines_overdue, true);
}

}  // namespace kestrel::gateway
