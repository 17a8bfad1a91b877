#include "migrate/migration.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "config/genesis_file.h"
#include "migrate/checkpoint_conversion.h"
#include "migrate/conversion.h"
#include "migrate/installation.h"
#include "replication/restart_rule.h"
#include "storage/posix_disk.h"
#include "storage/posix_open_file.h"

namespace kestrel::migrate {
namespace {

namespace fs = std::filesystem;
using replication::Integrity;

constexpr FileNamePattern kLedgerNames{"ledgers", "checkpoint"};
constexpr std::uint32_t kV1LedgerVersion = 2;  // The next one begins with a StreamPosition.

/// Reads only each file's checksum and version, because every start of an account service calls it.
std::vector<std::uint64_t> list_v1_ledger_sequences(const fs::path& directory) {
  using Prefix = std::array<std::uint32_t, 2>;
  const auto disk = open_posix_disk_reader(directory);
  auto sequences =
      disk.and_then([](const auto& reader) { return kLedgerNames.list_numbers(*reader); })
          .value_or(std::vector<std::uint64_t>{});
  std::erase_if(sequences, [&](std::uint64_t sequence) {
    const auto prefix =
        (*disk)->read_file_prefix(kLedgerNames.format_name(sequence), sizeof(Prefix));
    return !prefix || prefix->size() < sizeof(Prefix) ||
           load_value<Prefix>(*prefix)[1] != kV1LedgerVersion;
  });
  return sequences;
}

bool needs_migration(const fs::path& directory) {
  return is_being_installed(directory) || has_v1_data(directory);
}

bool is_migrated(const fs::path& directory) {
  const auto state = read_state_file(directory);
  return state && state->version >= kMigratedStateVersion;
}

class GroupMigration {
 public:
  GroupMigration(const Deployment& deployment, NodeId group, std::vector<std::string>& messages)
      : deployment_{deployment}, group_{group}, messages_{messages} {}

  Result<> migrate(const ReplicaDirectories& directories) {
    KESTREL_RETURN_IF_ERROR(lock_directories(directories));
    if (std::ranges::none_of(paths_, is_being_installed)) {
      KESTREL_RETURN_IF_ERROR(check_none_is_migrated());
      KESTREL_RETURN_IF_ERROR(stage_files());
    }
    KESTREL_RETURN_IF_ERROR(install_staged_files(paths_));
    for (const fs::path& path : paths_) {
      if (fs::exists(path / kOriginalsName)) {
        messages_.push_back(
            fmt::format("Migrated {}. Its subdirectory {} has the old files, and may be deleted.",
                        path.string(), kOriginalsName));
      }
    }
    return {};
  }

 private:
  /// A missing directory counts as an empty disk.
  Result<> lock_directories(const ReplicaDirectories& directories) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      const NodeId node_id = get_replica(group_, index);
      const auto entry = directories.find(node_id);
      if (entry == directories.end()) {
        return make_error(
            "{} is on another host; stop every node, copy its data directory here, and pass that "
            "to "
            "`kestrel migrate DIR --source`",
            format_node_name(node_id));
      }
      if (fs::exists(entry->second)) {
        auto lock = lock_path(entry->second, O_RDONLY | O_DIRECTORY);
        KESTREL_RETURN_IF_ERROR(lock);
        locks_.push_back(std::move(*lock));
        node_ids_.push_back(node_id);
        paths_.push_back(entry->second);
      }
    }
    return {};
  }

  /// A majority can refill the third directory. No conversion can combine both formats' histories.
  [[nodiscard]] Result<> check_none_is_migrated() const {
    const auto migrated_count = std::ranges::count_if(paths_, is_migrated);
    if (migrated_count == 0) {
      return {};
    }
    const auto is_in_minority = [&](const fs::path& path) {
      return is_migrated(path) == (migrated_count == 1);
    };
    return make_error(
        "{} of the group's three directories {} migrated already; replace {} by its {}, or move it "
        "aside",
        migrated_count, migrated_count == 1 ? "is" : "are",
        std::ranges::find_if(paths_, is_in_minority)->string(),
        migrated_count == 1 ? "original" : "migrated copy");
  }

  Result<> open_replicas(const Genesis& genesis) {
    statuses_.fill({.integrity = Integrity::kEmpty});
    for (std::size_t index = 0; index < paths_.size(); ++index) {
      const NodeId node_id = node_ids_[index];
      auto replica = OldReplica::open(paths_[index], genesis);
      KESTREL_RETURN_IF_ERROR(replica);
      if (const auto& record = replica->record;
          record && (record->node_id != node_id || record->has_diverged)) {
        return make_error("{} has diverged, or is not of {}; move it aside", paths_[index].string(),
                          format_node_name(node_id));
      }
      statuses_[node_id.replica_index] =
          replica->assess_status(deployment_.find_node(node_id)->marker_path);
      replicas_.push_back(std::move(*replica));
    }
    return {};
  }

