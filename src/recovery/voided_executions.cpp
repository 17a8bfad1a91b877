#include "recovery/voided_executions.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "admin/queries/trade_formatter.h"
#include "cluster/stored_replica.h"
#include "engine/engine.h"
#include "migrate/conversion.h"
#include "recovery/engine_log.h"
#include "replication/log_replay.h"
#include "storage/posix_disk.h"
#include "stream/journal/trade_journal_reader.h"

namespace kestrel {
namespace {

/// No command can list the voided executions once the generation is installed.
auto call_with_retry(const auto& function) {
  auto result = function();
  return result ? std::move(result) : function();
}

struct EngineSource {
  std::filesystem::path directory;
  std::unique_ptr<DiskReader> disk;
  LogPosition position;
  std::shared_ptr<migrate::ConvertedCopy> copy;  // Of a directory with data of format 1.
};

Result<EngineSource> open_engine_source(const ClusterConfig& config, const Genesis& genesis,
                                        EngineId engine_id,
                                        const std::filesystem::path& directory) {
  EngineSource source{directory};
  if (migrate::has_v1_data(directory)) {
    const auto copy =
        migrate::OldReplica::open(directory, genesis).and_then([&](const auto& replica) {
          return migrate::ConvertedCopy::create(make_engine_node(engine_id), config, genesis,
                                                {&replica, 1}, true);
        });
    KESTREL_RETURN_IF_ERROR(copy);
    source.copy = *copy;
  }
  auto disk = open_posix_disk_reader(source.copy ? source.copy->get_directory() : directory);
  KESTREL_RETURN_IF_ERROR(disk);
  source.disk = std::move(*disk);
  const auto position = read_log_position(*source.disk, genesis);
  KESTREL_RETURN_IF_ERROR(position);
  source.position = *position;
  return source;
}

/// Returns the engine's readable logs, the most recent first. Fails if there is none. Adds the
/// cause to `read_errors` for each directory that exists, but is unreadable.
Result<std::vector<EngineSource>> open_engine_sources(const ClusterConfig& config,
                                                      const Genesis& genesis,
                                                      const EngineDirectories& directories,
                                                      EngineId engine_id,
                                                      std::vector<std::string>& read_errors) {
  std::vector<EngineSource> sources;
  auto error = make_error("no data directory was given");
  auto [entry, end] = directories.equal_range(engine_id);
  for (; entry != end; ++entry) {
    auto source = call_with_retry(
        [&] { return open_engine_source(config, genesis, engine_id, entry->second); });
    if (std::error_code status;
        !source && (std::filesystem::exists(entry->second, status) || status)) {
      read_errors.push_back(fmt::format("{}: {}", entry->second.string(), source.error().message));
    }
    if (source && LogPosition{} < source->position) {
      sources.push_back(std::move(*source));
    } else {
      error = make_error("{}: {}", entry->second.string(),
                         source ? "the log is empty" : source.error().message);
    }
  }
  if (sources.empty()) {
    return error;
  }
  std::ranges::sort(sources, std::ranges::greater{}, &EngineSource::position);
  return sources;
}

/// Returns an index through which `source` has the entries of the log that ends at `newest`. After
/// it, a deposed leader's log can have other trades with the same match numbers.
Result<std::uint64_t> find_common_index(const EngineSource& source, LogPosition newest) {
  if (source.position.view == newest.view) {
    return source.position.index;
  }
  return find_last_stored_cursor(*source.disk).map([](const LogCursor& end) {
    return end.context.commit_index;
  });
}

/// Returns the most recent log, with the earlier trades of the others: a log starts at a checkpoint
/// of its own replica, which is recent if that replica has refilled its disk.
Result<EngineLog> merge_engine_logs(const ClusterConfig& config, const Genesis& genesis,
                                    const SurvivingState& state,
                                    const EngineDirectories& directories, EngineId engine_id,
                                    std::vector<std::string>& read_errors) {
  auto sources = open_engine_sources(config, genesis, directories, engine_id, read_errors);
  KESTREL_RETURN_IF_ERROR(sources);
  const auto entry = state.received_counts.find(engine_id);
  const auto received_count =
      entry == state.received_counts.end() ? std::nullopt : std::optional{entry->second};
  const LogPosition newest = sources->front().position;
  const auto replay_source = [&](const EngineSource& source) {
    return call_with_retry([&] {
      return find_common_index(source, newest).and_then([&](std::uint64_t index) {
        return replay_engine(config, genesis, engine_id, *source.disk, received_count, index);
      });
    });
  };
  std::erase_if(*sources, [&](const EngineSource& source) {
    // Its checkpoint can have a deposed leader's trades.
    return source.copy && source.position.view != newest.view;
  });
  auto first = sources->begin();
  auto log = replay_source(*first);
  while (!log && first + 1 != sources->end()) {
    if (first[1].position < newest) {
      read_errors.push_back(fmt::format("{}: {}", first->directory.string(), log.error().message));
    }
    log = replay_source(*++first);
  }
  KESTREL_RETURN_IF_ERROR(log);
  for (const EngineSource& source : std::span{first + 1, sources->end()}) {
    const auto other_log = replay_source(source);
    if (other_log) {  // Otherwise the summary shows whether trades are missing.
      std::vector<Match> trades;
      std::ranges::set_union(log->trades, other_log->trades, std::back_inserter(trades), {},
                             &Match::match_number, &Match::match_number);
      log->trades = std::move(trades);
      log->last_match_number = std::max(log->last_match_number, other_log->last_match_number);
      // A shorter log can end before the last received match.
      if (!log->last_received_match &&
          other_log->last_received_match < other_log->last_match_number) {
        log->last_received_match = other_log->last_received_match;
      }
    }
  }
  return log;
}

/// Finds an engine's last surviving match from the generation's execution totals. If an earlier
/// release began it without those, searches the trade journals backward, only as far as is needed.
class SurvivorFinder {
 public:
  SurvivorFinder(const Genesis& genesis, const SurvivingState& state)
      : next_genesis_{state.next_genesis},
        base_sequence_{get_generation_range(genesis.generation).after},
        generation_{genesis.generation},
        unread_end_{state.checkpoint_sequence},
        match_numbers_{state.last_match_numbers} {
    for (const SourceSummary& source : state.sources) {
      auto disk = open_posix_disk_reader(source.directory);
      auto reader = disk.and_then([&](const auto& opened) {
        return TradeJournalReader::open(*opened, genesis.generation);
      });
      if (reader) {
        disks_.push_back(std::move(*disk));
        readers_.push_back(std::move(*reader));
      }
    }
  }

