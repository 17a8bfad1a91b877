#include "stream/client/execution_loader.h"

#include <algorithm>
#include <memory>
#include <ranges>

#include "stream/client/range_fetcher.h"
#include "stream/send_array.h"
#include "wire/trade_break.h"

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 1ms;

std::uint8_t find_generation(std::span<const std::uint64_t> cursor) {
  return cursor.empty() ? 0 : get_generation(Sequence{std::ranges::max(cursor)});
}

/// An engine that the cursor omits, or has from an older generation, counts as 0.
std::uint64_t get_seen_count(std::span<const std::uint64_t> cursor, std::size_t engine_index,
                             std::uint8_t generation) {
  const std::uint64_t base = get_generation_base(generation);
  return engine_index < cursor.size() ? std::max(cursor[engine_index], base) - base : 0;
}

bool is_generation_base(Sequence sequence) {
  return sequence == get_generation_range(get_generation(sequence)).after;
}

bool has_totals(const Genesis& genesis, std::uint8_t generation) {
  return generation >= genesis.first_counted_generation.value_or(UINT8_MAX);
}

std::span<const ExecutionTotal> find_totals(const Genesis& genesis, std::uint8_t generation,
                                            AccountId account_id) {
  return std::ranges::equal_range(
      genesis.execution_totals, std::pair{generation, account_id}, {},
      [](const ExecutionTotal& total) { return std::pair{total.generation, total.account_id}; });
}

/// Returns whether this history does not contain the cursor's `generation`. That generation may
/// have started from any earlier state, such as an older backup, and the cursor does not identify
/// it.
bool is_abandoned_generation(const Genesis& genesis, std::uint8_t generation) {
  const auto& last_sequences = genesis.previous_last_sequences;
  return generation < last_sequences.size()
             ? is_skipped_generation(genesis, get_generation(last_sequences[generation]))
             : generation > last_sequences.size();
}

/// Returns false if the account has no execution in the earlier generations that precede the
/// cursor's `generation`.
bool may_have_earlier_executions(const Genesis& genesis, AccountId account_id,
                                 std::uint8_t generation) {
  return std::ranges::any_of(
      genesis.previous_last_sequences | std::views::take(generation), [&](Sequence last) {
        return has_totals(genesis, get_generation(last))
                   ? !find_totals(genesis, get_generation(last), account_id).empty()
                   : !is_generation_base(last);
      });
}

/// Returns whether `cursor` counts an execution that a restore or a new generation has voided.
bool has_voided_executions(const Genesis& genesis, AccountId account_id,
                           std::span<const std::uint64_t> cursor) {
  const std::uint8_t generation = find_generation(cursor);
  std::span<const ExecutionTotal> totals;
  if (!is_abandoned_generation(genesis, generation)) {
    const auto& last_sequences = genesis.previous_last_sequences;
    if (generation == last_sequences.size() ||
        !has_totals(genesis, get_generation(last_sequences[generation]))) {
      return false;
    }
    totals = find_totals(genesis, get_generation(last_sequences[generation]), account_id);
  }
  for (std::size_t index = 0; index < cursor.size(); ++index) {
    const auto total =
        std::ranges::find(totals, static_cast<EngineId>(index), &ExecutionTotal::engine_id);
    if (get_seen_count(cursor, index, generation) > (total == totals.end() ? 0 : total->count)) {
      return true;
    }
  }
  return false;
}

/// A maker's report directly precedes its taker's, which a self-trade puts on the same chain.
bool has_last_match(const auto& engine, Sequence read_sequence) {
  return engine.last_match_sequence != Sequence{} &&
         (engine.has_taker_report || engine.last_match_sequence < read_sequence);
}

/// Returns whether the next report is among the `skip_count` that precede the selected ones.
bool skip_report(std::uint64_t& skip_count) {
  return std::exchange(skip_count, std::max<std::uint64_t>(skip_count, 1) - 1) > 0;
}

