#include "standby/follower.h"

#include <algorithm>

#include "replication/log_replay.h"

namespace kestrel::standby {

using namespace replication;

namespace {

constexpr FileNamePattern kCheckpointNames{kStateCheckpointName, "checkpoint"};

Result<> check_genesis_id(const LogCursor& cursor, const Genesis& genesis) {
  if (cursor.context.genesis_id != 0 && cursor.context.genesis_id != genesis.id) {
    return make_error(
        "the log belongs to another cluster or generation: its genesis id is {:016x}, not {:016x}",
        cursor.context.genesis_id, genesis.id);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Follower>> Follower::open(Disk& disk, const ClusterConfig& config,
                                                 const Genesis& genesis, bool skips_bad_sectors) {
  TolerantReader tolerant_reader{disk};
  DiskReader& reader = skips_bad_sectors ? static_cast<DiskReader&>(tolerant_reader) : disk;
  const auto log_end = find_last_stored_cursor(reader);
  KESTREL_RETURN_IF_ERROR(log_end);
  KESTREL_RETURN_IF_ERROR(check_genesis_id(*log_end, genesis));
  auto journal = JournalCopy::open(disk, config, genesis);
  KESTREL_RETURN_IF_ERROR(journal);
  std::unique_ptr<Follower> follower{
      new Follower{disk, config, genesis, std::move(*journal), skips_bad_sectors}};
  const auto checkpoint = read_newest_checkpoint(reader, kStateCheckpointName, kCheckpointVersions);
  KESTREL_RETURN_IF_ERROR(checkpoint);
  if (*checkpoint) {
    follower->checkpoint_index_ = (*checkpoint)->index;
    follower->start_sequence_ = StreamState::read_last_sequence((*checkpoint)->payload);
  }
  KESTREL_RETURN_IF_ERROR(follower->start_when_journal_is_complete());
  return follower;
}

Follower::Follower(Disk& disk, const ClusterConfig& config, const Genesis& genesis,
                   JournalCopy journal, bool skips_bad_sectors)
    : disk_{disk},
      log_reader_{skips_bad_sectors ? static_cast<DiskReader&>(tolerant_reader_) : disk},
      journal_{std::move(journal)},
      context_{make_sequencer_node(), 1, config, genesis, transport_, metrics_},
      sequencer_{context_, channels_,
                 [this](EventSpan events) {
                   if (journal_result_) {
                     journal_result_ = journal_.append_events(events);
                   }
                 }},
      start_sequence_{get_generation_range(genesis.generation).after} {}

CopyRequest Follower::make_request(std::uint64_t max_size) const {
  const SequenceRange range = get_missing_range();
  return {context_.genesis.id, log_end_.index + 1, range.is_empty() ? SequenceRange{} : range,
          max_size};
}

Result<> Follower::apply_reply(const ReplyHeader& header, Bytes payload) {
  const SequenceRange missing_range = get_missing_range();
  if (header.kind == ReplyKind::kEvents && missing_range.contains(header.covered_sequence)) {
    KESTREL_RETURN_IF_ERROR(journal_.append_blocks(payload, header.covered_sequence));
    KESTREL_RETURN_IF_ERROR(start_when_journal_is_complete());
  } else if (header.kind == ReplyKind::kCheckpoint && missing_range.is_empty()) {
    KESTREL_RETURN_IF_ERROR(accept_checkpoint(payload));
    KESTREL_RETURN_IF_ERROR(start_when_journal_is_complete());
  } else if (header.kind == ReplyKind::kEntries && missing_range.is_empty()) {
    KESTREL_RETURN_IF_ERROR(append_entries(payload));
  } else {
    return make_error("a reply of kind {} does not answer the request", to_underlying(header.kind));
  }
  // A promotion continues this state's day, which the source may have ended and trimmed.
  const Sequence day_start = sequencer_.get_trading_day().start_sequence.value_or(Sequence{});
  return journal_.trim_through(
      std::min({header.trimmed_sequence, checkpoint_sequence_, day_start}));
}

Result<> Follower::replace_log() {
  KESTREL_RETURN_IF_ERROR(store_state());
  KESTREL_RETURN_IF_ERROR(remove_segments_from(disk_, 0));
  return take_checkpoint();
}

// It is stored only once the journal reaches it, so that no promotion finds a hole before it.
Result<> Follower::accept_checkpoint(Bytes payload) {
  if (payload.size() < sizeof(LogCursor) + 2 * sizeof(std::uint64_t)) {
    return make_error("the checkpoint has only {} bytes", payload.size());
  }
  CheckpointImage image{{payload.begin(), payload.end()}};
  if (image.get_cursor().index <= log_end_.index) {
    return make_error("checkpoint {} does not follow index {}", image.get_cursor().index,
                      log_end_.index);
  }
  KESTREL_RETURN_IF_ERROR(check_genesis_id(image.get_cursor(), context_.genesis));
  KESTREL_RETURN_IF_ERROR(image.check_support(machine_));
  start_sequence_ = StreamState::read_last_sequence(payload);
  received_checkpoint_ = std::move(image);
  return {};
}

// The log's end may be unsynced after a crash, so a checkpoint replaces it.
Result<> Follower::start_when_journal_is_complete() {
  if (!get_missing_range().is_empty()) {
    return {};
  }
  if (const auto image = std::exchange(received_checkpoint_, std::nullopt)) {
    KESTREL_RETURN_IF_ERROR(store_checkpoint(image->get_cursor().index, image->bytes));
    KESTREL_RETURN_IF_ERROR(remove_segments_from(disk_, 0));  // A gap would follow them.
  }
  const auto log_end = replay_stored_log(log_reader_, machine_);
  KESTREL_RETURN_IF_ERROR(log_end);
  KESTREL_RETURN_IF_ERROR(journal_result_);
  log_end_ = *log_end;
  return take_checkpoint();
}

// They are applied first, so that the log has no entry that this release or config cannot replay.
Result<> Follower::append_entries(Bytes entries) {
  if (entries.empty()) {
    return {};
  }
  LogCursor end = log_end_;
  if (take_intact_entries(entries, end).size() != entries.size()) {
    return make_error("entry {} is corrupt, or continues another history", end.index + 1);
  }
  KESTREL_RETURN_IF_ERROR(check_genesis_id(end, context_.genesis));
  LogCursor cursor = log_end_;
  for (Bytes remainder = entries; const auto entry = consume_entry(remainder);) {
    const LogCursor previous = cursor;
    cursor.advance(*entry);
    KESTREL_RETURN_IF_ERROR(replay_entry(machine_, previous, cursor, *entry));
  }
  KESTREL_RETURN_IF_ERROR(journal_result_);
  KESTREL_RETURN_IF_ERROR(log_.write({.segment = segment_start_,
                                      .previous = log_end_,
                                      .parts = {entries, Bytes{}},
                                      .is_rewind = log_end_.index == segment_start_.index,
                                      .should_sync = true,
                                      .active_version = end.context.rule_version}));
  log_end_ = end;
  synced_sequence_ = sequencer_.get_sequencer().get_state().get_last_sequence();
  return end.offset - segment_start_.offset < context_.config.replication.checkpoint_interval_bytes
             ? Result<>{}
             : take_checkpoint();
}

Result<> Follower::take_checkpoint() {
  KESTREL_RETURN_IF_ERROR(log_end_.index > checkpoint_index_ ? store_state() : journal_.sync());
  segment_start_ = log_end_;
  synced_sequence_ = sequencer_.get_sequencer().get_state().get_last_sequence();
  checkpoint_sequence_ = synced_sequence_;
  return {};
}

Result<> Follower::store_state() {
  CheckpointWriter image;
  CheckpointImage::write_header(image, log_end_, {});
  machine_.save_state(image);
  return store_checkpoint(log_end_.index, image.take_bytes());
}

/// Like a replica, it keeps the previous checkpoint and the log after that.
Result<> Follower::store_checkpoint(std::uint64_t index, Bytes image) {
  KESTREL_RETURN_IF_ERROR(journal_.sync());
  KESTREL_RETURN_IF_ERROR(replace_checksummed_file(disk_, kCheckpointNames.format_name(index),
                                                   kCheckpointVersions.newest, image));
  const std::uint64_t previous_index = std::exchange(checkpoint_index_, index);
  const auto stored_indexes = kCheckpointNames.list_numbers(disk_);
  KESTREL_RETURN_IF_ERROR(stored_indexes);
  for (const std::uint64_t stored_index : *stored_indexes) {
    if (stored_index != index && stored_index != previous_index) {
      KESTREL_RETURN_IF_ERROR(disk_.unlink_file(kCheckpointNames.format_name(stored_index)));
    }
  }
  return remove_segments_through(disk_, previous_index);
}

}  // namespace kestrel::standby