  Result<MatchNumber> find_last_survivor(MatchNumber base_match_number) {
    constexpr std::uint64_t kChunkEventCount = 1 << 16;
    const EngineId engine_id = get_engine_id(base_match_number);
    if (generation_ >= next_genesis_.first_counted_generation.value_or(UINT8_MAX)) {
      return MatchNumber{to_underlying(base_match_number) + count_matches(engine_id)};
    }
    while (!match_numbers_.contains(engine_id) &&
           (missing_sequence_ || unread_end_ > base_sequence_)) {
      if (missing_sequence_) {
        return make_error("no trade journal has sequence {}", *missing_sequence_);
      }
      const Sequence after = unread_end_ - std::min(kChunkEventCount, unread_end_ - base_sequence_);
      read_chunk(after);
      unread_end_ = after;
    }
    const auto entry = match_numbers_.find(engine_id);
    // The entry is lower if the stream ends in an earlier generation.
    return entry == match_numbers_.end() ? base_match_number
                                         : std::max(entry->second, base_match_number);
  }

 private:
  [[nodiscard]] std::uint64_t count_matches(EngineId engine_id) const {
    std::uint64_t report_count = 0;
    for (const ExecutionTotal& total : next_genesis_.execution_totals) {
      if (total.generation == generation_ && total.engine_id == engine_id) {
        report_count += total.count;
      }
    }
    return report_count / 2;  // One for each side.
  }

  /// Ignores the events before a missing one, which could be an engine's last.
  void read_chunk(Sequence after) {
    MatchNumbers match_numbers = match_numbers_;
    while (after < unread_end_) {
      EventSpan events;
      for (auto reader = readers_.begin(); events.empty() && reader != readers_.end(); ++reader) {
        events = reader->find_events(after + 1, unread_end_ - after);
      }
      if (events.empty()) {
        after = after + 1;
        missing_sequence_ = after;
        match_numbers = match_numbers_;
        continue;
      }
      record_match_numbers(events, match_numbers);
      after = events.back().sequence;
    }
    match_numbers_ = std::move(match_numbers);
  }

