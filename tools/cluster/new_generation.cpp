#include "cluster/new_generation.h"

#include "cluster/journal_carryover.h"
#include "config/genesis_file.h"
#include "core/directory.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

Result<> check_cluster_is_stopped(const LocalCluster& cluster) {
  for (const NodeStatus& status : cluster.fetch_statuses()) {
    if (status.pid) {
      return make_error("{} is running; run `kestrel cluster down` on every host first",
                        format_node_name(status.node_id));
    }
  }
  return {};
}

/// The genesis file is absent only after an interrupted installation.
Result<> check_is_successor(const fs::path& genesis_path, unsigned next_generation) {
  if (!fs::exists(genesis_path) && fs::exists(get_archive_path(genesis_path, next_generation)) &&
      !fs::exists(get_archive_path(genesis_path, next_generation + 1))) {
    return {};
  }
  const auto genesis = load_genesis(genesis_path, kMaxEngineCount);
  KESTREL_RETURN_IF_ERROR(genesis);
  if (genesis->generation + 1U != next_generation) {
    return make_error("{} is generation {}, which generation {} does not follow",
                      genesis_path.string(), genesis->generation, next_generation);
  }
  return {};
}

/// The genesis comes first, because no node starts without it. Admin nodes keep their audit files.
std::vector<fs::path> list_paths_to_archive(const LocalCluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  std::vector<fs::path> paths{deployment.genesis_path};
  for (const NodeId node_id : cluster.get_local_nodes()) {
    if (node_id.role != Role::kAdmin) {
      paths.push_back(deployment.find_node(node_id)->data_directory);
    }
  }
  std::erase_if(paths, [](const fs::path& path) { return !fs::exists(path); });
  return paths;
}

/// Returns where the next generation's version of `path` waits for its installation.
fs::path get_staging_path(const fs::path& path, unsigned generation) {
  return get_archive_path(path, generation) += ".new";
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

/// The staged genesis marks the end of the archiving, so a repetition archives nothing new.
Result<> replace_directories(const LocalCluster& cluster, const Genesis& next_genesis) {
  const unsigned generation = next_genesis.generation;
  const fs::path& genesis_path = cluster.get_deployment().genesis_path;
  if (!fs::exists(get_staging_path(genesis_path, generation))) {
    for (const fs::path& path : list_paths_to_archive(cluster)) {
      KESTREL_RETURN_IF_ERROR(rename_durably(path, get_archive_path(path, generation - 1)));
    }
    KESTREL_RETURN_IF_ERROR(
        write_genesis(get_staging_path(genesis_path, generation), next_genesis));
  }
  for (const fs::path& directory : list_sequencer_directories(cluster)) {
    if (fs::exists(get_staging_path(directory, generation))) {
      KESTREL_RETURN_IF_ERROR(rename_durably(get_staging_path(directory, generation), directory));
    }
  }
  return rename_durably(get_staging_path(genesis_path, generation), genesis_path);
}

}  // namespace

Result<SurvivingState> plan_generation(const LocalCluster& cluster, const Genesis& genesis,
                                       std::vector<fs::path> source_directories) {
  KESTREL_RETURN_IF_ERROR(check_cluster_is_stopped(cluster));
  const Deployment& deployment = cluster.get_deployment();
  if (source_directories.empty()) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      source_directories.push_back(
          deployment.find_node(make_sequencer_node(index))->data_directory);
    }
  }
  return recover_surviving_state(deployment.cluster, genesis, source_directories);
}

Result<> start_generation(const LocalCluster& cluster, const SurvivingState& state) {
  const Deployment& deployment = cluster.get_deployment();
  const unsigned generation = state.next_genesis.generation;
  const std::vector<fs::path> directories = list_sequencer_directories(cluster);
  if (directories.empty()) {
    return make_error("this host has no sequencer replica that could keep the trade journal");
  }
  for (std::size_t index = 0; index < directories.size(); ++index) {
    const fs::path staging_path = get_staging_path(directories[index], generation);
    fs::remove_all(staging_path);  // Only an interrupted call leaves one.
    KESTREL_RETURN_IF_ERROR(carry_over_journals(deployment.cluster, state, index, staging_path));
  }
  KESTREL_RETURN_IF_ERROR(
      write_genesis(get_archive_path(deployment.genesis_path, generation), state.next_genesis));
  return install_generation(cluster, state.next_genesis);
}

Result<> install_generation(const LocalCluster& cluster, const Genesis& next_genesis) {
  const fs::path& genesis_path = cluster.get_deployment().genesis_path;
  const unsigned generation = next_genesis.generation;
  KESTREL_RETURN_IF_ERROR(check_is_successor(genesis_path, generation));
  // Other hosts may already run the new generation.
  for (const NodeStatus& status : cluster.fetch_statuses()) {
    if (status.pid && cluster.is_local_node(status.node_id)) {
      return make_error("{} is running on this host", format_node_name(status.node_id));
    }
  }
  KESTREL_RETURN_IF_ERROR(write_genesis(get_archive_path(genesis_path, generation), next_genesis));
  if (const auto result = replace_directories(cluster, next_genesis); !result) {
    return make_error("{}; correct that, then repeat with --genesis {}", result.error().message,
                      get_archive_path(genesis_path, generation).string());
  }
  return {};
}

fs::path get_archive_path(const fs::path& path, unsigned generation) {
  return fmt::format("{}.generation-{}", (path / "").parent_path().string(), generation);
}

}  // namespace kestrel