void note_last_match(auto& engine, const StreamEvent& event) {
  const auto report = event.get_body<TradeReport>();
  if (report.match_number == engine.last_match_number) {
    engine.last_match_sequence = std::max(engine.last_match_sequence, event.sequence);
    engine.has_taker_report = engine.has_taker_report || !is_maker_report(report.liquidity);
  }
}

}  // namespace

bool has_missed_executions(std::span<const ExecutionPosition> positions,
                           std::span<const std::uint64_t> cursor, std::uint8_t generation) {
  for (std::size_t index = 0; index < positions.size(); ++index) {
    if (positions[index].execution_count > get_seen_count(cursor, index, generation)) {
      return true;
    }
  }
  return find_generation(cursor) != generation;
}

ExecutionLoader::ExecutionLoader(const Genesis& genesis, const PartitionState& partition,
                                 const TradingDay& day, ChainWalker& walker,
                                 AccountFetcher& fetcher, StreamListener& listener)
    : genesis_{genesis},
      partition_{partition},
      day_{day},
      walker_{walker},
      fetcher_{fetcher},
      listener_{listener},
      free_buffer_count_{walker.get_retention().get_capacity()} {}

void ExecutionLoader::replay_day(std::uint64_t tag, AccountId account_id, Sequence chain_head,
                                 std::uint32_t day_number,
                                 std::span<const ExecutionPosition> positions) {
  Replay& replay = add_replay({tag, account_id}, chain_head);
  replay.day_number = day_number;
  for (const auto& [last_match_number, execution_count, day_count] : positions) {
    if (day_count > 0) {
      replay.engines[get_engine_id(last_match_number)] = {last_match_number, day_count};
    }
  }
}

void ExecutionLoader::replay_missed(std::uint64_t tag, AccountId account_id, Sequence chain_head,
                                    std::span<const ExecutionPosition> positions,
                                    std::span<const std::uint64_t> cursor) {
  Replay& replay = add_replay({tag, account_id}, chain_head);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const auto [last_match_number, execution_count, day_count] = positions[index];
    const std::uint64_t seen_count = get_seen_count(cursor, index, get_cursor_generation());
    if (execution_count > seen_count) {
      replay.engines[get_engine_id(last_match_number)] = {
          last_match_number, execution_count - seen_count,
          day_count > 0 && !day_.is_from_first_release, seen_count};
    }
  }
  const std::uint8_t generation = find_generation(cursor);
  replay.is_from_cursor = true;
  // The client may have seen any of the executions before `generation`, so none is replayed.
  replay.is_incomplete = is_abandoned_generation(genesis_, generation) &&
                         (may_have_earlier_executions(genesis_, account_id, generation) ||
                          (generation > get_cursor_generation() &&
                           std::ranges::any_of(positions, &ExecutionPosition::execution_count)));
  replay.is_incomplete |= has_voided_executions(genesis_, account_id, cursor);
  replay.needs_walk = generation >= get_cursor_generation() && !replay.engines.empty();
  if (replay.needs_walk) {
    reserve_buffer(replay);
  }
  if (generation < get_cursor_generation()) {
    const Sequence last = genesis_.previous_last_sequences[generation];
    add_earlier_ranges(replay, get_generation_range(get_generation(last)).after);
    for (std::size_t index = 0; index < cursor.size(); ++index) {
      replay.skip_counts[static_cast<EngineId>(index)] = get_seen_count(cursor, index, generation);
    }
  }
}

void ExecutionLoader::continue_replay(std::uint64_t tag, AccountId account_id) {
  const auto entry = replays_.find({tag, account_id});
  if (entry != replays_.end() && std::exchange(entry->second.is_paused, false)) {
    ready_ids_.insert(entry->first);
  }
}

void ExecutionLoader::cancel_replay(std::uint64_t tag, AccountId account_id) {
  if (const auto replay = replays_.extract({tag, account_id})) {
    walker_.cancel_walk(replay.mapped().walk_id);
    fetcher_.cancel_query(replay.mapped().query_id);
    ready_ids_.erase(replay.key());
    waiting_ids_.erase(replay.key());
  }
}

std::uint8_t ExecutionLoader::find_cursor_generation(Sequence sequence) const {
  const std::vector<Sequence>& last_sequences = genesis_.previous_last_sequences;
  return std::ranges::lower_bound(last_sequences, sequence) - last_sequences.begin();
}

