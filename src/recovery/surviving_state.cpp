#include "recovery/surviving_state.h"

#include <ranges>
#include <set>

#include "channel/service_machine.h"
#include "cluster/stored_replica.h"
#include "migrate/conversion.h"
#include "recovery/next_genesis.h"
#include "recovery/state_carryover.h"  // Its checks need a translation unit.
#include "replication/log_replay.h"
#include "sequencer/replayed_sequencer.h"
#include "storage/posix_disk.h"
#include "storage/tolerant_reader.h"
#include "stream/journal/trade_journal_reader.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

/// One replica's data directory.
struct Source {
  SourceSummary summary;
  std::unique_ptr<DiskReader> disk;
  std::unique_ptr<TolerantReader> journal_files;  // Records the read errors that `trades` hides.
  std::optional<TradeJournalReader> trades;
  EventSpan unread_events;  // The rest of the record that `trades` read last.

  /// Returns std::nullopt if the event is trimmed, corrupt, unreadable or past the journal's end.
  std::optional<StreamEvent> read_event(Sequence sequence) {
    if (sequence < trades->get_first_sequence() || sequence > summary.journal_sequence) {
      return std::nullopt;
    }
    if (unread_events.empty() || unread_events.front().sequence != sequence) {
      unread_events = trades->read_events(sequence).value_or(EventSpan{});
    }
    if (unread_events.empty()) {
      return std::nullopt;
    }
    return std::exchange(unread_events, unread_events.subspan(1)).front();
  }
};

tl::unexpected<Error> make_source_error(const std::filesystem::path& directory,
                                        const Error& cause) {
  return make_error("cannot use {}: {}; name the usable directories with --source",
                    directory.string(), cause.message);
}

Result<> check_generation(DiskReader& disk, std::uint8_t generation) {
  const auto generations = list_journal_generations(disk);
  KESTREL_RETURN_IF_ERROR(generations);
  if (!generations->contains(generation)) {
    return make_error("it has no trade journal of generation {}", generation);
  }
  return {};
}

Result<Source> open_source(const std::filesystem::path& directory, const Genesis& genesis) {
  auto disk = open_posix_disk_reader(directory);
  KESTREL_RETURN_IF_ERROR(disk);
  KESTREL_RETURN_IF_ERROR(check_generation(**disk, genesis.generation));
  const auto log_position = read_log_position(**disk, genesis);
  KESTREL_RETURN_IF_ERROR(log_position);
  auto journal_files = std::make_unique<TolerantReader>(**disk);
  auto trades = TradeJournalReader::open(*journal_files, genesis.generation);
  KESTREL_RETURN_IF_ERROR(trades);
  Source source{{.directory = directory, .journal_sequence = trades->get_last_sequence()},
                std::move(*disk),
                std::move(journal_files),
                std::move(*trades)};
  source.summary.log_position = *log_position;
  return source;
}

/// Adds one source in place of `old_replicas`, if there are any, and returns its owner. Its journal
/// must not get events that a more recent log has replaced.
Result<std::shared_ptr<migrate::ConvertedCopy>> add_converted_source(
    const ClusterConfig& config, const Genesis& genesis,
    std::span<const migrate::OldReplica> old_replicas, const RecoveryOptions& options,
    std::vector<Source>& sources) {
  if (old_replicas.empty()) {
    return nullptr;
  }
  const LogPosition position =
      migrate::find_most_recent(old_replicas).log_end.cursor.get_position();
  const bool is_most_recent = std::ranges::all_of(
      sources, [&](const Source& source) { return source.summary.log_position <= position; });
  auto copy = migrate::ConvertedCopy::create(make_sequencer_node(), config, genesis, old_replicas,
                                             options.keeps_unconfirmed_entries && is_most_recent);
  KESTREL_RETURN_IF_ERROR(copy);
  auto source = open_source((*copy)->get_directory(), genesis);
  KESTREL_RETURN_IF_ERROR(source);
  sources.push_back(std::move(*source));
  return copy;
}

/// Trade journals hold committed events only, so any copy of an event is authoritative.
std::optional<StreamEvent> find_journaled_event(std::span<Source> sources, Sequence sequence) {
  for (Source& source : sources) {
    if (const auto event = source.read_event(sequence)) {
      return event;
    }
  }
  return std::nullopt;
}

std::optional<StreamEvent> find_event(std::span<Source> sources, const SurvivingState& state,
                                      Sequence sequence) {
  const auto& events = state.unjournaled_events;
  const auto event = std::ranges::lower_bound(events, sequence, {}, &StreamEvent::sequence);
  return event != events.end() && event->sequence == sequence
             ? std::optional{*event}
             : find_journaled_event(sources, sequence);
}

