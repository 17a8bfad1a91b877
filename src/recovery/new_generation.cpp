#include "recovery/new_generation.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <set>

#include "cluster/stored_replica.h"
#include "config/deployment_file.h"
#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "recovery/audit_files.h"
#include "recovery/generation_record.h"
#include "recovery/journal_carryover.h"
#include "storage/posix_open_file.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

/// A paused node that a service manager started has no pid file and does not answer.
Result<> check_directories_are_unlocked(const LocalCluster& cluster) {
  for (const NodeId node_id : cluster.get_local_nodes()) {
    const fs::path& directory = cluster.get_deployment().find_node(node_id)->data_directory;
    if (fs::exists(directory)) {
      KESTREL_RETURN_IF_ERROR(lock_path(directory, O_RDONLY | O_DIRECTORY));
    }
  }
  return {};
}

Result<> check_cluster_is_stopped(const LocalCluster& cluster) {
  for (const NodeStatus& status : cluster.fetch_statuses()) {
    if (status.pid) {
      return make_error("{} is running; run `kestrel cluster down` on every host first",
                        format_node_name(status.node_id));
    }
  }
  return check_directories_are_unlocked(cluster);
}

/// In `replicated` mode, a crashed replica's marker has committed entries that its files lack.
Result<> check_markers_are_empty(const LocalCluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  for (const NodeId node_id : cluster.get_local_nodes()) {
    const NodeConfig& node = *deployment.find_node(node_id);
    if (deployment.cluster.replication.durability == Durability::kReplicated &&
        read_marker_status(node) == MarkerStatus::kUnstored) {
      return make_error(
          "{} has crashed, and its marker has the end of its log; `kestrel cluster down` stores "
          "that, and `down --force` discards it",
          format_node_name(node_id));
    }
  }
  return {};
}

/// The genesis file is absent only after an interrupted installation.
Result<> check_is_successor(const fs::path& genesis_path, const Genesis& next_genesis) {
  const unsigned next_generation = next_genesis.generation;
  if (!fs::exists(genesis_path) && fs::exists(get_archive_path(genesis_path, next_generation)) &&
      !fs::exists(get_archive_path(genesis_path, next_generation + 1))) {
    return {};
  }
  const auto genesis = load_genesis(genesis_path, kMaxEngineCount);
  KESTREL_RETURN_IF_ERROR(genesis);
  if (genesis->generation == next_generation && genesis->id == next_genesis.id) {
    return make_error("{}", describe_installed_generation(genesis_path, next_generation));
  }
  if (genesis->generation >= next_generation) {
    return make_error("{} is generation {}, which generation {} does not follow",
                      genesis_path.string(), genesis->generation, next_generation);
  }
  return {};
}

/// The id of a genesis of 0.2.0 or earlier names no cluster. Its password hashes depend on
/// `password_key`, so one that this host's genesis also has shows that the keys are equal.
Result<> check_legacy_genesis(const Deployment& deployment, const Genesis& next_genesis) {
  if (next_genesis.id == compute_genesis_id(next_genesis, deployment.get_identity_key())) {
    return {};
  }
  // An interrupted installation has archived both the old genesis and its successor.
  const fs::path path = fs::exists(deployment.genesis_path)
                            ? deployment.genesis_path
                            : get_archive_path(deployment.genesis_path, next_genesis.generation);
  const auto genesis = load_genesis(path, kMaxEngineCount);
  KESTREL_RETURN_IF_ERROR(genesis);
  std::set<PasswordHash> hashes;
  for (const Login& login : genesis->logins) {
    hashes.insert(login.credential.password_hash);
  }
  if (std::ranges::any_of(next_genesis.logins, [&](const Login& login) {
        return hashes.contains(login.credential.password_hash);
      })) {
    return {};
  }
  return make_error(
      "the genesis of generation {} may belong to another cluster: release 0.2.0 or earlier wrote "
      "it, and it has no password in common with {}; if it is this cluster's, install it "
      "with the release that wrote it",
      next_genesis.generation, path.string());
}