void ExecutionLoader::on_poll(MonotonicTime now) {
  if (!waiting_ids_.empty() && ready_ids_.empty() && now >= retry_time_) {
    retry_time_ = now + kRetryInterval;
    ready_ids_.swap(waiting_ids_);
  }
  for (std::size_t count = budget_.start_poll(now); count > 0 && !ready_ids_.empty(); --count) {
    advance_replay(ready_ids_.extract(ready_ids_.begin()).value());
  }
}

ExecutionLoader::Replay& ExecutionLoader::add_replay(ReplayId replay_id, Sequence chain_head) {
  cancel_replay(replay_id.first, replay_id.second);
  ready_ids_.insert(replay_id);
  return replays_[replay_id] = {.chain_head = chain_head,
                                .day_start = day_.start_sequence.value_or(Sequence{}),
                                .has_day_start = day_.start_sequence.has_value(),
                                .after = get_base_sequence(genesis_),
                                .walk_sequence = partition_.applied_sequence};
}

void ExecutionLoader::reserve_buffer(Replay& replay) {
  std::uint64_t count = 0;
  for (const EngineSelection& engine : std::views::values(replay.engines)) {
    count += engine.count;
  }
  if (count > kMaxPageSize && count <= free_buffer_count_) {
    free_buffer_count_ -= count;
    replay.max_report_count = count;
    replay.buffer_reservation = {nullptr, [this, count](void*) { free_buffer_count_ += count; }};
  }
}

/// Adds a range, which can be empty, for each kept generation from that of `after`.
void ExecutionLoader::add_earlier_ranges(Replay& replay, Sequence after) const {
  for (const Sequence last : genesis_.previous_last_sequences) {
    if (last >= after) {
      const Sequence base = get_generation_range(get_generation(last)).after;
      replay.earlier_ranges.push_back({std::max(after, base), last});
    }
  }
  if (day_.is_start_omitted()) {
    std::ranges::remove_copy_if(replay.earlier_ranges,
                                std::back_inserter(replay.reset_search_ranges),
                                &SequenceRange::is_empty);
  }
}

void ExecutionLoader::advance_replay(ReplayId replay_id) {
  Replay& replay = replays_.at(replay_id);
  if (replay.has_walked_all) {
    return deliver_walked_page(replay_id, replay);
  }
  if (!replay.fetched_pages.empty()) {
    const AccountPage page = std::move(replay.fetched_pages.front());
    replay.fetched_pages.pop_front();
    return on_page(replay_id, page);
  }
  if (replay.day_number && !select_day(replay)) {
    waiting_ids_.insert(replay_id);
    return;
  }
  if (!replay.reset_search_ranges.empty()) {
    search_last_reset(replay_id, replay);
    return;
  }
  for (; !replay.earlier_ranges.empty() && replay.earlier_ranges.front().is_empty();
       replay.earlier_ranges.pop_front()) {
    replay.skip_counts.clear();
    replay.first_missed_sequences.clear();
    replay.has_used_totals = false;
    replay.walked_after = kMaxSequence;
    replay.is_incomplete |= !std::exchange(replay.skipped_range, {}).is_empty();
  }
  const SequenceRange range = replay.earlier_ranges.empty()
                                  ? SequenceRange{replay.after, partition_.applied_sequence}
                                  : replay.earlier_ranges.front();
  if (replay.earlier_ranges.empty() && replay.engines.empty()) {
    deliver_page(replay_id, {}, ReplayStatus::kComplete);
  } else if (!replay.earlier_ranges.empty() && replay.is_from_cursor &&
             has_totals(genesis_, get_generation(range.last)) &&
             !std::exchange(replay.has_used_totals, true)) {
    walk_earlier_generation(replay_id, replay);
  } else if (replay.needs_walk) {
    start_walk(replay_id, replay);
  } else if (range.is_empty()) {
    waiting_ids_.insert(replay_id);
  } else {
    replay.query_id = fetcher_.start_query(
        {range, replay_id.second, AccountQuery::kEvents},
        [this, replay_id](const AccountPage& page) { on_query_answer(replay_id, page); });
  }
}

