#include "cluster/new_generation.h"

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

}  // namespace

Result<SurvivingState> plan_generation(const LocalCluster& cluster,
                                       std::vector<fs::path> source_directories) {
  KESTREL_RETURN_IF_ERROR(check_cluster_is_stopped(cluster));
  const Deployment& deployment = cluster.get_deployment();
  if (source_directories.empty()) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      source_directories.push_back(
          deployment.find_node(make_sequencer_node(index))->data_directory);
    }
  }
  return load_genesis(deployment).and_then([&](const Genesis& genesis) {
    return recover_surviving_state(deployment.cluster, genesis, source_directories);
  });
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
  for (const fs::path& path : list_paths_to_archive(cluster)) {
    std::error_code error;
    fs::rename(path, get_archive_path(path, generation - 1), error);
    if (error) {
      return make_error("cannot archive {}: {}; correct that, then repeat with --genesis {}",
                        path.string(), error.message(),
                        get_archive_path(genesis_path, generation).string());
    }
    KESTREL_RETURN_IF_ERROR(sync_parent_directory(get_archive_path(path, generation - 1)));
  }
  return write_genesis(genesis_path, next_genesis);
}

fs::path get_archive_path(const fs::path& path, unsigned generation) {
  return fmt::format("{}.generation-{}", (path / "").parent_path().string(), generation);
}

}  // namespace kestrel