/// A mount point cannot be renamed, and a link's replacement would be on another disk. Such a data
/// directory stays, and has its archives and its staged successor as subdirectories.
bool is_fixed_directory(const fs::path& path) {
  struct statx attributes{};
  return fs::is_directory(path) && (fs::is_symlink((path / "").parent_path()) ||
                                    (::statx(AT_FDCWD, path.c_str(), 0, 0, &attributes) == 0 &&
                                     (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0));
}

fs::path get_generation_path(const fs::path& path, unsigned generation) {
  return is_fixed_directory(path) ? path / fmt::format("generation-{}", generation)
                                  : get_archive_path(path, generation);
}

/// The genesis comes first, because no node starts without it. Admin nodes keep their audit files.
std::vector<fs::path> list_paths_to_archive(const LocalCluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  std::vector<fs::path> paths;
  if (fs::exists(deployment.genesis_path)) {
    paths.push_back(deployment.genesis_path);
  }
  for (const NodeId node_id : cluster.get_local_nodes()) {
    const fs::path& directory = deployment.find_node(node_id)->data_directory;
    if (node_id.role != Role::kAdmin && fs::exists(directory) &&
        !(is_fixed_directory(directory) ? list_data_files(directory).empty()
                                        : fs::is_empty(directory))) {
      paths.push_back(directory);
    }
  }
  return paths;
}

/// Returns where the next generation's version of `path` waits for its installation.
fs::path get_staging_path(const fs::path& path, unsigned generation) {
  return get_generation_path(path, generation) += ".new";
}

/// A link to a disk that is not mounted would be replaced by a directory on another disk.
Result<> check_links_resolve(const LocalCluster& cluster) {
  for (const NodeId node_id : cluster.get_local_nodes()) {
    const fs::path path =
        (cluster.get_deployment().find_node(node_id)->data_directory / "").parent_path();
    if (fs::is_symlink(path) && !fs::exists(path)) {
      return make_error("the target of the symbolic link {} is missing", path.string());
    }
  }
  return {};
}

std::vector<fs::path> list_sequencer_directories(const LocalCluster& cluster) {
  std::vector<fs::path> directories;
  for (const NodeId node_id : cluster.get_local_nodes()) {
    if (node_id.role == Role::kSequencer) {
      directories.push_back(cluster.get_deployment().find_node(node_id)->data_directory);
    }
  }
  return directories;
}

Result<> rename_durably(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  fs::rename(source, destination, error);
  if (error) {
    return make_error("cannot rename {} to {}: {}", source.string(), destination.string(),
                      error.message());
  }
  return sync_parent_directory((destination / "").parent_path());
}

/// Moves the files of `source`, and replaces none. An interrupted call can be repeated.
Result<> move_files(const fs::path& source, const fs::path& destination) {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(destination));
  for (const fs::path& path : list_data_files(source)) {
    const fs::path new_path = destination / path.filename();
    if (::renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, new_path.c_str(), RENAME_NOREPLACE) != 0) {
      return make_errno_error("cannot rename {} to {}", path.string(), new_path.string());
    }
  }
  return sync_file_system(destination);
}

Result<> install_staged_directory(const fs::path& staging_path, const fs::path& directory) {
  if (!is_fixed_directory(directory)) {
    return rename_durably(staging_path, directory);
  }
  return move_files(staging_path, directory).map([&] { fs::remove(staging_path); });
}

/// The staged genesis marks the end of the archiving, so a repetition archives nothing new.
Result<> replace_directories(const LocalCluster& cluster, const Genesis& next_genesis) {
  const unsigned generation = next_genesis.generation;
  const fs::path& genesis_path = cluster.get_deployment().genesis_path;
  if (!fs::exists(get_staging_path(genesis_path, generation))) {
    for (const fs::path& path : list_paths_to_archive(cluster)) {
      const auto move_path = is_fixed_directory(path) ? move_files : rename_durably;
      KESTREL_RETURN_IF_ERROR(move_path(path, get_generation_path(path, generation - 1)));
    }
  }
  KESTREL_RETURN_IF_ERROR(write_genesis(get_staging_path(genesis_path, generation), next_genesis));
  for (const fs::path& directory : list_sequencer_directories(cluster)) {
    if (fs::exists(get_staging_path(directory, generation))) {
      KESTREL_RETURN_IF_ERROR(
          install_staged_directory(get_staging_path(directory, generation), directory));
    }
  }
  return rename_durably(get_staging_path(genesis_path, generation), genesis_path);
}

