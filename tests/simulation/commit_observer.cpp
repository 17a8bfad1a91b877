#include "simulation/commit_observer.h"

#include <algorithm>

namespace kestrel::simulation {

CommitObserver::CommitObserver(GroundTruth& truth, history::Checker& history)
    : truth_{truth},
      checks_{truth.environment.checks},
      history_{history},
      stream_{truth},
      groups_(truth.environment.scenario.config.engine_count + 1) {
  for (std::size_t index = 0; index + 1 < groups_.size(); ++index) {
    engines_.emplace_back(truth, static_cast<EngineId>(index));
    if (truth.environment.scenario.has_auctions) {
      pacers_.emplace_back(truth.environment.scenario, static_cast<EngineId>(index));
    }
  }
}

void CommitObserver::observe_log(NodeId node_id, const replication::ReplicatedLog& log,
                                 Cursor& cursor) {
  const bool is_engine = node_id.role == Role::kEngine;
  Group& group = is_engine ? groups_[node_id.index] : groups_.back();
  LogPosition& highest_position = group.highest_positions[node_id.replica_index];
  highest_position = std::max(highest_position, log.get_last_position());

  if (!cursor.entries) {
    cursor.entries.emplace(log.get_store(), replication::ReadMode::kBlocking);
  }
  replication::LogIterator& entries = *cursor.entries;
  while (std::max(entries.get_index(), log.get_base_index()) < log.get_commit_index()) {
    if (entries.get_index() <= log.get_base_index()) {
      entries.seek_to(log.get_base_index());
    }
    Bytes bytes = entries.read_entries();
    const auto entry = consume_entry(bytes);
    if (!entry) {
      return;  // The replica cannot apply the entry either.
    }
    entries.advance(*entry);
    const std::uint64_t index = entries.get_index();
    const std::uint64_t hash = XXH3_64bits(entry->bytes.data(), entry->bytes.size());
    if (index <= group.entry_hashes.size()) {
      checks_.require(hash == group.entry_hashes[index - 1], Check::kDurableAck,
                      "{} {} replica {} replaced the committed entry {}",
                      get_role_name(node_id.role), node_id.index, node_id.replica_index, index);
      continue;
    }
    group.entry_hashes.push_back(hash);
    KESTREL_ASSERT(index == group.entry_hashes.size(), "entries before {} were not observed",
                   index);
    check_quorum(node_id, group, entries.get_cursor().get_position());
    if (!is_engine) {
      truth_.sequencer_view = entries.get_cursor().get_position().view;
      if (entry->is_command() &&
          entries.get_cursor().get_command(*entry).rule_version < RuleVersion::kRelease041) {
        truth_.last_040_time = truth_.environment.scheduler.get_time();
      }
    } else if (entry->is_command()) {
      apply_engine_command(static_cast<EngineId>(node_id.index),
                           entries.get_cursor().get_command(*entry),
                           entries.get_cursor().get_time());
    }
  }
}

void CommitObserver::observe_stream(const StreamServer& server, DiskReader& disk, Cursor& cursor) {
  const Sequence last_sequence = server.get_last_sequence();
  truth_.committed_sequence = std::max(truth_.committed_sequence, last_sequence);
  cursor.sequence = std::max(cursor.sequence, truth_.base_sequence);
  std::optional<TradeJournalReader> reader;
  while (cursor.sequence < last_sequence) {
    EventSpan events = server.find_recent_events(cursor.sequence + 1);
    if (events.empty()) {
      if (!reader) {
        reader = TradeJournalReader::open(disk, get_generation(last_sequence)).value();
      }
      events = reader->find_events(cursor.sequence + 1, last_sequence - cursor.sequence);
    }
    if (events.empty() && cursor.sequence >= truth_.get_last_sequence()) {
      return;  // The journal has failed or is backfilling, so these are not published either.
    }
    // A replica lacks older events after trimming or a checkpoint transfer.
    cursor.sequence = events.empty() ? truth_.get_last_sequence() : cursor.sequence + events.size();
    for (const StreamEvent& event : events) {
      observe_event(event);
    }
  }
}

void CommitObserver::observe_kill_audit_rows(const AdminProcessor& processor) const {
  for (const auto& [key, text] : truth_.kill_audit_rows) {
    if (processor.get_request_log().find_request({.request_id = key.request_id}) != nullptr) {
      const std::vector<KillAuditRow> rows = processor.list_kill_audit_rows(key, 1);
      checks_.require(!rows.empty() && rows[0].key == key && rows[0].text == text,
                      Check::kDurableAck,
                      "a replica has applied the kill {} but lacks its audit row", key.request_id);
    }
  }
}

void CommitObserver::check_quorum(NodeId node_id, const Group& group, LogPosition position) const {
  const auto copy_count = std::ranges::count_if(
      group.highest_positions, [&](LogPosition highest) { return highest >= position; });
  checks_.require(
      copy_count >= 2, Check::kDurableAck, "{} {} committed entry {} of view {} with only {} copy",
      get_role_name(node_id.role), node_id.index, position.index, position.view, copy_count);
}

void CommitObserver::apply_engine_command(EngineId engine_id, Command command, EntryTime time) {
  ModelEngine& engine = engines_[to_underlying(engine_id)];
  engine.set_entry_time(time);
  engine.set_rule_version(command.rule_version);
  std::set<NodeId>& open_peers = groups_[to_underlying(engine_id)].open_peers;
  const NodeId peer = get_command_peer(command.tag);
  const CommandType type = get_command_type(command.tag);
  auto take_progress = [index = std::size_t{0},
                        progresses = pacers_.empty()
                                         ? std::vector<AuctionProgress>{}
                                         : pacers_[to_underlying(engine_id)].apply_command(
                                               command, time)]() mutable {
    return progresses.empty() ? AuctionProgress{} : std::move(progresses.at(index++));
  };
  if ((type == CommandType::kOpen || type == CommandType::kClose) && open_peers.erase(peer) > 0) {
    engine.on_channel_closed(peer, take_progress());
  }
  if (type == CommandType::kOpen) {
    open_peers.insert(peer);
  } else if (type == CommandType::kPeerSilent) {
    engine.on_peer_silent(peer, take_progress());
  } else if (type == CommandType::kTimer) {
    engine.on_timer(take_progress());
  } else if (type == CommandType::kMessages) {
    history_.get_router().on_engine_messages(engine_id, peer, command.body, time.log);
    while (!command.body.empty()) {
      engine.on_message(peer, consume_message(command.body), take_progress());
    }
  }
}

void CommitObserver::observe_event(const StreamEvent& event) {
  if (const StreamEvent* const expected = truth_.find_event(event.sequence)) {
    checks_.require(event == *expected, Check::kExactBalance,
                    "sequence {} has two different events", event.sequence);
    return;
  }
  checks_.require(event.sequence == truth_.get_last_sequence() + 1, Check::kExactBalance,
                  "event {} follows event {}", event.sequence, truth_.get_last_sequence());
  history_.get_router().on_stream_event(event);
  stream_.on_event(event);
}

}  // namespace kestrel::simulation
