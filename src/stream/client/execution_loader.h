#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "stream/client/account_fetcher.h"
#include "stream/client/chain_walker.h"
#include "stream/client/epoch_history.h"
#include "stream/client/partition_state.h"
#include "stream/client/stream_listener.h"
#include "stream/trading_day.h"

namespace kestrel {

/// An account's executions at one engine, in this generation, as of its fence.
struct ExecutionPosition {
  MatchNumber last_match_number{};
  std::uint64_t execution_count = 0;
  std::uint64_t day_execution_count = 0;
};

/// A client's cursor has, for each engine, get_generation_base plus the executions that it has seen
/// in that generation, where the oldest kept generation counts as 0. Returns whether it needs a
/// replay to reach `positions`.
[[nodiscard]] bool has_missed_executions(std::span<const ExecutionPosition> positions,
                                         std::span<const std::uint64_t> cursor,
                                         std::uint8_t generation);

/// Replays an account's trade reports and breaks, oldest first and in pages, so that memory does
/// not grow with their number. A replay waits for matches that have yet to reach the stream. If the
/// journal lacks some reports, it still delivers those that it can identify.
///
/// The start of a day is a sequence, from which the journal's account index reads forward. A cursor
/// is a count, so the account's chain is first walked back that far. What fits a page, or a buffer
/// that all replays share, needs no second pass, which reads the journal and so waits for its disk.
/// In an earlier generation, the genesis has the totals for that walk. Without them, the count is
/// skipped from the generation's start.
class ExecutionLoader {
 public:
  static constexpr std::size_t kMaxPageSize = 512;

  ExecutionLoader(const Genesis& genesis, const PartitionState& partition, const TradingDay& day,
                  ChainWalker& walker, AccountFetcher& fetcher, StreamListener& listener);

  // See StreamSubscriber.
  void replay_day(std::uint64_t tag, AccountId account_id, Sequence chain_head,
                  std::uint32_t day_number, std::span<const ExecutionPosition> positions);
  void replay_missed(std::uint64_t tag, AccountId account_id, Sequence chain_head,
                     std::span<const ExecutionPosition> positions,
                     std::span<const std::uint64_t> cursor);
  void continue_replay(std::uint64_t tag, AccountId account_id);
  void cancel_replay(std::uint64_t tag, AccountId account_id);

  [[nodiscard]] std::uint8_t get_cursor_generation() const {
    return genesis_.previous_last_sequences.size();
  }
  /// Returns the number that a cursor gives to the generation of the event with `sequence`.
  [[nodiscard]] std::uint8_t find_cursor_generation(Sequence sequence) const;
  void on_poll(MonotonicTime now);
  [[nodiscard]] bool has_deferred_work() const { return !ready_ids_.empty(); }
  [[nodiscard]] bool is_idle() const { return ready_ids_.empty() && waiting_ids_.empty(); }

 private:
  using ReplayId = std::pair<std::uint64_t, AccountId>;

  /// What is still to be replayed of one engine's reports in this generation.
  struct EngineSelection {
    MatchNumber last_match_number{};
    std::uint64_t count = 0;  // The newest this many are undelivered. 0 selects none.
    bool is_of_day = false;   // The last match is known to be of the current day.
    /// Precedes the selected reports when read forwards. UINT64_MAX leaves the selection to
    /// `after`.
    std::uint64_t skip_count = 0;
    Sequence after = kMaxSequence;  // A walk has selected the reports that follow this.
    std::uint64_t walked_count = 0;
    Sequence last_match_sequence{};  // Of the newest report of the last match that was seen.
    bool has_taker_report = false;
  };
  struct Replay {
    Sequence chain_head{};
    std::optional<std::uint32_t> day_number;  // Set until the stream has reached that day.
    bool needs_walk = false;
    bool is_paused = false;
    bool is_incomplete = false;
    Sequence day_start{};  // Of the current day; if that is unknown, a lower bound.
    bool has_day_start = false;
    bool has_inexact_counts = false;  // They include earlier days, so the day's start ends them.
    bool is_before_day = false;       // The walk has visited every event of the current day.
    std::map<EngineId, EngineSelection> engines;
    std::deque<SequenceRange> earlier_ranges;       // Of earlier generations.
    std::map<EngineId, std::uint64_t> skip_counts;  // In the first of those.
    std::map<EngineId, Sequence>
        first_missed_sequences;  // Likewise, as far as a walk has found them.
    /// What remains of `earlier_ranges` to search for the account's last kFilledReset.
    std::deque<SequenceRange> reset_search_ranges;
    bool is_from_cursor = false;
    bool has_used_totals = false;      // For that first range.
    SequenceRange skipped_range;       // No replica has it, and no later event was read yet.
    Sequence after{};                  // This generation is replayed through this.
    Sequence lost_end{};               // Of the last skipped range with events of the account.
    Sequence walk_sequence{};          // The applied sequence at the walk's start.
    std::vector<StreamEvent> reports;  // Of the walk, newest first.
    std::size_t max_report_count = kMaxPageSize;  // With one more, `reports` is incomplete.
    std::shared_ptr<void> buffer_reservation;     // Set if that exceeds a page.
    bool has_walked_all = false;                  // Only `reports` remain to be delivered.
    std::deque<AccountPage> fetched_pages;  // The undelivered parts of the last query's answer.
    EpochHistory epochs;
    EpochHistory walked_epochs;            // Of a walk that ended at a missing event,
    Sequence walked_after = kMaxSequence;  // which is not above this.
    ChainWalker::WalkId walk_id;
    AccountFetcher::QueryId query_id;
  };

  Replay& add_replay(ReplayId replay_id, Sequence chain_head);
  void reserve_buffer(Replay& replay);
  void add_earlier_ranges(Replay& replay, Sequence after) const;
  void advance_replay(ReplayId replay_id);
  void search_last_reset(ReplayId replay_id, Replay& replay);
  void walk_earlier_generation(ReplayId replay_id, Replay& replay);
  bool select_day(Replay& replay) const;
  void start_walk(ReplayId replay_id, Replay& replay);
  static bool count_report(Replay& replay, const StreamEvent& event);
  static bool add_walked_report(Replay& replay, const StreamEvent& event);
  static bool has_all_reports(const Replay& replay, const EngineSelection& engine);
  static bool is_last_match_in_transit(const Replay& replay, const EngineSelection& engine);
  static void check_chain(Replay& replay, Sequence previous_sequence);
  void remove_finished_engines(AccountId account_id, Replay& replay, bool is_at_end) const;
  void on_walk_completion(ReplayId replay_id, bool is_complete);
  void deliver_walked_page(ReplayId replay_id, Replay& replay);
  void on_query_answer(ReplayId replay_id, const AccountPage& answer);
  void on_page(ReplayId replay_id, const AccountPage& page);
  void on_refusal(ReplayId replay_id, Sequence refused_end);
  static bool select_report(Replay& replay, const StreamEvent& event);
  void deliver_page(ReplayId replay_id, EventSpan reports, ReplayStatus status);

  const Genesis& genesis_;
  const PartitionState& partition_;
  const TradingDay& day_;
  ChainWalker& walker_;
  AccountFetcher& fetcher_;
  StreamListener& listener_;
  std::uint64_t free_buffer_count_;  // In reports.
  std::map<ReplayId, Replay> replays_;
  std::set<ReplayId> ready_ids_;
  std::set<ReplayId> waiting_ids_;  // For the stream.
  PollBudget budget_{5us};          // For each step of a replay.
  MonotonicTime retry_time_;
};

}  // namespace kestrel
