#include "migrate/old_replica.h"

#include <algorithm>
#include <cstring>

#include "config/whole_file.h"
#include "migrate/v1_journal_reader.h"
#include "storage/marker_file.h"
#include "storage/posix_disk.h"

namespace kestrel::migrate {
namespace {

using replication::Integrity;

constexpr std::size_t kV1RecordSize = offsetof(StateRecord, genesis_id);

struct V1MarkerHeader {
  struct Slot {
    std::uint64_t size = 0;
    StateRecord record;
    std::array<std::byte, 64> padding{};
  };

  std::uint32_t version = 0;
  std::uint32_t write_count = 0;  // Selects the slot.
  std::array<std::byte, 56> boot_id{};
  std::array<Slot, 2> slots;
};
static_assert(sizeof(V1MarkerHeader) == 320);

std::optional<StateRecord> read_v1_marker(const std::filesystem::path& path) {
  std::string file = read_file_range(path, 0, sizeof(V1MarkerHeader)).value_or("");
  file.resize(kMarkerHeaderSize);  // The boot id has the same offset in the current header.
  const Bytes bytes = std::as_bytes(std::span{file});
  if (!has_current_boot_id(bytes)) {
    return std::nullopt;
  }
  const auto header = load_value<V1MarkerHeader>(bytes);
  const V1MarkerHeader::Slot& slot = header.slots[header.write_count % 2];
  return header.version == 1 && slot.size == kV1RecordSize ? std::optional{slot.record}
                                                           : std::nullopt;
}

bool has_v1_segment_files(DiskReader& disk) {
  const auto numbers = kV1SegmentNames.list_numbers(disk);
  return numbers && !numbers->empty();
}

Result<> check_owner(const OldReplica& replica, const Genesis& genesis) {
  const StateRecord record = replica.record.value_or(StateRecord{.generation = genesis.generation});
  for (const std::uint64_t id : {record.genesis_id, replica.log_end.cursor.context.genesis_id}) {
    if ((id != 0 && id != genesis.id) || record.generation != genesis.generation) {
      return make_error("{} belongs to another cluster or generation", replica.directory.string());
    }
  }
  return {};
}

}  // namespace

std::optional<StateFile> read_state_file(const std::filesystem::path& directory) {
  const auto file = open_posix_disk_reader(directory).and_then([](const auto& disk) {
    return read_checksummed_file(*disk, kStateFileName, {1, UINT32_MAX});
  });
  if (!file || file->payload.size() < kV1RecordSize) {
    return std::nullopt;
  }
  StateFile state{file->version};
  std::memcpy(static_cast<void*>(&state.record), file->payload.data(),
              std::min(file->payload.size(), sizeof(StateRecord)));
  return state;
}

bool has_v1_data(const std::filesystem::path& directory) {
  const auto state = read_state_file(directory);
  if (state && (state->version == 1 || state->version >= kMigratedStateVersion)) {
    return state->version == 1;
  }
  const auto disk = open_posix_disk_reader(directory);
  const auto names = disk.and_then([](const auto& reader) { return reader->list_files(); });
  const auto is_v1_journal_file = [](const std::string& name) {
    return parse_v1_generation(name).has_value();
  };
  return names && (std::ranges::any_of(*names, is_v1_journal_file) ||
                   has_v1_segment_files(**disk) || has_v1_entries(**disk));
}

Result<OldReplica> OldReplica::open(const std::filesystem::path& directory,
                                    const Genesis& genesis) {
  auto disk = open_posix_disk_reader(directory);
  KESTREL_RETURN_IF_ERROR(disk);
  OldReplica replica{directory, std::move(*disk)};
  const auto state = read_state_file(directory);
  replica.record = state ? std::optional{state->record} : std::nullopt;
  // An interrupted import has left segments of both formats. It ended with the state file.
  replica.has_v1_segments = state ? state->version == 1 : has_v1_segment_files(*replica.disk);
  const auto checkpoint = read_old_checkpoint(*replica.disk);
  KESTREL_RETURN_IF_ERROR(checkpoint);
  const auto end = visit_old_log(*replica.disk, replica.has_v1_segments,
                                 *checkpoint ? (*checkpoint)->get_cursor() : LogCursor{},
                                 [](const OldEntry& /*entry*/) { return true; });
  KESTREL_RETURN_IF_ERROR(end);
  replica.log_end = *end;
  KESTREL_RETURN_IF_ERROR(check_owner(replica, genesis));
  return replica;
}

replication::Status OldReplica::assess_status(const std::filesystem::path& marker_path) const {
  const LogPosition position = log_end.cursor.get_position();
  if (!record) {
    return {.integrity = Integrity::kEmpty, .view = position.view, .last_position = position};
  }
  const auto marker = read_v1_marker(marker_path);
  const bool has_marker = has_v1_segments && marker && marker->log_id == record->log_id &&
                          marker->integrity == Integrity::kIntact;
  const StateRecord& expected = has_marker ? *marker : *record;
  Integrity integrity = expected.integrity;
  if (integrity == Integrity::kSynced && expected.last_index > 0) {
    integrity = Integrity::kClosed;  // Format 1 shows a clean stop by its position.
  }
  const auto is_before = [&](const StateRecord& other) {
    return position < LogPosition{other.last_view, other.last_index};
  };
  if (integrity != Integrity::kEmpty && (log_end.is_corrupt || is_before(*record) ||
                                         is_before(expected) || expected.view > record->view)) {
    integrity = Integrity::kDamaged;
  }
  return {.integrity = integrity,
          .view = std::max({record->view, expected.view, position.view}),
          .voter_view = std::max(record->voter_view, expected.voter_view),
          .last_position = position};
}

}  // namespace kestrel::migrate
