#include "replication/durable_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "storage/checksummed_file.h"
#include "storage/tolerant_reader.h"

namespace kestrel::replication {
namespace {

constexpr const char* kFileName = "replica.state";
/// Releases without RuleVersion::kRelease040 refuse this version, which a replica stores before it
/// appends an entry. Later releases keep it, because the log itself names their rules.
constexpr std::uint32_t kFileVersion = 5;
constexpr VersionRange kVersions{2, kFileVersion};
constexpr Duration kRetryInterval = 100ms;
constexpr std::uint64_t kDirectoryIdMask = 0xFFFF'FFFF'0000'0000;
/// After the record, a marker has the `log_id` that its process stores once it votes.
constexpr std::size_t kMarkerRecordSize = sizeof(DurableState::Record) + sizeof(std::uint64_t);
/// A Witness can follow that, and make an intact replica wait. Release 0.4.0 ignores such a marker.
constexpr std::size_t kWitnessMarkerSize = kMarkerRecordSize + sizeof(Witness);
static_assert(kWitnessMarkerSize <= Marker::kMaxRecordSize);
constexpr const char* kWitnessFileName = "replica.witness";
constexpr std::uint32_t kWitnessFileVersion = 1;

}  // namespace

Result<std::optional<DurableState::Record>> DurableState::read_file_record(DiskReader& disk) {
  return read_checksummed_file(disk, kFileName, kVersions).map([](const ChecksummedFile& file) {
    return decode_record(file.payload);
  });
}

std::optional<DurableState::Record> DurableState::read_marker_record(Bytes marker_header) {
  return decode_record(Marker::read_record(marker_header));
}

bool DurableState::is_same_directory(const Record& first, const Record& second) {
  return ((first.log_id ^ second.log_id) & kDirectoryIdMask) == 0;
}

Result<> DurableState::load_file() {
  TolerantReader reader{disk_};
  const auto file = read_checksummed_file(reader, kFileName, kVersions);
  group_.record_read_error(reader.get_error());
  KESTREL_RETURN_IF_ERROR(file);
  if (file->status == FileStatus::kCorrupt) {
    group_.metrics.corruptions.add();
  }
  loaded_file_ = decode_record(file->payload);
  return check_owner(loaded_file_).and_then([&] {
    const Result<> result = load_witness_file(reader);
    group_.record_read_error(result ? std::nullopt : reader.get_error());
    return result;
  });
}

/// The file outlasts its stop, and is then for another `log_id`.
Result<> DurableState::load_witness_file(DiskReader& disk) {
  witness_.reset();
  if (!loaded_file_ || loaded_file_->integrity != Integrity::kClosed) {
    return {};
  }
  const auto file = read_checksummed_file(disk, kWitnessFileName, kWitnessFileVersion);
  KESTREL_RETURN_IF_ERROR(file);
  Bytes payload = file->payload;
  if (const auto witness = consume_value<Witness>(payload);
      witness && witness->log_id == loaded_file_->log_id) {
    witness_ = witness;
  }
  return {};
}

Result<> DurableState::check_file() const {
  TolerantReader reader{disk_};
  const auto file = read_checksummed_file(reader, kFileName, kVersions);
  group_.record_read_error(file ? std::nullopt : reader.get_error());
  KESTREL_RETURN_IF_ERROR(file);
  return check_owner(decode_record(file->payload));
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

std::optional<DurableState::Record> DurableState::decode_record(Bytes bytes) {
  const bool is_record = bytes.size() == sizeof(Record) || bytes.size() == kMarkerRecordSize ||
                         bytes.size() == kWitnessMarkerSize;
  return is_record ? std::optional{load_value<Record>(bytes)} : std::nullopt;
}

std::optional<DurableState::Record> DurableState::read_marker() const {
  const auto marker = decode_record(marker_.read_record());
  const bool is_applicable = marker && marker->genesis_id == group_.genesis_id &&
                             marker->generation == group_.node.genesis.generation;
  return is_applicable ? marker : std::nullopt;
}

bool DurableState::has_current_marker() const {
  const auto marker = read_marker();
  if (!marker || !loaded_file_) {
    return false;
  }
  // The marker's process may have ended between its writes of the file and of the marker.
  const Bytes bytes = marker_.read_record();
  return loaded_file_->log_id == marker->log_id ||
         (bytes.size() >= kMarkerRecordSize &&
          loaded_file_->log_id == load_value<std::uint64_t>(bytes.subspan(sizeof(Record))));
}

bool DurableState::has_foreign_marker() const {
  const auto marker = read_marker();
  return marker && (!loaded_file_ || !is_same_directory(*loaded_file_, *marker));
}

std::uint64_t DurableState::get_voter_log_id() const {
  return (record_.log_id & kDirectoryIdMask) | (group_.node.nonce & ~kDirectoryIdMask);
}

void DurableState::assess_log(LogPosition last_position, std::optional<LogPosition> marked_position,
                              bool is_log_corrupt) {
  const Record file = loaded_file_.value_or(Record{.log_id = group_.node.nonce});
  // Another directory's views and indexes may belong to another history. A directory that has lost
  // its log has no better record of the views in which this replica voted.
  const bool has_own_log = loaded_file_ && file.integrity != Integrity::kDamaged;
  const std::optional<Record> marker =
      has_own_log && has_foreign_marker() ? std::nullopt : read_marker();
  is_marker_obsolete_ = !has_current_marker();
  const Record expected = marker && (!is_marker_obsolete_ || !loaded_file_) ? *marker : file;
  const Record marked = marker.value_or(Record{});
  const LogPosition recorded_position{expected.last_view, expected.last_index};
  LogPosition required_position = recorded_position;
  // Only the newest voter's entries must still exist: a later view may have dropped the others.
  const bool is_newest_voter =
      marked.integrity == Integrity::kIntact && marked.voter_view >= file.voter_view;
  if (marker && (!is_marker_obsolete_ || is_newest_voter)) {
    const LogPosition end =
        marked_position.value_or(LogPosition{marked.last_view, marked.last_index});
    required_position = is_marker_obsolete_ ? std::max(end, recorded_position) : end;
  }
  const bool is_complete = has_own_log && !is_log_corrupt &&
                           file.view >= std::max(expected.view, marked.voter_view) &&
                           last_position >= required_position;
  const bool is_unused = expected.integrity == Integrity::kEmpty;
  integrity_ = is_complete || is_unused ? expected.integrity : Integrity::kDamaged;
  assess_witness();

  record_ = {.log_id = file.log_id,
             .view = std::max({file.view, marked.view, last_position.view}),
             .voter_view = std::max(file.voter_view, marked.voter_view),
             .node_id = group_.node.node_id,
             .generation = group_.node.genesis.generation,
             .genesis_id = group_.genesis_id};
  if (integrity_ == Integrity::kClosed) {  // Peers rely on it to have the whole of its last view.
    record_.last_view = recorded_position.view;
    record_.last_index = recorded_position.index;
  }
}

void DurableState::assess_witness() {
  const Bytes marker = marker_.read_record();
  if (is_voter() && marker.size() == kWitnessMarkerSize) {
    witness_ = load_value<Witness>(marker.subspan(kMarkerRecordSize));
  }
  is_witness_marked_ = is_voter();
  if (is_witness_marked()) {
    integrity_ = Integrity::kClosed;
  } else if (integrity_ != Integrity::kClosed) {
    witness_.reset();
  }
}

void DurableState::mark_assessment() {
  if (!is_marker_obsolete_) {
    write_marker();
  }
}

Result<> DurableState::replace_file() {
  update_record();
  KESTREL_RETURN_IF_ERROR(
      replace_checksummed_file(disk_, kFileName, kFileVersion, to_bytes(record_)));
  auto file = disk_.open_writable_file(kFileName);
  KESTREL_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  if (std::exchange(is_marker_obsolete_, false)) {
    marker_.invalidate();
  }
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
  witness_.reset();
  update_record();
  start_write();
}

Result<> DurableState::record_clean_stop(LogPosition last_position,
                                         std::optional<Witness> witness) {
  if (!is_voter()) {
    return {};  // A clean stop does not restore what was lost before it.
  }
  record_.integrity = Integrity::kClosed;
  record_.last_view = last_position.view;
  record_.last_index = last_position.index;
  witness_ = witness;
  is_witness_marked_ = true;
  KESTREL_RETURN_IF_ERROR(write_and_wait());
  // Only now does the marker keep the next process from voting without the witness.
  if (witness) {
    witness->log_id = record_.log_id;
    if (const Result<> result = replace_checksummed_file(disk_, kWitnessFileName,
                                                         kWitnessFileVersion, to_bytes(*witness));
        !result) {
      spdlog::warn("{}: no witness was recorded: {}", group_.name, result.error().message);
    }
  }
  return {};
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
    record_.log_id = get_voter_log_id();
    record_.last_view = 0;
    record_.last_index = 0;
  }
}

void DurableState::write_marker() {
  Record record = record_;
  record.integrity = is_witness_marked() ? Integrity::kIntact : integrity_;
  ByteBuffer bytes;
  append_value(bytes, record);
  append_value(bytes, get_voter_log_id());
  if (is_witness_marked()) {
    append_value(bytes, *witness_);
  }
  marker_.write_record(bytes);
}

/// Overwrites the file, which is within one sector. Elections wait for this, and unlike a rename it
/// does not wait for the file system's journal.
void DurableState::start_write() {
  write_result_ = std::make_shared<Result<>>();
  const auto write_file = [file = file_, record = record_, result = write_result_] {
    const ByteBuffer content = encode_checksummed_file(kFileVersion, to_bytes(record));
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
