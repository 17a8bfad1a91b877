#include "cli/migrate_command.h"

#include "cli/cluster_command.h"
#include "config/settings.h"
#include "migrate/migration.h"
#include "migrate/old_replica.h"

namespace kestrel {

namespace fs = std::filesystem;

Result<bool> migrate_cluster(const LocalCluster& cluster, std::span<const fs::path> sources) {
  const Deployment& deployment = cluster.get_deployment();
  migrate::ReplicaDirectories directories;
  for (const NodeId node_id : cluster.get_local_nodes()) {
    if (is_replicated(node_id.role)) {
      directories[node_id] = deployment.find_node(node_id)->data_directory;
    }
  }
  for (const fs::path& source : sources) {
    const auto state = migrate::read_state_file(source);
    const auto node_id =
        state ? state->record.node_id : parse_configured_name((source / "").parent_path().stem());
    if (!node_id || !is_replicated(node_id->role) || deployment.find_node(*node_id) == nullptr) {
      return make_error(
          "--source {} is not the data directory of a configured engine or sequencer replica",
          source.string());
    }
    const auto [entry, is_new] = directories.emplace(*node_id, source);
    if (std::error_code error; !is_new && !fs::equivalent(entry->second, source, error)) {
      return make_error("{} and {} are both of {}", entry->second.string(), source.string(),
                        format_node_name(*node_id));
    }
  }
  return migrate::migrate_groups(deployment, directories).map([](const auto& messages) {
    for (const std::string& message : messages) {
      fmt::print("{}\n", message);
    }
    return !messages.empty();
  });
}

void add_migrate_command(CLI::App& app) {
  const auto sources = std::make_shared<std::vector<fs::path>>();
  const auto run_migrate = [sources](const LocalCluster& cluster) {
    return migrate_cluster(cluster, *sources).map([&](bool has_migrated) {
      if (!has_migrated) {
        fmt::print("No directory has data of format 1.\n");
      } else if (!sources->empty()) {
        fmt::print("Replace each replica's data directory on its host by the migrated copy.\n");
      }
    });
  };
  add_control_command(app, "migrate", "Convert a stopped cluster's data of format 1", run_migrate)
      .add_option("--source", *sources, "A copy of another host's replica directory; repeatable")
      ->check(CLI::ExistingDirectory);
}

}  // namespace kestrel