/// The next generation answers each of `requests` as confirmed. Returns their last two events,
/// which include any change of a phase, for each engine that has not confirmed them.
std::vector<UnconfirmedCommand> list_unconfirmed_commands(
    std::span<Source> sources, const SurvivingState& state, const Sequencer& sequencer,
    std::span<const CompletedRequest> requests, std::uint8_t engine_count) {
  const Sequence base = get_generation_range(get_generation(state.last_sequence)).after;
  std::set<std::pair<Sequence, EngineId>> keys;
  for (const CompletedRequest& request : requests) {
    const bool has_events = request.status == RequestStatus::kOk && request.sequence > base;
    for (std::uint8_t index = 0; has_events && index < engine_count; ++index) {
      for (const Sequence sequence : {request.sequence - 1, request.sequence}) {
        if (sequence > state.log_sequence ||
            !sequencer.get_admin_processor().get_engine_commands().is_confirmed(
                sequence, EngineMask{1} << index)) {
          keys.emplace(sequence, EngineId{index});
        }
      }
    }
  }
  std::vector<UnconfirmedCommand> commands;
  for (const auto& [sequence, engine_id] : keys) {
    const auto event = find_event(sources, state, sequence);
    if (event &&
        (event->type == EventType::kTradingAction || event->type == EventType::kMarketChanged)) {
      commands.push_back({engine_id, *event});
    }
  }
  return commands;
}

/// A checkpoint of format 1 omits the open of a day that is closed. If the journals lack it too,
/// returns the start of the first missing range that can have it, so that a replay of the day
/// notices the loss.
Sequence find_day_start(std::span<Source> sources, const SurvivingState& state) {
  constexpr std::uint64_t kChunkEventCount = 1 << 16;  // A journal is read forwards.
  SequenceRange range{get_generation_range(get_generation(state.last_sequence)).after,
                      state.last_sequence};
  Sequence first_stored = state.checkpoint_sequence + 1;
  for (const Source& source : sources) {
    first_stored = std::min(first_stored, source.trades->get_first_sequence());
  }
  const std::uint32_t day_number = state.next_genesis.market.day_number;
  Sequence day_start = range.after;
  while (!range.is_empty() && range.last >= first_stored) {
    const Sequence after = range.last - std::min(kChunkEventCount, range.get_count());
    std::optional<Sequence> boundary;  // After the chunk's last event of an earlier day.
    bool has_earlier_day = false;
    for (Sequence sequence = after + 1; sequence <= range.last; sequence = sequence + 1) {
      const auto event = find_event(sources, state, sequence);
      if (!event) {
        boundary = boundary.value_or(sequence - 1);
      } else if (event->type == EventType::kMarketChanged &&
                 event->get_body<MarketState>().day_number != day_number) {
        has_earlier_day = true;
        boundary.reset();
      } else if (is_day_start(*event)) {
        return sequence;
      }
    }
    day_start = boundary.value_or(day_start);
    if (has_earlier_day) {
      return day_start;
    }
    range.last = after;
  }
  return range.is_empty() ? day_start : range.after;
}

