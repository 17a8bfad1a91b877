#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "stream/client/stream_subscriber.h"
#include "wire/order_messages.h"

namespace kestrel::gateway {

/// One account's positions at the applied sequence, and at the fences of its epoch. An account pays
/// for them only once it has a position limit or a query. See journal/positions.md.
class DayPositions {
 public:
  using State = PositionTracker::State;

  /// `fence_replies` is indexed by engine, or empty if find_fenced_position is not needed.
  explicit DayPositions(std::vector<FenceReply> fence_replies = {})
      : fence_replies_{std::move(fence_replies)},
        fenced_counts_(fence_replies_.size()),
        is_limited_{!fence_replies_.empty()} {}
  DayPositions(const DayPositions&) = delete;
  DayPositions& operator=(const DayPositions&) = delete;
  ~DayPositions() { cancel_walk(); }

  /// `ledger` is exact at the applied sequence. `on_completion` follows, unless this object is
  /// destroyed first.
  void start_load(StreamSubscriber& stream, const AccountLedger& ledger,
                  std::function<void()> on_completion);
  /// Takes each of the account's events that the gateway applies.
  void on_live_event(const StreamEvent& event);
  /// Has the account services keep a limited account's positions, for its next login. They get no
  /// request during the load, with which theirs would compete for the journal.
  void renew_subscription() const;

  [[nodiscard]] State get_state() const { return state_; }
  /// Requires State::kLoaded.
  [[nodiscard]] Position get_position(InstrumentId instrument_id) const {
    return tracker_.get_totals().get_position(instrument_id);
  }
  /// Returns what the executions before the engine's fence reply add up to on day `day_number`, or
  /// std::nullopt until the stream has delivered them all.
  [[nodiscard]] std::optional<Position> find_fenced_position(const Instrument& instrument,
                                                             std::uint32_t day_number);

 private:
  /// `event` is an execution of this generation.
  [[nodiscard]] bool precedes_fence(const StreamEvent& event) const;
  bool on_walked_event(const StreamEvent& event);
  void cancel_walk();
  void finish_load_if_complete();

  State state_ = State::kUnloaded;
  PositionTracker tracker_;
  /// During the load, the negated sums of the executions that follow the fences.
  ExecutionTotals fenced_totals_;
  /// Emptied once the stream has delivered every execution that precedes them.
  std::vector<FenceReply> fence_replies_;
  std::vector<std::uint64_t> fenced_counts_;  // By engine: this generation's reports in them.
  bool is_limited_;

  StreamSubscriber* stream_ = nullptr;
  AccountId account_id_{};
  std::uint8_t generation_ = 0;
  std::optional<ChainWalker::WalkId> walk_id_;  // Back to the grant, which precedes the fences.
  bool has_walk_failed_ = false;
  std::function<void()> on_completion_;
};

}  // namespace kestrel::gateway
