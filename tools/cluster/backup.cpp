#include "cluster/backup.h"

#include <algorithm>
#include <map>
#include <thread>

#include "admin/audit_mirror.h"
#include "cluster/new_generation.h"
#include "config/credentials.h"
#include "config/deployment_file.h"
#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "storage/posix_disk.h"
#include "stream/journal/trade_journal_reader.h"
#include "stream/server/journal_catalog.h"

// File system errors are exceptions here, whose messages name the paths.

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSecretsName = "secrets.toml";
constexpr const char* kGenesisName = "genesis.bin";
constexpr const char* kSequencerName = "sequencer";
constexpr const char* kAuditName = "audit";

/// Operators may delete that file once its passwords are distributed.
void copy_credentials(const fs::path& source, const fs::path& destination) {
  if (fs::exists(source / kCredentialsFileName)) {
    fs::copy_file(source / kCredentialsFileName, destination / kCredentialsFileName);
  }
}

/// Of two copies of an audit file, the shorter is a prefix of the longer.
void merge_audit_files(const fs::path& source, const fs::path& destination) {
  fs::create_directories(destination);
  for (const fs::path& path : fs::directory_iterator{source}) {
    const fs::path copy_path = destination / path.filename();
    if (path.extension() == ".jsonl" &&
        (!fs::exists(copy_path) || fs::file_size(copy_path) < fs::file_size(path))) {
      fs::copy_file(path, copy_path, fs::copy_options::overwrite_existing);
    }
  }
}

Result<> copy_audit_record(const LocalCluster& cluster, const fs::path& destination) {
  const Deployment& deployment = cluster.get_deployment();
  std::vector<NodeConfig> nodes = deployment.nodes;
  std::erase_if(nodes, [](const NodeConfig& node) { return node.id.role != Role::kAdmin; });
  bool has_copy = nodes.empty();
  for (const NodeConfig& node : nodes) {
    if (cluster.is_local_node(node.id) && fs::exists(node.data_directory)) {
      merge_audit_files(node.data_directory, destination);
      has_copy = true;
    }
  }
  const auto store = admin::AuditStore::open(destination, "");
  KESTREL_RETURN_IF_ERROR(store);
  for (const NodeConfig& node : nodes) {
    has_copy = admin::copy_audit_files(deployment, node, **store) || has_copy;
  }
  return has_copy ? Result<>{} : make_error("no admin node is on this host or answers");
}

/// Keeps a copy of a directory whose files are being appended to, renamed and removed.
class DirectoryMirror {
 public:
  DirectoryMirror(fs::path source, fs::path destination)
      : source_{std::move(source)}, destination_{std::move(destination)} {
    fs::create_directory(destination_);
  }

  /// Copies the files that have changed. The result may be inconsistent, so the caller verifies it.
  void copy_changes() {
    std::map<fs::path, Version> versions;
    for (const fs::directory_entry& entry : fs::directory_iterator{source_}) {
      try {
        const fs::path name = entry.path().filename();
        const Version version{entry.file_size(), entry.last_write_time()};
        if (versions_[name] != version) {
          fs::copy_file(entry, destination_ / name, fs::copy_options::overwrite_existing);
        }
        versions[name] = version;
      } catch (const fs::filesystem_error& error) {
        if (error.code() != std::errc::no_such_file_or_directory) {
          throw;
        }
      }
    }
    for (const auto& [name, version] : std::exchange(versions_, versions)) {
      if (!versions.contains(name)) {
        fs::remove(destination_ / name);
      }
    }
  }

 private:
  using Version = std::pair<std::uintmax_t, fs::file_time_type>;

  fs::path source_;
  fs::path destination_;
  std::map<fs::path, Version> versions_;
};

/// Reads every event that was not trimmed, so that a hole or a bad checksum fails the backup.
Result<> verify_journals(DiskReader& disk, const SurvivingState& state) {
  auto reader = TradeJournalReader::open(disk, get_generation(state.last_sequence));
  KESTREL_RETURN_IF_ERROR(reader);
  const Sequence trimmed_sequence = JournalCatalog::load_progress(disk).trimmed_sequence;
  for (const Sequence last : state.next_genesis.previous_last_sequences) {
    Sequence after = std::max(trimmed_sequence, get_generation_range(get_generation(last)).after);
    while (after < last) {
      if (const EventSpan events = reader->find_events(after + 1); !events.empty()) {
        after = events.back().sequence;
      } else if (std::ranges::binary_search(state.unjournaled_events, after + 1, {},
                                            &StreamEvent::sequence)) {
        after = after + 1;
      } else {
        return make_error("the trade journal lacks sequence {}", after + 1);
      }
    }
  }
  return {};
}

Result<Sequence> verify_copy(const Deployment& deployment, const Genesis& genesis,
                             const fs::path& directory, Sequence min_sequence) {
  const auto state = recover_surviving_state(deployment.cluster, genesis, {&directory, 1});
  KESTREL_RETURN_IF_ERROR(state);
  if (state->last_sequence < min_sequence) {
    return make_error("it ends at sequence {}, but {} is committed", state->last_sequence,
                      min_sequence);
  }
  const auto disk = open_posix_disk_reader(directory);
  KESTREL_RETURN_IF_ERROR(disk);
  KESTREL_RETURN_IF_ERROR(verify_journals(**disk, *state));
  return state->last_sequence;
}