Result<SurvivingState> merge_sources(const NodeContext& context, std::span<Source> sources,
                                     const RecoveryOptions& options) {
  SurvivingState result;
  std::optional<Sequence> first_sequence;
  std::optional<Sequence> conflict_sequence;
  const auto check_events = [&](EventSpan events) {
    record_match_numbers(events, result.last_match_numbers);
    for (const StreamEvent& event : events) {
      first_sequence = first_sequence.value_or(event.sequence);
      const auto journaled_event = find_journaled_event(sources, event.sequence);
      if (!journaled_event) {
        result.unjournaled_events.push_back(event);
      } else if (*journaled_event != event && !conflict_sequence) {
        conflict_sequence = event.sequence;
      }
    }
  };
  ChannelTable channels;
  ReplayedSequencer service{context, channels, check_events};
  ServiceMachine machine{context, channels, service};
  Source& newest = *std::ranges::max_element(
      sources, {}, [](const Source& source) { return source.summary.log_position; });
  const auto log_end = find_last_stored_cursor(*newest.disk);
  KESTREL_RETURN_IF_ERROR(log_end);
  const Sequence journal_end =
      std::ranges::max(sources | std::views::transform([](const Source& source) {
                         return source.summary.journal_sequence;
                       }));
  bool applies_all_entries = true;
  const auto should_apply = [&](std::uint64_t index) {
    applies_all_entries = options.keeps_unconfirmed_entries ||
                          index <= log_end->context.commit_index ||
                          service.get_sequencer().get_state().get_last_sequence() < journal_end;
    return applies_all_entries;
  };
  const auto replay_end = replay_stored_log(*newest.disk, machine, should_apply);
  KESTREL_RETURN_IF_ERROR(replay_end);
  if (const LogPosition expected = newest.summary.log_position;
      log_end->get_position() != expected ||
      (applies_all_entries && replay_end->get_position() != expected)) {
    return make_error("the log in {} ended at index {}, but not when it was read again",
                      newest.summary.directory.string(), expected.index);
  }
  result.log_end = *replay_end;
  if (conflict_sequence) {
    return make_error("the log in {} contradicts the committed event {}; choose sources without it",
                      newest.summary.directory.string(), *conflict_sequence);
  }

  for (std::size_t index = 0; index < context.config.engine_count; ++index) {
    const auto engine_id = static_cast<EngineId>(index);
    const ChannelState& channel = channels.get_channel(make_engine_node(engine_id)).state;
    if (channel.v1_received_offset == 0) {
      result.received_counts[engine_id] = channel.received_count;
    }
  }
  ExchangeState state = service.get_sequencer().get_state();
  RequestLog requests = service.get_sequencer().get_request_log();
  result.kill_audit_rows =
      service.get_sequencer().get_admin_processor().list_kill_audit_rows({}, SIZE_MAX);
  result.log_sequence = state.get_last_sequence();
  JournalTail tail{state, requests,
                   options.audited_requests};  // `state` passes its events to `service`.
  result.readable_sequence = result.log_sequence;
  while (const auto event = find_journaled_event(sources, result.readable_sequence + 1)) {
    tail.add_event(*event);
    result.readable_sequence = event->sequence;
  }
  result.unidentified_sequences = tail.get_unidentified_sequences();
  result.last_sequence = state.get_last_sequence();
  result.checkpoint_sequence = first_sequence ? *first_sequence - 1 : result.last_sequence;
  std::ranges::transform(sources, std::back_inserter(result.sources), &Source::summary);

  Genesis request_copy;
  requests.copy_to_genesis(request_copy);
  const std::vector<UnconfirmedCommand> commands =
      list_unconfirmed_commands(sources, result, service.get_sequencer(),
                                request_copy.completed_requests, state.get_market().engine_count);
  Genesis& genesis = result.next_genesis = make_genesis(
      state, commands,
      {.engine_count = context.config.engine_count,
       .rule_version = std::max(context.genesis.rule_version, result.log_end.context.rule_version),
       .is_restore = options.is_restore});
  requests.copy_to_genesis(genesis);
  if (genesis.rule_version >= RuleVersion::kRelease041) {
    genesis.owners =
        service.get_sequencer().get_login_records().list_owners(context.genesis.owners);
  }
  genesis.previous_last_sequences = context.genesis.previous_last_sequences;
  genesis.previous_last_sequences.push_back(result.last_sequence);
  genesis.empty_ancestor_generations = context.genesis.empty_ancestor_generations;
  if (result.last_sequence == get_generation_range(context.genesis.generation).after) {
    genesis.empty_ancestor_generations.push_back(context.genesis.generation);
  }
  genesis.first_counted_generation =
      context.genesis.first_counted_generation.value_or(genesis.generation);
  genesis.execution_totals = context.genesis.execution_totals;
  std::ranges::copy(state.get_ledgers().list_execution_totals(),
                    std::back_inserter(genesis.execution_totals));
  const std::optional<Sequence> day_start = service.get_trading_day().start_sequence;
  genesis.day_start_sequence = day_start ? *day_start : find_day_start(sources, result);
  genesis.day_start_time = service.get_trading_day().start_time;
  return result;
}

}  // namespace

void record_match_numbers(std::span<const StreamEvent> events, MatchNumbers& match_numbers) {
  for (const StreamEvent& event : events) {
    if (is_execution(event)) {
      const MatchNumber match_number = event.get_body<TradeReport>().match_number;
      MatchNumber& highest = match_numbers[get_engine_id(match_number)];
      highest = std::max(highest, match_number);
    }
  }
}

Result<SurvivingState> recover_surviving_state(const ClusterConfig& config, const Genesis& genesis,
                                               std::span<const std::filesystem::path> directories,
                                               const RecoveryOptions& options) {
  KESTREL_ASSERT(!directories.empty(), "generation {} has no source", genesis.generation);
  if (genesis.generation == UINT8_MAX) {
    return make_error("generation {} is the last", genesis.generation);
  }
  std::vector<Source> sources;
  std::vector<migrate::OldReplica> old_replicas;
  for (const std::filesystem::path& directory : directories) {
    const auto add_source = [&](Source source) { sources.push_back(std::move(source)); };
    const auto add_old_replica = [&](migrate::OldReplica replica) {
      old_replicas.push_back(std::move(replica));
    };
    const Result<> result = migrate::has_v1_data(directory)
                                ? migrate::OldReplica::open(directory, genesis).map(add_old_replica)
                                : open_source(directory, genesis).map(add_source);
    if (!result) {
      return make_source_error(directory, result.error());
    }
  }
  const auto copy = add_converted_source(config, genesis, old_replicas, options, sources);
  KESTREL_RETURN_IF_ERROR(copy);
  DiscardingTransport transport;
  Metrics metrics;
  auto state = merge_sources({make_sequencer_node(), 1, config, genesis, transport, metrics},
                             sources, options);
  for (const Source& source : sources) {
    if (const auto& error = source.journal_files->get_error()) {
      return make_source_error(source.summary.directory, *error);
    }
  }
  if (state) {
    state->converted_copy = *copy;
  }
  return state;
}

}  // namespace kestrel