/// Reads one page of `reset_search_ranges`. A reset separates two days with fills, so the last one
/// replaces a day's start that the genesis omits. The replay itself reports a missing range that
/// follows it.
void ExecutionLoader::search_last_reset(ReplayId replay_id, Replay& replay) {
  const auto on_search_page = [this, replay_id, &replay](const AccountPage& page) {
    for (const StreamEvent& event : page.events) {
      if (event.type == EventType::kFilledReset) {
        replay.day_start = event.sequence;
      }
    }
    if (!replay.is_from_cursor) {
      for (SequenceRange& range : replay.earlier_ranges) {
        range.after = std::clamp(replay.day_start, range.after, range.last);
      }
    }
    SequenceRange& search_range = replay.reset_search_ranges.front();
    search_range.after = page.is_trimmed ? page.refused_end : page.unread_range.after;
    if (search_range.is_empty()) {
      replay.reset_search_ranges.pop_front();
    }
    ready_ids_.insert(replay_id);
  };
  replay.query_id = fetcher_.start_query(
      {replay.reset_search_ranges.front(), replay_id.second, AccountQuery::kEvents},
      on_search_page);
}

/// Finds the first missed report of each engine from the generation's end, so that no event before
/// those is needed. If an event is missing, the count from the start may identify further reports.
void ExecutionLoader::walk_earlier_generation(ReplayId replay_id, Replay& replay) {
  const SequenceRange range = replay.earlier_ranges.front();
  const auto totals = find_totals(genesis_, get_generation(range.last), replay_id.second);
  const auto missed_counts = std::make_shared<std::map<EngineId, std::uint64_t>>();
  for (const ExecutionTotal& total : totals) {
    if (const std::uint64_t seen_count = replay.skip_counts[total.engine_id];
        total.count > seen_count) {
      missed_counts->emplace(total.engine_id, total.count - seen_count);
    }
  }
  const Sequence last = missed_counts->empty() ? range.after : totals.front().last_sequence;
  replay.earlier_ranges.front().last = last;
  if (!missed_counts->empty()) {
    replay.epochs.add_chain_end(last, totals.front().last_epoch);
  }
  const auto visit_event = [&replay, missed_counts](const StreamEvent& event) {
    replay.epochs.add_event(event);
    const auto entry =
        is_execution(event)
            ? missed_counts->find(get_engine_id(event.get_body<TradeReport>().match_number))
            : missed_counts->end();
    if (entry != missed_counts->end()) {
      replay.first_missed_sequences[entry->first] = event.sequence;
      if (--entry->second == 0) {
        missed_counts->erase(entry);
      }
    }
    return !missed_counts->empty();
  };
  const auto on_completion = [this, replay_id, &replay, missed_counts](bool /*is_complete*/) {
    const auto sequences = std::views::values(replay.first_missed_sequences);
    const Sequence walked_after =
        sequences.empty() ? kMaxSequence : std::ranges::min(sequences) - 1;
    if (!missed_counts->empty()) {
      replay.is_incomplete = true;
      replay.walked_epochs = std::exchange(replay.epochs, {});
      replay.walked_after = walked_after;
    } else if (!sequences.empty()) {
      replay.earlier_ranges.front().after = walked_after;
      std::ranges::fill(std::views::values(replay.skip_counts), UINT64_MAX);
    }
    ready_ids_.insert(replay_id);
  };
  replay.walk_id =
      walker_.start_walk(replay_id.second, {range.after, last}, visit_event, on_completion);
}

