#include "cluster/stored_replica.h"

#include "config/whole_file.h"
#include "replication/durable_state.h"
#include "replication/log_replay.h"
#include "replication/restart_rule.h"
#include "storage/marker_file.h"
#include "storage/posix_disk.h"

namespace kestrel {
namespace {

using replication::DurableState;
using replication::Integrity;
using replication::Status;

std::optional<DurableState::Record> find_record(const std::filesystem::path& directory) {
  return open_posix_disk_reader(directory)
      .and_then([](const auto& disk) { return DurableState::read_file_record(*disk); })
      .value_or(std::nullopt);
}

/// Empty files have no id, which `stored_id` shows as 0.
Result<> check_genesis_id(std::uint64_t stored_id, const Genesis& genesis) {
  if (stored_id != 0 && stored_id != genesis.id) {
    return make_error(
        "it belongs to another cluster or generation: its genesis id is {:016x}, not {:016x}",
        stored_id, genesis.id);
  }
  return {};
}

/// The integrity is that of a start without a marker.
Result<Status> read_file_status(const std::filesystem::path& directory, const Genesis& genesis) {
  const auto disk = open_posix_disk_reader(directory);
  if (!disk) {
    return make_error("empty");
  }
  const auto file_record = DurableState::read_file_record(**disk);
  KESTREL_RETURN_IF_ERROR(file_record);
  const auto& record = *file_record;
  if (!record || record->has_diverged) {
    return make_error("{}", record ? "diverged" : "empty");
  }
  return read_log_position(**disk, genesis).map([&](LogPosition position) {
    const bool is_damaged = position < LogPosition{record->last_view, record->last_index};
    return Status{.integrity = is_damaged ? Integrity::kDamaged : record->integrity,
                  .view = std::max(record->view, position.view),
                  .voter_view = record->voter_view,
                  .last_position = position};
  });
}

/// Returns the end of the log according to the marker, if the directory's last voter wrote it.
std::optional<LogPosition> find_marked_position(const NodeConfig& node) {
  const std::string file = read_whole_file(node.marker_path).value_or("");
  const Bytes bytes = std::as_bytes(std::span{file});
  const auto marked = DurableState::read_marker_record(bytes);
  const auto stored = find_record(node.data_directory);
  const bool is_current = marked && stored && marked->integrity == Integrity::kIntact &&
                          marked->log_id == stored->log_id && has_current_boot_id(bytes);
  return is_current ? replication::Marker::read_last_position(bytes) : std::nullopt;
}

}  // namespace

std::optional<NodeId> find_stored_node_id(const std::filesystem::path& directory) {
  const auto record = find_record(directory);
  return record ? std::optional{record->node_id} : std::nullopt;
}

MarkerStatus read_marker_status(const NodeConfig& node) {
  if (!is_replicated(node.id.role)) {
    return MarkerStatus::kUnneeded;
  }
  const std::string header = read_file_range(node.marker_path, 0, kMarkerHeaderSize).value_or("");
  const auto marked = DurableState::read_marker_record(std::as_bytes(std::span{header}));
  if (!marked || marked->integrity != Integrity::kIntact) {
    return MarkerStatus::kUnneeded;
  }
  const auto stored = find_record(node.data_directory);
  if (!stored) {
    return MarkerStatus::kDirectoryMissing;
  }
  if (!DurableState::is_same_directory(*stored, *marked)) {
    return MarkerStatus::kForeign;
  }
  return stored->integrity == Integrity::kClosed && stored->log_id == marked->log_id
             ? MarkerStatus::kStored
             : MarkerStatus::kUnstored;
}

Result<LogPosition> read_log_position(DiskReader& disk, const Genesis& genesis) {
  const auto record = DurableState::read_file_record(disk);
  KESTREL_RETURN_IF_ERROR(record);
  KESTREL_RETURN_IF_ERROR(check_genesis_id(*record ? (*record)->genesis_id : 0, genesis));
  const auto end = find_last_stored_cursor(disk);
  KESTREL_RETURN_IF_ERROR(end);
  KESTREL_RETURN_IF_ERROR(check_genesis_id(end->context.genesis_id, genesis));
  return end->get_position();
}

Result<LogPosition> read_intact_position(const std::filesystem::path& directory,
                                         const Genesis& genesis) {
  const auto status = read_file_status(directory, genesis);
  KESTREL_RETURN_IF_ERROR(status);
  if (status->integrity != Integrity::kClosed && status->integrity != Integrity::kSynced) {
    return make_error("{}", describe_integrity(status->integrity));
  }
  return status->last_position;
}

Status read_stored_status(const NodeConfig& node, const Genesis& genesis) {
  const auto marked_position = find_marked_position(node);
  auto status = read_file_status(node.data_directory, genesis);
  if (status && marked_position) {
    status->integrity = Integrity::kIntact;
    status->last_position = *marked_position;
  }
  return status.value_or(Status{.integrity = Integrity::kEmpty});
}

}  // namespace kestrel