/// That file has the genesis to which the staged directories belong, and is empty unless they are
/// complete.
fs::path get_staging_record_path(const Deployment& deployment, unsigned generation) {
  return get_archive_path(deployment.genesis_path, generation) += ".staged";
}

/// Removes the journal copies that an interrupted attempt has staged or installed.
Result<> remove_staged_journals(const LocalCluster& cluster, unsigned generation) {
  const Deployment& deployment = cluster.get_deployment();
  KESTREL_RETURN_IF_ERROR(
      replace_whole_file(get_staging_record_path(deployment, generation), "", kPrivateFileMode));
  // The old data is archived, and no node has run since.
  const bool is_installing = fs::exists(get_staging_path(deployment.genesis_path, generation)) &&
                             !fs::exists(deployment.genesis_path);
  for (const fs::path& directory : list_sequencer_directories(cluster)) {
    fs::remove_all(get_staging_path(directory, generation));
    if (is_installing) {
      std::ranges::for_each(list_data_files(directory),
                            [](const fs::path& path) { fs::remove(path); });
    }
  }
  return {};
}

/// An abandoned attempt can have staged a partial journal, or that of another state.
Result<> remove_foreign_journals(const LocalCluster& cluster, unsigned generation) {
  const Deployment& deployment = cluster.get_deployment();
  const fs::path record_path = get_staging_record_path(deployment, generation);
  if (!fs::exists(record_path)) {
    // Earlier releases wrote no record, and had staged everything before they renamed the genesis.
    return fs::exists(deployment.genesis_path) ? remove_staged_journals(cluster, generation)
                                               : Result<>{};
  }
  const auto staged_bytes = read_whole_file(record_path);
  KESTREL_RETURN_IF_ERROR(staged_bytes);
  const auto bytes = read_whole_file(get_archive_path(deployment.genesis_path, generation));
  KESTREL_RETURN_IF_ERROR(bytes);
  return *staged_bytes == *bytes ? Result<>{} : remove_staged_journals(cluster, generation);
}

/// Returns whether the most recent of these logs is the one that an election would choose. A
/// backup's copy is too old to vote.
bool has_quorum(std::span<const fs::path> directories) {
  std::set<NodeId> node_ids;
  for (const fs::path& directory : directories) {
    if (const auto node_id = find_stored_node_id(directory);
        node_id && (directory / "").parent_path().filename() != kBackupSequencerName) {
      node_ids.insert(*node_id);
    }
  }
  return node_ids.size() >= kReplicaCount - 1;
}

/// If the only source is a backup from before `generation`, returns that backup's genesis.
Result<std::optional<Genesis>> load_earlier_genesis(const LocalCluster& cluster,
                                                    std::span<const fs::path> source_directories,
                                                    unsigned generation) {
  const fs::path source =
      fs::absolute(source_directories.front() / "").lexically_normal().parent_path();
  const fs::path backup_directory = source.parent_path();
  if (source_directories.size() > 1 || source.filename() != kBackupSequencerName) {
    return std::nullopt;
  }
  const ClusterConfig& config = cluster.get_deployment().cluster;
  // A damaged backup of `generation` is usable without its genesis.
  auto genesis = load_genesis(backup_directory / kGenesisName, config.engine_count);
  if (!genesis || genesis->generation >= generation) {
    return std::nullopt;
  }
  const auto identity_key = load_identity_key(backup_directory / kSecretsName);
  KESTREL_RETURN_IF_ERROR(identity_key);
  if (*identity_key != cluster.get_deployment().get_identity_key()) {
    return make_error("{} belongs to another cluster: its password_key differs",
                      backup_directory.string());
  }
  // Otherwise a repeated command would discard the generation that it has installed.
  for (const fs::path& directory : list_sequencer_directories(cluster)) {
    if (!list_data_files(directory).empty()) {
      return make_error(
          "{} is of generation {}, and would void all of generation {}, but {} has files; use that "
          "directory as --source, or move it aside if it is unusable",
          backup_directory.string(), genesis->generation, generation, directory.string());
    }
  }
  return std::move(*genesis);
}