/// Returns false while the stream has not reached the replay's day. A short day is walked, because
/// its reports are usually in memory.
bool ExecutionLoader::select_day(Replay& replay) const {
  if (day_.day_number < replay.day_number) {
    return false;
  }
  const bool is_current = day_.day_number == std::exchange(replay.day_number, std::nullopt);
  replay.day_start = day_.start_sequence.value_or(Sequence{});
  replay.has_day_start = day_.start_sequence.has_value();
  replay.has_inexact_counts = is_current && day_.is_from_first_release;
  if (is_current && day_.start_sequence && !replay.has_inexact_counts) {
    add_earlier_ranges(replay, *day_.start_sequence);
    replay.after = std::max(replay.after, *day_.start_sequence);
  } else {
    for (auto& [engine_id, engine] : replay.engines) {
      engine.skip_count = UINT64_MAX;
    }
  }
  std::uint64_t count = 0;
  for (const auto& [engine_id, engine] : replay.engines) {
    count += engine.count;
  }
  replay.needs_walk =
      count > 0 && replay.earlier_ranges.empty() &&
      (!is_current || !day_.start_sequence || replay.has_inexact_counts || count <= kMaxPageSize);
  return true;
}

void ExecutionLoader::start_walk(ReplayId replay_id, Replay& replay) {
  const Sequence chain_head = partition_.get_chain_head(replay_id.second);
  if (chain_head == Sequence{} && replay.walk_sequence < partition_.join_sequence) {
    // The last match may have been in the gap that a rejoin skipped.
    deliver_page(replay_id, {}, ReplayStatus::kUnavailable);
    return;
  }
  for (auto& [engine_id, engine] : replay.engines) {
    engine = {engine.last_match_number, engine.count, engine.is_of_day, engine.skip_count};
  }
  replay.reports.clear();
  replay.chain_head = std::max(replay.chain_head, chain_head);
  replay.is_before_day = replay.chain_head <= replay.day_start;
  replay.walk_sequence = partition_.applied_sequence;
  replay.walk_id = walker_.start_walk(
      replay_id.second, {replay.after, replay.chain_head},
      [&replay](const StreamEvent& event) { return count_report(replay, event); },
      [this, replay_id](bool is_complete) { on_walk_completion(replay_id, is_complete); });
}

/// Returns false once every engine has its count, or one engine's last match has proved absent.
bool ExecutionLoader::count_report(Replay& replay, const StreamEvent& event) {
  replay.epochs.add_event(event);
  if (is_execution(event) && !add_walked_report(replay, event)) {
    return false;
  }
  // A reset separates two days with fills also where the day's start is unknown.
  if (!replay.has_day_start && event.type == EventType::kFilledReset) {
    replay.day_start = std::max(replay.day_start, event.sequence);
  }
  replay.is_before_day |= event.previous_sequence <= replay.day_start;
  const auto engines = std::views::values(replay.engines);
  return std::ranges::none_of(
             engines,
             [&](const auto& engine) { return is_last_match_in_transit(replay, engine); }) &&
         !std::ranges::all_of(engines,
                              [&](const auto& engine) { return has_all_reports(replay, engine); });
}

/// Returns false if the report proves that its engine's last match is absent.
bool ExecutionLoader::add_walked_report(Replay& replay, const StreamEvent& event) {
  const MatchNumber match_number = event.get_body<TradeReport>().match_number;
  const auto entry = replay.engines.find(get_engine_id(match_number));
  if (entry == replay.engines.end() || match_number > entry->second.last_match_number ||
      entry->second.walked_count == entry->second.count) {
    return true;
  }
  EngineSelection& engine = entry->second;
  note_last_match(engine, event);
  if (!replay.has_inexact_counts || !replay.is_before_day) {
    engine.after = event.sequence - 1;
    ++engine.walked_count;
    if (replay.reports.size() <= replay.max_report_count) {
      replay.reports.push_back(event);
    }
  }
  return has_last_match(engine, replay.walk_sequence);
}

bool ExecutionLoader::has_all_reports(const Replay& replay, const EngineSelection& engine) {
  return engine.walked_count == engine.count ||
         (replay.has_inexact_counts && replay.is_before_day &&
          has_last_match(engine, replay.walk_sequence));
}

bool ExecutionLoader::is_last_match_in_transit(const Replay& replay,
                                               const EngineSelection& engine) {
  return engine.is_of_day && replay.is_before_day && !has_last_match(engine, replay.walk_sequence);
}

