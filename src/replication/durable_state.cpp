#include "replication/durable_state.h"

#include <algorithm>
#include <cstring>

#include "storage/checksummed_file.h"

namespace kestrel::replication {
namespace {

constexpr const char* kFileName = "replica.state";
constexpr VersionRange kVersions{1, kReplicationFormatVersion};
constexpr Duration kRetryInterval = 100ms;

}  // namespace

Result<std::optional<DurableState::Record>> DurableState::read_file_record(DiskReader& disk) {
  return read_checksummed_file(disk, kFileName, kVersions).map([](const ChecksummedFile& file) {
    return decode_record(file.payload, 0);
  });
}

std::optional<DurableState::Record> DurableState::read_marker_record(Bytes marker_header) {
  return decode_record(Marker::read_record(marker_header), 0);
}

Result<> DurableState::load_file() {
  const auto file = read_checksummed_file(disk_, kFileName, kVersions);
  KESTREL_RETURN_IF_ERROR(file);
  if (file->status == FileStatus::kCorrupt) {
    group_.metrics.corruptions.add();
  }
  loaded_file_ = decode_record(file->payload);
  return check_owner(loaded_file_);
}

Result<> DurableState::check_file() const {
  return read_checksummed_file(disk_, kFileName, kVersions).and_then([this](const auto& file) {
    return check_owner(decode_record(file.payload));
  });
}

Result<> DurableState::check_owner(const std::optional<Record>& file) const {
  if (!file) {
    return {};
  }
  const Record& record = *file;
  const std::uint8_t generation = group_.node.genesis.generation;
  if (record.node_id != group_.node.node_id || record.generation != generation) {
    return make_error("the data directory belongs to {} in generation {}, not {} in generation {}",
                      format_node_name(record.node_id), record.generation, group_.name, generation);
  }
  KESTREL_RETURN_IF_ERROR(group_.check_genesis_id(record.genesis_id));
  if (record.has_diverged) {
    return make_error(
        "the stored state has diverged, as an earlier process logged; move the data directory "
        "away and restart");
  }
  return {};
}

std::optional<DurableState::Record> DurableState::decode_record(Bytes bytes,
                                                                std::uint64_t v1_genesis_id) {
  if (bytes.size() != sizeof(Record) && bytes.size() != offsetof(Record, genesis_id)) {
    return std::nullopt;
  }
  Record record{.genesis_id = v1_genesis_id};
  std::memcpy(static_cast<void*>(&record), bytes.data(), bytes.size());
  return record;
}

std::optional<DurableState::Record> DurableState::read_marker() const {
  const auto marker = decode_record(marker_.read_record());
  const bool is_applicable = marker && marker->genesis_id == group_.genesis_id &&
                             marker->generation == group_.node.genesis.generation;
  return is_applicable ? marker : std::nullopt;
}

void DurableState::assess_log(LogPosition last_position, std::optional<LogPosition> marked_position,
                              bool is_log_corrupt) {
  const auto marker = read_marker();
  Record expected = marker.value_or(loaded_file_.value_or(Record{}));
  if (marker && marked_position) {
    expected.last_view = marked_position->view;
    expected.last_index = marked_position->index;
  } else if (!marker && expected.integrity == Integrity::kSynced && expected.last_index > 0) {
    expected.integrity = Integrity::kClosed;  // Format 1 shows a clean stop by its position.
  }
  integrity_ = assess_integrity(expected, last_position, is_log_corrupt);

  const Record file = loaded_file_.value_or(Record{.log_id = group_.node.nonce});
  record_ = {.log_id = file.log_id,
             .view = std::max({file.view, expected.view, last_position.view}),
             .voter_view = std::max(file.voter_view, expected.voter_view),
             .node_id = group_.node.node_id,
             .generation = group_.node.genesis.generation,
             .genesis_id = group_.genesis_id};
  write_marker();
}

Integrity DurableState::assess_integrity(const Record& expected, LogPosition last_position,
                                         bool is_log_corrupt) const {
  if (expected.integrity == Integrity::kEmpty) {
    return Integrity::kEmpty;
  }
  const auto& file = loaded_file_;
  const bool is_complete = file && !is_log_corrupt && file->integrity != Integrity::kDamaged &&
                           file->log_id == expected.log_id && file->view >= expected.view &&
                           last_position >= LogPosition{expected.last_view, expected.last_index};
  return is_complete ? expected.integrity : Integrity::kDamaged;
}

Result<> DurableState::replace_file() {
  update_record();
  KESTREL_RETURN_IF_ERROR(
      replace_checksummed_file(disk_, kFileName, kReplicationFormatVersion, to_bytes(record_)));
  auto file = disk_.open_writable_file(kFileName);
  KESTREL_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  write_marker();
  return file_->sync();  // The first sync of an open file also syncs its directory.
}

void DurableState::poll() {
  if (!write_result_ || !disk_.is_complete(write_operation_)) {
    return;
  }
  if (write_result_->has_value()) {
    write_result_ = nullptr;
    write_error_.reset();
    write_marker();
    return;
  }
  write_error_ = write_result_->error();
  if (group_.active_time >= retry_time_) {
    retry_time_ = group_.active_time + kRetryInterval;
    start_write();
  }
}

void DurableState::enter_view(std::uint64_t view) {
  KESTREL_ASSERT(view > record_.view, "view {} <= current view {}", view, record_.view);
  record_.view = view;
  update_record();
  start_write();
}

void DurableState::become_voter() {
  integrity_ = Integrity::kIntact;
  update_record();
  start_write();
}

Result<> DurableState::record_clean_stop(LogPosition last_position) {
  if (!is_voter()) {
    return {};  // A clean stop does not restore what was lost before it.
  }
  record_.integrity = Integrity::kClosed;
  record_.last_view = last_position.view;
  record_.last_index = last_position.index;
  return write_and_wait();
}

Result<> DurableState::record_divergence() {
  record_.has_diverged = true;
  return write_and_wait();
}

void DurableState::update_record() {
  record_.integrity = integrity_;
  if (is_voter()) {
    const bool is_fsync = group_.is_fsync();
    record_.integrity = is_fsync ? Integrity::kSynced : Integrity::kUnsynced;
    record_.voter_view = record_.view;
  }
}

void DurableState::write_marker() {
  Record record = record_;
  record.integrity = integrity_;
  marker_.write_record(to_bytes(record));
}

/// Overwrites the file, which is within one sector. Elections wait for this, and unlike a rename it
/// does not wait for the file system's journal.
void DurableState::start_write() {
  write_result_ = std::make_shared<Result<>>();
  const auto write_file = [file = file_, record = record_, result = write_result_] {
    const ByteBuffer content = encode_checksummed_file(kReplicationFormatVersion, to_bytes(record));
    *result = file->write(0, content).and_then([&] { return file->sync(); });
  };
  write_operation_ = disk_.run_task(write_file, DiskQueue::kUrgent);
  disk_.wake_queue(DiskQueue::kUrgent);
}

Result<> DurableState::write_and_wait() {
  start_write();
  disk_.wait_for(write_operation_);
  Result<> result = *write_result_;
  poll();
  return result;
}

}  // namespace kestrel::replication
