#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "stream/account_ledger.h"
#include "stream/client/account_fetcher.h"
#include "stream/client/chain_walker.h"
#include "stream/client/position_fetcher.h"

namespace kestrel {

/// A node's clients of the account services and the sequencer.
struct PositionSources {
  const Genesis& genesis;
  PositionFetcher& snapshots;
  ChainWalker& walker;
  AccountFetcher& journal;
};

/// One account's executions of the day, at the applied sequence. It starts from an account
/// service's snapshot or, while none has one, from the day's start. It reads the later events
/// backwards along the chain, which the replicas serve from memory, and a long remainder from the
/// journal's account index. Live events count at once, so a load's memory does not grow.
class PositionTracker {
 public:
  enum class State : std::uint8_t {
    kUnloaded,
    kLoading,
    kLoaded,
    kUnavailable,  // The journal lacks a part of the day. The next day ends this state.
  };

  PositionTracker() = default;
  PositionTracker(const PositionTracker&) = delete;
  PositionTracker& operator=(const PositionTracker&) = delete;
  ~PositionTracker() { cancel_load(); }

  /// `ledger` is exact at the applied sequence, and its day's trades follow `day_start`.
  /// `on_completion` runs when the state leaves kLoading, perhaps during this call.
  void start_load(const PositionSources& sources, const AccountLedger& ledger, Sequence day_start,
                  bool may_have_snapshot, std::function<void()> on_completion);
  /// Takes each of the account's events that the node applies.
  void on_live_event(const StreamEvent& event) {
    last_sequence_ = event.sequence;
    if (is_execution(event)) [[likely]] {
      totals_.add_execution(event, generation_);
    } else if (event.type == EventType::kFilledReset) {
      start_day();
    }
    if (state_ == State::kLoading) [[unlikely]] {
      apply_due_snapshot();
    }
  }
  void prefetch_entry(const StreamEvent& event) const {
    if (is_execution(event)) {
      totals_.prefetch_entry(event.get_body<TradeReport>().instrument_id);
    }
  }

  [[nodiscard]] State get_state() const { return state_; }
  // These require State::kLoaded.
  [[nodiscard]] const ExecutionTotals& get_totals() const { return totals_; }
  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }

 private:
  /// The part of the day that precedes the events in `totals_`.
  struct Load {
    PositionSources sources;
    AccountId account_id{};
    std::function<void()> on_completion;
    bool has_snapshot_query = false;
    std::optional<PositionSnapshot> later_snapshot;  // It waits for the stream.
    ExecutionTotals earlier_totals;                  // Through the start of `unread_range`.
    SequenceRange unread_range;
    std::size_t walked_count = 0;
    ChainWalker::WalkId walk_id;
    std::deque<SequenceRange> journal_ranges;
    AccountFetcher::QueryId query_id;
  };

  void start_day();
  void apply_due_snapshot();
  /// Restarts the load from `totals`, which has the executions through `sequence`.
  void read_events_after(Sequence sequence, ExecutionTotals totals);
  bool on_walked_event(const StreamEvent& event);
  void start_journal_reads();
  void read_next_page();
  void on_page(const AccountPage& page);
  void finish_load(State state);
  void cancel_reads();
  void cancel_load();

  ExecutionTotals totals_;
  Sequence last_sequence_{};  // The account's newest applied event.
  std::uint8_t generation_ = 0;
  State state_ = State::kUnloaded;
  std::unique_ptr<Load> load_;  // While the state is kLoading.
};

}  // namespace kestrel