void ExecutionLoader::on_walk_completion(ReplayId replay_id, bool is_complete) {
  Replay& replay = replays_.at(replay_id);
  const auto engines = std::views::values(replay.engines);
  if (std::ranges::any_of(engines, [&](const EngineSelection& engine) {
        return is_complete ? !has_last_match(engine, replay.walk_sequence)
                           : is_last_match_in_transit(replay, engine);
      })) {
    waiting_ids_.insert(replay_id);
    return;
  }
  // Reading forwards can identify the reports before a missing event, and show that it is no
  // report.
  const bool should_read_from_start =
      !is_complete && std::ranges::any_of(engines, [](const EngineSelection& engine) {
        return engine.walked_count < engine.count && engine.skip_count != UINT64_MAX;
      });
  const Sequence walked_after = std::ranges::min(engines, {}, &EngineSelection::after).after;
  if (should_read_from_start) {
    replay.walked_epochs = std::exchange(replay.epochs, {});
    replay.walked_after = walked_after;
  } else {
    replay.is_incomplete |= !std::ranges::all_of(
        engines, [&](const auto& engine) { return has_all_reports(replay, engine); });
    if (replay.reports.size() <= replay.max_report_count) {
      replay.has_walked_all = true;
      return deliver_walked_page(replay_id, replay);
    }
    std::erase_if(replay.engines, [](const auto& entry) { return entry.second.walked_count == 0; });
    replay.after = walked_after;
  }
  replay.needs_walk = false;
  replay.reports = {};
  for (EngineSelection& engine : engines) {
    engine = {engine.last_match_number, engine.count, engine.is_of_day,
              should_read_from_start ? engine.skip_count : UINT64_MAX, engine.after};
  }
  ready_ids_.insert(replay_id);
}

void ExecutionLoader::deliver_walked_page(ReplayId replay_id, Replay& replay) {
  const std::size_t count = std::min(replay.reports.size(), kMaxPageSize);
  const std::vector<StreamEvent> page{replay.reports.rbegin(), replay.reports.rbegin() + count};
  replay.reports.resize(replay.reports.size() - count);
  deliver_page(replay_id, page,
               replay.reports.empty() ? ReplayStatus::kComplete : ReplayStatus::kMore);
}

/// A large answer saves round trips, but delivering it in one step would delay other sessions.
void ExecutionLoader::on_query_answer(ReplayId replay_id, const AccountPage& answer) {
  if (answer.events.size() <= kMaxPageSize) {
    return on_page(replay_id, answer);
  }
  for (EventSpan events{answer.events}; !events.empty();) {
    const EventSpan part = consume_prefix(events, kMaxPageSize);
    const Sequence after = events.empty() ? answer.unread_range.after : part.back().sequence;
    replays_.at(replay_id).fetched_pages.push_back(
        {.unread_range = {after, answer.unread_range.last}, .events = {part.begin(), part.end()}});
  }
  ready_ids_.insert(replay_id);
}

void ExecutionLoader::on_page(ReplayId replay_id, const AccountPage& page) {
  Replay& replay = replays_.at(replay_id);
  if (page.is_trimmed) {
    on_refusal(replay_id, page.refused_end);
    return;
  }
  if (!page.events.empty()) {
    check_chain(replay, page.events.front().previous_sequence);
  }
  std::vector<StreamEvent> reports;
  std::ranges::copy_if(page.events, std::back_inserter(reports),
                       [&](const StreamEvent& event) { return select_report(replay, event); });
  if (!replay.earlier_ranges.empty()) {
    replay.earlier_ranges.front() = page.unread_range;
  } else {
    replay.after = page.unread_range.after;
    remove_finished_engines(replay_id.second, replay, page.unread_range.is_empty());
  }
  if (replay.earlier_ranges.empty() && replay.engines.empty()) {
    deliver_page(replay_id, reports, ReplayStatus::kComplete);
  } else if (!reports.empty()) {
    deliver_page(replay_id, reports, ReplayStatus::kMore);
  } else {
    (page.unread_range.is_empty() ? waiting_ids_ : ready_ids_).insert(replay_id);
  }
}