Result<Sequence> copy_replica(const Deployment& deployment, const Genesis& genesis,
                              const fs::path& source, const fs::path& destination,
                              Sequence min_sequence) {
  constexpr int kMaxAttemptCount = 20;
  constexpr Duration kRetryInterval = 250ms;
  DirectoryMirror mirror{source, destination};
  for (int attempt = 1;; ++attempt) {
    mirror.copy_changes();
    auto sequence = verify_copy(deployment, genesis, destination, min_sequence);
    if (sequence) {
      return sequence;
    }
    if (attempt == kMaxAttemptCount) {
      return make_error("cannot copy {}: {}", source.string(), sequence.error().message);
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

struct ReplicaChoice {
  fs::path directory;
  Sequence min_sequence{};  // The newest that any running replica reports as committed.
};

/// Prefers a healthy replica. Of stopped ones, it takes the one that holds the most.
Result<ReplicaChoice> choose_replica(const LocalCluster& cluster, const Genesis& genesis) {
  const Deployment& deployment = cluster.get_deployment();
  ReplicaChoice choice;
  std::vector<fs::path> stopped_directories;
  for (NodeStatus& status : cluster.fetch_statuses()) {
    if (status.node_id.role != Role::kSequencer) {
      continue;
    }
    choice.min_sequence =
        std::max(choice.min_sequence, Sequence{status.metrics["stream_last_sequence"]});
    const fs::path& directory = deployment.find_node(status.node_id)->data_directory;
    if (cluster.is_local_node(status.node_id) && status.is_healthy) {
      choice.directory = directory;
    } else if (status.state == "stopped") {
      stopped_directories.push_back(directory);
    }
  }
  if (!choice.directory.empty()) {
    return choice;
  }
  for (const fs::path& directory : stopped_directories) {
    const auto state = recover_surviving_state(deployment.cluster, genesis, {&directory, 1});
    if (state && state->last_sequence >= choice.min_sequence) {
      choice = {directory, state->last_sequence};
    }
  }
  if (choice.directory.empty()) {
    return make_error("this host has no sequencer replica that is healthy, or stopped and current");
  }
  return choice;
}

Result<Sequence> fill_backup(const LocalCluster& cluster, const fs::path& directory) {
  const Deployment& deployment = cluster.get_deployment();
  const auto genesis = load_genesis(deployment);
  KESTREL_RETURN_IF_ERROR(genesis);
  const auto replica = choose_replica(cluster, *genesis);
  KESTREL_RETURN_IF_ERROR(replica);
  fs::copy_file(deployment.config_path, directory / kConfigFileName);
  fs::copy_file(deployment.secrets_path, directory / kSecretsName);
  fs::copy_file(deployment.genesis_path, directory / kGenesisName);
  copy_credentials(deployment.get_directory(), directory);
  auto sequence = copy_replica(deployment, *genesis, replica->directory, directory / kSequencerName,
                               replica->min_sequence);
  KESTREL_RETURN_IF_ERROR(sequence);
  // Copied last, so that it has an attempt for every action in the backup.
  KESTREL_RETURN_IF_ERROR(copy_audit_record(cluster, directory / kAuditName));
  KESTREL_RETURN_IF_ERROR(sync_file_system(directory));
  return sequence;
}

Result<Sequence> fill_cluster_directory(const fs::path& backup_directory, const fs::path& directory,
                                        const LaunchOptions& options) {
  fs::copy_file(backup_directory / kConfigFileName, directory / kConfigFileName);
  const auto cluster = load_layout(directory).and_then(
      [&](Deployment layout) { return LocalCluster::open(std::move(layout), options); });
  KESTREL_RETURN_IF_ERROR(cluster);
  const Deployment& deployment = cluster->get_deployment();
  const auto genesis =
      load_genesis(backup_directory / kGenesisName, deployment.cluster.engine_count);
  KESTREL_RETURN_IF_ERROR(genesis);
  const auto state = plan_generation(*cluster, *genesis, {backup_directory / kSequencerName});
  KESTREL_RETURN_IF_ERROR(state);
  fs::copy_file(backup_directory / kSecretsName, deployment.secrets_path);
  copy_credentials(backup_directory, directory);
  for (const NodeId node_id : cluster->get_local_nodes()) {
    if (node_id.role == Role::kAdmin) {
      merge_audit_files(backup_directory / kAuditName,
                        deployment.find_node(node_id)->data_directory);
    }
  }
  KESTREL_RETURN_IF_ERROR(sync_file_system(directory));
  KESTREL_RETURN_IF_ERROR(start_generation(*cluster, *state));
  return state->last_sequence;
}

/// Calls `fill_directory` on the new `directory`, and removes that unless the call succeeds.
Result<Sequence> create_directory_with(const fs::path& directory,
                                       const std::function<Result<Sequence>()>& fill_directory) {
  if (fs::exists(directory)) {
    return make_error("{} already exists", directory.string());
  }
  KESTREL_RETURN_IF_ERROR(create_durable_directories(directory));
  Result<Sequence> result;
  try {
    fs::permissions(directory, fs::perms::owner_all);
    result = fill_directory();
  } catch (const fs::filesystem_error& error) {
    result = make_error("{}", error.what());
  }
  if (!result) {
    fs::remove_all(directory);
  }
  return result;
}

}  // namespace

Result<Sequence> create_backup(const LocalCluster& cluster, const fs::path& backup_directory) {
  const fs::path path = fs::absolute(backup_directory / "").parent_path();
  if (fs::exists(path)) {
    return make_error("{} already exists", path.string());
  }
  const fs::path partial_path = path.string() + ".partial";
  auto sequence =
      create_directory_with(partial_path, [&] { return fill_backup(cluster, partial_path); });
  KESTREL_RETURN_IF_ERROR(sequence);
  fs::rename(partial_path, path);
  KESTREL_RETURN_IF_ERROR(sync_parent_directory(path));
  return sequence;
}

Result<Sequence> restore_backup(const fs::path& backup_directory, const fs::path& directory,
                                const LaunchOptions& options) {
  return create_directory_with(
      directory, [&] { return fill_cluster_directory(backup_directory, directory, options); });
}

}  // namespace kestrel