/// A skipped generation counts as one without events, so every sequence of it is void.
Result<> skip_generations(Genesis& genesis, unsigned min_generation) {
  if (min_generation > UINT8_MAX) {
    return make_error("generation {} is the last, and has been used", UINT8_MAX);
  }
  while (genesis.generation < min_generation) {
    genesis.previous_last_sequences.push_back(get_generation_range(genesis.generation++).after);
  }
  return {};
}

}  // namespace

Result<SurvivingState> plan_generation(const LocalCluster& cluster, const Genesis& genesis,
                                       GenerationSources sources) {
  KESTREL_RETURN_IF_ERROR(check_cluster_is_stopped(cluster));
  KESTREL_RETURN_IF_ERROR(check_markers_are_empty(cluster));
  const Deployment& deployment = cluster.get_deployment();
  const auto highest_generation = read_highest_generation(deployment);
  KESTREL_RETURN_IF_ERROR(highest_generation);
  if (sources.sequencer_directories.empty()) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      sources.sequencer_directories.push_back(
          deployment.find_node(make_sequencer_node(index))->data_directory);
    }
  }
  const auto earlier_genesis =
      load_earlier_genesis(cluster, sources.sequencer_directories, genesis.generation);
  KESTREL_RETURN_IF_ERROR(earlier_genesis);
  auto state = recover_surviving_state(
      deployment.cluster, *earlier_genesis ? **earlier_genesis : genesis,
      sources.sequencer_directories,
      {read_audited_requests(sources.audit_directories),
       sources.is_backup || has_quorum(sources.sequencer_directories), sources.is_backup});
  KESTREL_RETURN_IF_ERROR(state);
  if (state->next_genesis.engine_count > deployment.cluster.engine_count) {
    return make_error(
        "the config has {} engines, but the market has {}; restore the removed engines. A standby "
        "needs the cluster's cluster.toml, or `kestrel cluster add-engine`",
        deployment.cluster.engine_count, state->next_genesis.engine_count);
  }
  const unsigned next_generation =
      std::max<unsigned>(genesis.generation, highest_generation->value_or(0)) + 1;
  // Skipped numbers are used up, and the last generation can be neither backed up nor followed.
  constexpr unsigned kMaxFreeGeneration = 200;
  constexpr unsigned kMaxLateSkipCount = 10;
  if (const unsigned limit = std::max(kMaxFreeGeneration, next_generation + kMaxLateSkipCount);
      sources.min_generation > limit) {
    return make_error(
        "--generation {} leaves too few of the {} generations for later restores; the limit is {}",
        sources.min_generation, UINT8_MAX, limit);
  }
  KESTREL_RETURN_IF_ERROR(
      skip_generations(state->next_genesis, std::max(sources.min_generation, next_generation)));
  state->next_genesis.id = compute_genesis_id(state->next_genesis, deployment.get_identity_key());
  return state;
}

std::vector<std::string> describe_unidentified_actions(const SurvivingState& state) {
  std::vector<std::string> descriptions;
  descriptions.reserve(state.unidentified_sequences.size());
  for (const Sequence sequence : state.unidentified_sequences) {
    descriptions.push_back(fmt::format(
        "the action at sequence {} survives, but no log or audit record here has its request id; a "
        "retry of it, or of an unaudited action just before it, would apply again",
        sequence));
  }
  return descriptions;
}