void ExecutionLoader::on_refusal(ReplayId replay_id, Sequence refused_end) {
  Replay& replay = replays_.at(replay_id);
  Sequence& after =
      replay.earlier_ranges.empty() ? replay.after : replay.earlier_ranges.front().after;
  replay.skipped_range = {replay.skipped_range.is_empty() ? after : replay.skipped_range.after,
                          refused_end};
  after = refused_end;
  ready_ids_.insert(replay_id);
}

/// The predecessor of the account's next event shows whether the skipped range had any of its
/// events. If it had, a count from a generation's start no longer identifies the reports that the
/// client has seen.
void ExecutionLoader::check_chain(Replay& replay, Sequence previous_sequence) {
  const SequenceRange range = std::exchange(replay.skipped_range, {});
  if (!range.contains(previous_sequence)) {
    return;
  }
  replay.epochs = {};
  if (replay.earlier_ranges.empty()) {
    replay.lost_end = range.last;
    for (auto& [engine_id, engine] : replay.engines) {
      engine.skip_count = engine.skip_count > 0 ? UINT64_MAX : 0;
    }
    return;
  }
  replay.is_incomplete = true;
  for (auto& [engine_id, skip_count] : replay.skip_counts) {
    skip_count = skip_count > 0 ? UINT64_MAX : 0;
  }
}

/// `is_at_end` means that the replay has reached the applied sequence. A last match that it has not
/// found by then is in transit, unless a skipped range can have it.
void ExecutionLoader::remove_finished_engines(AccountId account_id, Replay& replay,
                                              bool is_at_end) const {
  const Sequence chain_head = std::max(replay.chain_head, partition_.get_chain_head(account_id));
  if (is_at_end && chain_head <= replay.after) {
    check_chain(replay, chain_head);
  }
  std::erase_if(replay.engines, [&](const auto& entry) {
    const EngineSelection& engine = entry.second;
    const bool is_finished =
        has_last_match(engine, replay.after) ||
        (is_at_end && replay.lost_end > (engine.is_of_day ? replay.day_start : Sequence{}));
    replay.is_incomplete |= is_finished && engine.count > 0 &&
                            (replay.lost_end != Sequence{} || !replay.skipped_range.is_empty());
    return is_finished;
  });
}

bool ExecutionLoader::select_report(Replay& replay, const StreamEvent& event) {
  replay.epochs.add_event(event);
  if (!is_execution(event)) {
    return false;
  }
  const MatchNumber match_number = event.get_body<TradeReport>().match_number;
  if (!replay.earlier_ranges.empty()) {
    std::uint64_t& skip_count = replay.skip_counts[get_engine_id(match_number)];
    const auto first_missed = replay.first_missed_sequences.find(get_engine_id(match_number));
    return !skip_report(skip_count) || (first_missed != replay.first_missed_sequences.end() &&
                                        event.sequence >= first_missed->second);
  }
  const auto entry = replay.engines.find(get_engine_id(match_number));
  if (entry == replay.engines.end()) {
    return false;
  }
  EngineSelection& engine = entry->second;
  note_last_match(engine, event);
  const bool is_selected = (!skip_report(engine.skip_count) || event.sequence > engine.after) &&
                           match_number <= engine.last_match_number;
  engine.count -= is_selected && engine.count > 0 ? 1 : 0;
  return is_selected;
}

void ExecutionLoader::deliver_page(ReplayId replay_id, EventSpan reports, ReplayStatus status) {
  std::vector<Epoch> epochs;
  for (const StreamEvent& report : reports) {
    const Replay& replay = replays_.at(replay_id);
    const EpochHistory& history =
        report.sequence > replay.walked_after ? replay.walked_epochs : replay.epochs;
    epochs.push_back(history.find_epoch(report.sequence));
  }
  const Sequence day_start = replays_.at(replay_id).day_start;
  if (status == ReplayStatus::kMore) {
    replays_.at(replay_id).is_paused = true;
  } else if (replays_.extract(replay_id).mapped().is_incomplete) {
    status = ReplayStatus::kUnavailable;
  }
  listener_.on_execution_page(replay_id.first, replay_id.second, reports, epochs, status,
                              day_start);
}

}  // namespace kestrel
