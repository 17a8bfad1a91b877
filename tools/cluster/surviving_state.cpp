#include "cluster/surviving_state.h"

#include <xxhash.h>

#include "channel/service_machine.h"
#include "replication/log_replay.h"
#include "sequencer/sequencer.h"
#include "storage/journal_reader.h"
#include "storage/posix_disk.h"
#include "stream/journal/trade_journal_reader.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

class DiscardingTransport final : public Transport {
  void send(NodeId /*destination*/, MessageKind /*kind*/, Bytes /*header*/,
            Bytes /*body*/) override {}
};

/// One replica's data directory.
struct Source {
  SourceSummary summary;
  std::unique_ptr<DiskReader> disk;
  std::optional<TradeJournalReader> trades;
  EventSpan unread_events;  // The rest of the record that `trades` read last.

  /// Returns std::nullopt if the event is trimmed, corrupt or past the journal's end.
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

Result<> check_generation(DiskReader& disk, std::uint8_t generation) {
  const auto generations = list_journal_generations(disk);
  KESTREL_RETURN_IF_ERROR(generations);
  if (!generations->contains(generation)) {
    return make_error("it has no trade journal of generation {}", generation);
  }
  return {};
}

Result<Source> open_source(const std::filesystem::path& directory, std::uint8_t generation) {
  auto disk = open_posix_disk_reader(directory);
  KESTREL_RETURN_IF_ERROR(disk);
  KESTREL_RETURN_IF_ERROR(check_generation(**disk, generation));
  const auto log_position = find_last_stored_position(**disk);
  KESTREL_RETURN_IF_ERROR(log_position);
  auto trades = TradeJournalReader::open(**disk, generation);
  KESTREL_RETURN_IF_ERROR(trades);
  Source source{{.directory = directory, .journal_sequence = trades->get_last_sequence()},
                std::move(*disk),
                std::move(*trades)};
  source.summary.log_position = *log_position;
  return source;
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

/// Of the requests whose log entries are lost, only a transfer would change the state if repeated.
void record_transfer(const StreamEvent& event, RequestLog& requests) {
  if (!is_transfer(event)) {
    return;
  }
  const auto [request_id, amount, request_id_high] = event.get_body<Transfer>();
  const AdminRequest request{
      .request_id = request_id,
      .event = make_event(event.type, event.account_id, Transfer{.amount = amount})};
  const Bytes hashed_bytes = get_hashed_bytes(request);
  requests.add_request({.request_id = request_id,
                        .request_hash = XXH3_64bits(hashed_bytes.data(), hashed_bytes.size()),
                        .sequence = event.sequence,
                        .is_transfer = true,
                        .request_id_high = request_id_high});
}

/// No order survives, so no reservation does, and a day that was closing is closed.
Genesis make_genesis(const ExchangeState& state, std::size_t engine_count) {
  const ReferenceData& data = state.get_reference_data();
  Genesis genesis{
      .generation = static_cast<std::uint8_t>(state.get_generation() + 1),
      .instruments = {data.get_instruments().begin(), data.get_instruments().end()},
      .market = state.get_market(),
      .firms = {data.get_firms().begin(), data.get_firms().end()},
      .engine_count = std::max<std::uint8_t>(engine_count, state.get_market().engine_count)};
  for (const auto& [username, login] : data.get_logins()) {
    genesis.logins.push_back(login);
  }
  if (genesis.market.phase == MarketPhase::kClosing) {
    genesis.market.phase = MarketPhase::kClosed;
  }
  for (AccountIndex index = 0; index < state.get_ledgers().get_count(); ++index) {
    const AccountLedger ledger = state.get_ledgers().get_ledger(index);
    const auto restricted = std::span{ledger.restricted_instruments}.first(ledger.restricted_count);
    genesis.accounts.push_back({ledger.account_id,
                                ledger.balance,
                                ledger.filled,
                                ledger.limits,
                                ledger.is_killed,
                                {restricted.begin(), restricted.end()},
                                state.get_ledgers().get_net_filled(index),
                                ledger.firm_id});
  }
  return genesis;
}

Result<SurvivingState> merge_sources(const NodeContext& context, std::span<Source> sources) {
  std::optional<Sequence> conflict_sequence;
  const auto compare_events = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      if (!conflict_sequence &&
          find_journaled_event(sources, event.sequence).value_or(event) != event) {
        conflict_sequence = event.sequence;
      }
    }
  };
  ChannelTable channels;
  Sequencer sequencer{context, channels, compare_events};
  Source& newest = *std::ranges::max_element(
      sources, {}, [](const Source& source) { return source.summary.log_position; });
  ServiceMachine machine{context, channels, sequencer, /*is_service_partial=*/true};
  KESTREL_RETURN_IF_ERROR(replay_stored_log(*newest.disk, machine));

  ExchangeState state = sequencer.get_state();
  RequestLog requests = sequencer.get_request_log();
  while (!conflict_sequence) {
    const auto event = find_journaled_event(sources, state.get_last_sequence() + 1);
    if (!event) {
      SurvivingState result{make_genesis(state, context.config.engine_count),
                            state.get_last_sequence()};
      requests.copy_to_genesis(result.next_genesis);
      std::ranges::transform(sources, std::back_inserter(result.sources), &Source::summary);
      return result;
    }
    state.publish_event(*event);
    record_transfer(*event, requests);
  }
  return make_error("the log in {} contradicts the committed event {}; choose sources without it",
                    newest.summary.directory.string(), *conflict_sequence);
}

}  // namespace

Result<SurvivingState> recover_surviving_state(const ClusterConfig& config, const Genesis& genesis,
                                               std::span<const std::filesystem::path> directories) {
  KESTREL_ASSERT(!directories.empty(), "generation {} has no source", genesis.generation);
  if (genesis.generation == UINT8_MAX) {
    return make_error("generation {} is the last", genesis.generation);
  }
  std::vector<Source> sources;
  for (const std::filesystem::path& directory : directories) {
    auto source = open_source(directory, genesis.generation);
    if (!source) {
      return make_error("cannot use {}: {}; name the usable directories with --source",
                        directory.string(), source.error().message);
    }
    sources.push_back(std::move(*source));
  }
  DiscardingTransport transport;
  Metrics metrics;
  return merge_sources({make_sequencer_node(), 1, config, genesis, transport, metrics}, sources);
}

}  // namespace kestrel
