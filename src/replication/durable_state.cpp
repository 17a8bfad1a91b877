#include "replication/durable_state.h"

#include <algorithm>

#include "storage/checksummed_file.h"

namespace kestrel::replication {
namespace {

constexpr const char* kFileName = "replica.state";

}  // namespace

Result<> DurableState::open(LogPosition last_position, bool is_log_corrupt) {
  const auto file = read_file();
  KESTREL_RETURN_IF_ERROR(file);
  const auto marker = read_marker();
  integrity_ = assess_integrity(*file, marker, last_position, is_log_corrupt);

  record_ = file->value_or(Record{.journal_id = group_.node.nonce,
                                  .node_id = group_.node.node_id,
                                  .generation = group_.node.genesis.generation});
  record_.position = {};
  record_.view = std::max(record_.view, last_position.view);
  if (marker) {
    record_.view = std::max(record_.view, marker->view);
    record_.voter_view = std::max(record_.voter_view, marker->voter_view);
  }
  marker_.position = last_position;
  store_state();
  return wait_for_write();
}

Result<std::optional<DurableState::Record>> DurableState::read_file() {
  const auto file = read_checksummed_file(disk_, kFileName, kReplicationFormatVersion);
  KESTREL_RETURN_IF_ERROR(file);
  if (file->status == FileStatus::kCorrupt) {
    group_.metrics.corruptions.add();
  }
  Bytes payload = file->payload;
  const auto record = consume_value<Record>(payload);
  const std::uint8_t generation = group_.node.genesis.generation;
  if (record && (record->node_id != group_.node.node_id || record->generation != generation)) {
    return make_error("the data directory belongs to {} in generation {}, not {} in generation {}",
                      format_node_name(record->node_id), record->generation, group_.name,
                      generation);
  }
  if (record && record->has_diverged) {
    return make_error(
        "the stored state differs from both peers'; move the data directory away and restart");
  }
  return record;
}

std::optional<DurableState::Record> DurableState::read_marker() const {
  const ByteBuffer buffer = disk_.read_marker();
  Bytes bytes = buffer;
  const auto marker = consume_value<Record>(bytes);
  const bool is_applicable = marker && marker->version == kReplicationFormatVersion &&
                             marker->generation == group_.node.genesis.generation;
  return is_applicable ? marker : std::nullopt;
}

Integrity DurableState::assess_integrity(const std::optional<Record>& file,
                                         const std::optional<Record>& marker,
                                         LogPosition last_position, bool is_log_corrupt) {
  const Record expected = marker.value_or(file.value_or(Record{}));
  if (expected.integrity == Integrity::kEmpty) {
    return Integrity::kEmpty;
  }
  const bool is_complete = file && !is_log_corrupt && file->integrity != Integrity::kDamaged &&
                           file->journal_id == expected.journal_id && file->view >= expected.view &&
                           last_position >= expected.position;
  return is_complete ? expected.integrity : Integrity::kDamaged;
}

void DurableState::poll() {
  if (!write_operation_ || !disk_.is_complete(*write_operation_)) {
    return;
  }
  write_operation_.reset();
  const LogPosition position = marker_.position;
  marker_ = record_;
  marker_.integrity = integrity_;
  mark_position(position);
}

void DurableState::enter_view(std::uint64_t view) {
  KESTREL_ASSERT(view > record_.view, "view {} <= current view {}", view, record_.view);
  record_.view = view;
  store_state();
}

void DurableState::become_voter() {
  integrity_ = Integrity::kIntact;
  store_state();
}

void DurableState::mark_position(LogPosition position) {
  marker_.position = position;
  disk_.write_marker(to_bytes(marker_));
}

Result<> DurableState::record_clean_stop(LogPosition last_position) {
  if (!is_voter()) {
    return {};  // A clean stop does not restore what was lost before it.
  }
  record_.integrity = Integrity::kSynced;
  record_.position = last_position;
  write_file();
  return wait_for_write();
}

Result<> DurableState::record_divergence() {
  record_.has_diverged = true;
  write_file();
  return wait_for_write();
}

void DurableState::store_state() {
  record_.integrity = integrity_;
  if (is_voter()) {
    const bool is_fsync = group_.config.durability == Durability::kFsync;
    record_.integrity = is_fsync ? Integrity::kSynced : Integrity::kUnsynced;
    record_.voter_view = record_.view;
  }
  write_file();
}

void DurableState::write_file() {
  ByteBuffer payload;
  append_value(payload, record_);
  write_operation_ = write_checksummed_file(disk_, kFileName, kReplicationFormatVersion,
                                            std::move(payload), DiskQueue::kUrgent);
}

Result<> DurableState::wait_for_write() {
  KESTREL_RETURN_IF_ERROR(disk_.wait_for(*write_operation_));
  poll();
  return {};
}

}  // namespace kestrel::replication