Result<fs::path> stage_generation(const LocalCluster& cluster, const SurvivingState& state,
                                  JournalTransfer transfer) {
  const Deployment& deployment = cluster.get_deployment();
  const unsigned generation = state.next_genesis.generation;
  const std::vector<fs::path> directories = list_sequencer_directories(cluster);
  if (directories.empty()) {
    return make_error("this host has no sequencer replica that could keep the trade journal");
  }
  KESTREL_RETURN_IF_ERROR(check_links_resolve(cluster));
  KESTREL_RETURN_IF_ERROR(remove_staged_journals(cluster, generation));
  for (const fs::path& directory : directories) {
    KESTREL_RETURN_IF_ERROR(carry_over_journals(deployment.cluster, state, directory,
                                                get_staging_path(directory, generation), transfer));
    if (transfer == JournalTransfer::kLink) {
      break;  // The other replicas copy the journal from this one, while the group runs.
    }
  }
  KESTREL_RETURN_IF_ERROR(
      write_genesis(get_staging_record_path(deployment, generation), state.next_genesis));
  KESTREL_RETURN_IF_ERROR(
      write_genesis(get_archive_path(deployment.genesis_path, generation), state.next_genesis));
  return get_staging_path(directories.front(), generation);
}

Result<> start_generation(const LocalCluster& cluster, const SurvivingState& state) {
  KESTREL_RETURN_IF_ERROR(stage_generation(cluster, state, JournalTransfer::kCopy));
  return install_generation(cluster, state.next_genesis);
}

Result<> install_generation(const LocalCluster& cluster, const Genesis& next_genesis) {
  const fs::path& genesis_path = cluster.get_deployment().genesis_path;
  const unsigned generation = next_genesis.generation;
  if (is_foreign_genesis(next_genesis, cluster.get_deployment().get_identity_key())) {
    return make_error(
        "the genesis of generation {} belongs to another cluster: it was not made with the "
        "password_key in {}",
        generation, cluster.get_deployment().secrets_path.string());
  }
  KESTREL_RETURN_IF_ERROR(check_is_successor(genesis_path, next_genesis));
  KESTREL_RETURN_IF_ERROR(check_legacy_genesis(cluster.get_deployment(), next_genesis));
  KESTREL_RETURN_IF_ERROR(check_links_resolve(cluster));
  // Other hosts may already run the new generation.
  for (const NodeStatus& status : cluster.fetch_statuses()) {
    if (status.pid && cluster.is_local_node(status.node_id)) {
      return make_error("{} is running on this host", format_node_name(status.node_id));
    }
  }
  KESTREL_RETURN_IF_ERROR(check_directories_are_unlocked(cluster));
  KESTREL_RETURN_IF_ERROR(write_genesis(get_archive_path(genesis_path, generation), next_genesis));
  KESTREL_RETURN_IF_ERROR(remove_foreign_journals(cluster, generation));
  KESTREL_RETURN_IF_ERROR(replace_directories(cluster, next_genesis));
  fs::remove(get_staging_record_path(cluster.get_deployment(), generation));
  // This user may have more rights than the nodes'. A sequencer replica reports a failure.
  std::ignore = record_generation(cluster.get_deployment(), generation);
  return {};
}

bool is_awaiting_first_start(const LocalCluster& cluster, unsigned generation) {
  const std::vector<fs::path> directories = list_sequencer_directories(cluster);
  return !directories.empty() &&
         fs::exists(get_archive_path(cluster.get_deployment().genesis_path, generation)) &&
         std::ranges::all_of(directories, [](const fs::path& directory) {
           return !find_stored_node_id(directory) && !list_data_files(directory).empty();
         });
}

std::string describe_installed_generation(const fs::path& genesis_path, unsigned generation) {
  return fmt::format(
      "{} is generation {}, which is already installed on this host; give any remaining host "
      "--genesis with a copy of {}, then run `kestrel cluster up`",
      genesis_path.string(), generation, get_archive_path(genesis_path, generation).string());
}

std::vector<fs::path> list_data_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (fs::exists(directory)) {
    paths.assign(fs::directory_iterator{directory}, {});
  }
  std::erase_if(paths, [](const fs::path& path) { return fs::is_directory(path); });
  return paths;
}

fs::path get_archive_path(const fs::path& path, unsigned generation) {
  return fmt::format("{}.generation-{}", (path / "").parent_path().string(), generation);
}

}  // namespace kestrel