  const Genesis& next_genesis_;
  Sequence base_sequence_;
  std::uint8_t generation_;
  Sequence unread_end_;
  std::optional<Sequence> missing_sequence_;  // The newest; the search ends there.
  MatchNumbers match_numbers_;
  std::vector<std::unique_ptr<DiskReader>> disks_;
  std::vector<TradeJournalReader> readers_;
};

/// An instrument whose addition was lost is named by its id.
std::vector<Instrument> list_instruments(const Genesis& genesis, std::span<const Match> trades) {
  std::vector<Instrument> instruments = genesis.instruments;
  for (const Match& trade : trades) {
    while (instruments.size() <= to_underlying(trade.instrument_id)) {
      instruments.push_back({*pad_text<Symbol>(fmt::format("#{}", instruments.size()))});
    }
  }
  return instruments;
}

void append_rows(const Genesis& genesis, std::span<const Match> trades, std::string& rows) {
  admin::TradeFormatter formatter{admin::TradeFormat::kCsv, list_instruments(genesis, trades)};
  for (const Match& trade : trades) {
    for (const StreamEvent& event : trade.events) {
      formatter.append_row(event, rows);
    }
  }
}

/// Appends the engine's voided executions to `rows`, and returns their description.
Result<std::string> list_engine_executions(const EngineLog& log, SurvivorFinder& finder,
                                           const Genesis& next_genesis, std::string& rows) {
  auto survivor = log.last_match_number == log.base_match_number
                      ? log.base_match_number
                      : finder.find_last_survivor(log.base_match_number);
  if (!survivor && log.last_received_match) {  // No journal's tail has a later match.
    survivor = *log.last_received_match;
  }
  KESTREL_RETURN_IF_ERROR(survivor);
  if (log.last_match_number <= *survivor) {
    return "its log has no voided execution";
  }
  const std::span trades{std::ranges::upper_bound(log.trades, *survivor, {}, &Match::match_number),
                         log.trades.end()};
  append_rows(next_genesis, trades, rows);
  const std::uint64_t first = to_underlying(*survivor) + 1;
  const std::uint64_t last = to_underlying(log.last_match_number);
  if (!trades.empty() && to_underlying(trades.front().match_number) + trades.size() <= last) {
    return fmt::format("match numbers {} to {} are void; its logs have {} of these {}", first, last,
                       trades.size(), last - first + 1);
  }
  return fmt::format("match numbers {} to {} are void; its log has the last {} of these {}", first,
                     last, trades.size(), last - first + 1);
}

}  // namespace

VoidedExecutions find_voided_executions(const ClusterConfig& config, const Genesis& genesis,
                                        const SurvivingState& state,
                                        const EngineDirectories& directories) {
  VoidedExecutions result{std::string{admin::kTradeCsvHeader}};
  SurvivorFinder finder{genesis, state};
  const bool is_generation_void = get_generation(state.last_sequence) < genesis.generation;
  if (is_generation_void) {
    result.summaries.push_back(fmt::format(
        "All of generation {} is void. So is each earlier execution that the trade export lacks; "
        "those are not listed.",
        genesis.generation));
  }
  // Its instrument ids are those of the engines' logs.
  const Genesis& instrument_genesis = is_generation_void ? genesis : state.next_genesis;
  for (std::size_t index = 0; index < config.engine_count; ++index) {
    std::vector<std::string> read_errors;
    const auto summary =
        merge_engine_logs(config, genesis, state, directories, static_cast<EngineId>(index),
                          read_errors)
            .and_then([&](const EngineLog& log) {
              if (log.crash) {
                result.summaries.push_back(
                    fmt::format("engine-{}: {}, so its executions end there; any other that the "
                                "trade export lacks is void",
                                index, log.crash->describe()));
              }
              return list_engine_executions(log, finder, instrument_genesis, result.csv);
            });
    result.summaries.push_back(
        summary ? fmt::format("engine-{}: {}", index, *summary)
                : fmt::format("engine-{}: cannot list its voided executions ({}); any that the "
                              "trade export lacks is void",
                              index, summary.error().message));
    for (const std::string& error : summary ? read_errors : std::vector<std::string>{}) {
      result.summaries.push_back(
          fmt::format("engine-{}: an unreadable log can have later executions ({}); any that the "
                      "trade export lacks is void",
                      index, error));
    }
  }
  return result;
}

std::vector<std::string> describe_surviving_matches(const ClusterConfig& config,
                                                    const Genesis& genesis,
                                                    const SurvivingState& state) {
  SurvivorFinder finder{genesis, state};
  std::vector<std::string> descriptions;
  for (std::size_t index = 0; index < config.engine_count; ++index) {
    const std::uint64_t base = get_engine_base(static_cast<EngineId>(index), genesis.generation);
    const auto survivor = finder.find_last_survivor(MatchNumber{base});
    descriptions.push_back(
        survivor ? fmt::format("engine-{}: {} matches survive; match numbers {} to {} are void.",
                               index, to_underlying(*survivor) - base, to_underlying(*survivor) + 1,
                               base + get_generation_base(1) - 1)
                 : fmt::format("engine-{}: its last surviving match is unknown ({}); any that the "
                               "trade export lacks is void.",
                               index, survivor.error().message));
  }
  return descriptions;
}

Result<std::optional<MatchRange>> find_unconfirmed_matches(const ClusterConfig& config,
                                                           const Genesis& genesis,
                                                           const std::filesystem::path& directory,
                                                           EngineId engine_id,
                                                           std::uint64_t last_index) {
  const auto disk = open_posix_disk_reader(directory);
  KESTREL_RETURN_IF_ERROR(disk);
  return replay_engine(config, genesis, engine_id, **disk, std::nullopt, last_index)
      .and_then([](const EngineLog& log) -> Result<std::optional<MatchRange>> {
        if (log.crash) {
          return make_error("{}", log.crash->describe());
        }
        const bool is_delivered =
            log.is_confirmed || log.last_match_number == log.base_match_number;
        return is_delivered
                   ? std::nullopt
                   : std::optional{MatchRange{log.base_match_number, log.last_match_number}};
      });
}

Result<std::uint64_t> count_unsequenced_matches(const Genesis& genesis, const SurvivingState& state,
                                                MatchRange matches) {
  return SurvivorFinder{genesis, state}
      .find_last_survivor(matches.after)
      .map([&](MatchNumber survivor) {
        return to_underlying(std::max(matches.last, survivor)) - to_underlying(survivor);
      });
}

}  // namespace kestrel