  /// The rule of an election: the most recent log must have every committed entry.
  [[nodiscard]] Result<> check_log_is_complete() const {
    if (std::ranges::count(statuses_, Integrity::kIntact, &replication::Status::integrity) >=
        kReplicaCount - 1) {
      return {};
    }
    return replication::check_group_restart(statuses_).map_error([](const Error& error) {
      return Error{error.message +
                   "; start and stop the cluster with the release that ran last or, if that stays "
                   "blocked, run `kestrel cluster new-generation`"};
    });
  }

  Result<> stage_files() {
    const auto genesis = load_genesis(deployment_);
    KESTREL_RETURN_IF_ERROR(genesis);
    KESTREL_RETURN_IF_ERROR(open_replicas(*genesis));
    KESTREL_RETURN_IF_ERROR(check_log_is_complete());
    auto conversion = Conversion::replay(group_, deployment_.cluster, *genesis, replicas_, true);
    KESTREL_RETURN_IF_ERROR(conversion);
    for (std::size_t index = 0; index < paths_.size(); ++index) {
      const auto staging_path = create_staging_directory(paths_[index]);
      KESTREL_RETURN_IF_ERROR(staging_path);
      const auto holes = conversion->write_directory(*staging_path);
      KESTREL_RETURN_IF_ERROR(holes);
      for (const SequenceRange& hole :
           index == 0 ? std::span{*holes} : std::span<const SequenceRange>{}) {
        messages_.push_back(fmt::format(
            "No replica has the events {} to {}. Balances include them, but exports will not.",
            hole.after + 1, hole.last));
      }
      KESTREL_RETURN_IF_ERROR(write_state_file(
          *staging_path, make_record(index, *genesis, conversion->get_position())));
    }
    return {};
  }

  /// Every replica now has the whole log, as after a clean stop in the highest view.
  [[nodiscard]] StateRecord make_record(std::size_t index, const Genesis& genesis,
                                        LogPosition position) const {
    const std::uint64_t view = std::ranges::max(statuses_, {}, &replication::Status::view).view;
    // Its low half changes, so that no old marker describes the new files.
    const std::uint64_t log_id =
        replicas_[index].record.value_or(StateRecord{genesis.id}).log_id ^ 1;
    return {.log_id = log_id,
            .view = view,
            .voter_view = view,
            .last_view = position.view,
            .last_index = position.index,
            .node_id = node_ids_[index],
            .generation = genesis.generation,
            .integrity = Integrity::kClosed,
            .log_version = 2,
            .genesis_id = genesis.id};
  }

  static Result<> write_state_file(const fs::path& directory, const StateRecord& record) {
    return open_posix_disk(directory, directory / "marker").and_then([&](const auto& disk) {
      return replace_checksummed_file(*disk, kStateFileName, kMigratedStateVersion,
                                      to_bytes(record));
    });
  }

  const Deployment& deployment_;
  NodeId group_;
  std::vector<std::string>& messages_;
  // These four are parallel, and omit the missing directories.
  std::vector<NodeId> node_ids_;
  std::vector<fs::path> paths_;
  std::vector<FileDescriptor> locks_;
  std::vector<OldReplica> replicas_;
  replication::GroupStatus statuses_;
};

}  // namespace

Result<> check_is_migrated(const fs::path& directory) {
  return needs_migration(directory)
             ? make_error("{} has data of format 1; stop every node and run `kestrel migrate`",
                          directory.string())
             : Result<>{};
}

Result<std::vector<std::string>> migrate_groups(const Deployment& deployment,
                                                const ReplicaDirectories& directories) {
  std::vector<std::string> messages;
  for (const auto& [node_id, directory] : directories) {
    if (needs_migration(directory)) {
      const Result<> result =
          GroupMigration{deployment, get_replica(node_id, 0), messages}.migrate(directories);
      if (!result) {
        return make_error("cannot migrate {} from format 1: {}", directory.string(),
                          result.error().message);
      }
    }
  }
  return messages;
}

Result<> migrate_ledgers(const fs::path& directory) {
  const std::vector<std::uint64_t> sequences = list_v1_ledger_sequences(directory);
  if (sequences.empty()) {
    return {};
  }
  const auto disk = open_posix_disk(directory, directory / "marker");
  KESTREL_RETURN_IF_ERROR(disk);
  fs::create_directories(directory / kOriginalsName);
  for (const std::uint64_t sequence : sequences) {
    const std::string name = kLedgerNames.format_name(sequence);
    const auto file = read_checksummed_file(**disk, name, kV1LedgerVersion);
    if (!file || file->status != FileStatus::kValid) {
      continue;  // The account service reports it.
    }
    ByteBuffer payload;
    append_value(payload, StreamPosition{.sequence = Sequence{sequence}});
    append_bytes(payload, convert_v1_ledgers(file->payload));
    fs::copy_file(directory / name, directory / kOriginalsName / name,
                  fs::copy_options::overwrite_existing);
    KESTREL_RETURN_IF_ERROR(replace_checksummed_file(**disk, name, kV1LedgerVersion + 1, payload));
  }
  return {};
}

}  // namespace kestrel::migrate
