#include "recovery/backup.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/node_actions.h"
#include "config/credentials.h"
#include "config/deployment_file.h"
#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "migrate/migration.h"
#include "recovery/audit_files.h"
#include "recovery/backup_manifest.h"
#include "recovery/file_copy.h"
#include "recovery/generation_record.h"
#include "recovery/new_generation.h"
#include "recovery/replica_copy.h"
#include "recovery/trade_delivery.h"

// File system errors are exceptions here, whose messages name the paths.

namespace kestrel {
namespace {

namespace fs = std::filesystem;

Result<BackupSummary> fill_backup(const LocalCluster& cluster, const fs::path& directory) {
  const Deployment& deployment = cluster.get_deployment();
  const auto genesis = load_genesis(deployment);
  KESTREL_RETURN_IF_ERROR(genesis);
  for (const NodeId node_id : cluster.get_local_nodes()) {
    KESTREL_RETURN_IF_ERROR(
        migrate::check_is_migrated(deployment.find_node(node_id)->data_directory));
  }
  KESTREL_RETURN_IF_ERROR(write_marked_config(deployment.config_path, directory));
  copy_regular_file(deployment.secrets_path, directory / kSecretsName);
  copy_regular_file(deployment.genesis_path, directory / kGenesisName);
  copy_credentials(deployment.get_directory(), directory);
  KESTREL_RETURN_IF_ERROR(check_cluster_key(deployment));
  const auto leaderless_engines = wait_for_trade_delivery(cluster, *genesis);
  KESTREL_RETURN_IF_ERROR(leaderless_engines);
  const auto copy = copy_sequencer_replica(cluster, *genesis, directory / kBackupSequencerName);
  KESTREL_RETURN_IF_ERROR(copy);
  BackupSummary summary = make_summary(copy->state, copy->lost_ranges);
  KESTREL_RETURN_IF_ERROR(check_logged_trades(*genesis, copy->state, *leaderless_engines));
  for (const auto& [name, path] : list_tls_files(deployment)) {
    if (fs::exists(path)) {
      copy_regular_file(path, directory / name);
    } else {  // Only the hosts of admin nodes need it.
      summary.warnings.push_back(
          fmt::format("this host has no {}, so the backup lacks it", path.string()));
    }
  }
  // Copied last, so that it has an attempt for every action in the backup.
  const auto unread_names = copy_audit_record(cluster, copy->state, directory / kBackupAuditName);
  KESTREL_RETURN_IF_ERROR(unread_names);
  for (const std::string& name : *unread_names) {
    summary.warnings.push_back(fmt::format(
        "cannot read {}; the audit record has every applied action, but may lack refused ones",
        name));
  }
  KESTREL_RETURN_IF_ERROR(record_generation(deployment, genesis->generation));
  KESTREL_RETURN_IF_ERROR(write_manifest(directory, summary.last_sequence));
  KESTREL_RETURN_IF_ERROR(sync_file_system(directory));
  return summary;
}

}  // namespace

Result<BackupSummary> create_backup(const LocalCluster& cluster, const fs::path& backup_directory) {
  const fs::path path = fs::absolute(backup_directory / "").parent_path();
  const fs::path partial_path = path.string() + ".partial";
  for (const fs::path& new_path : {path, partial_path}) {
    if (fs::exists(new_path)) {
      return make_error("{} already exists", new_path.string());
    }
  }
  auto summary =
      create_directory_with(partial_path, [&] { return fill_backup(cluster, partial_path); });
  KESTREL_RETURN_IF_ERROR(summary);
  fs::rename(partial_path, path);
  KESTREL_RETURN_IF_ERROR(sync_parent_directory(path));
  return summary;
}

void copy_credentials(const fs::path& source, const fs::path& destination) {
  if (fs::exists(source / kCredentialsFileName) &&
      !fs::exists(destination / kCredentialsFileName)) {
    copy_regular_file(source / kCredentialsFileName, destination / kCredentialsFileName);
  }
}

std::map<std::string, fs::path> list_tls_files(const Deployment& deployment) {
  std::map<std::string, fs::path> paths{{"tls-certificate.pem", deployment.tls_certificate_path},
                                        {"tls-key.pem", deployment.tls_key_path}};
  std::erase_if(paths, [](const auto& entry) { return entry.second.empty(); });
  return paths;
}

BackupSummary make_summary(const SurvivingState& state,
                           std::span<const SequenceRange> lost_ranges) {
  BackupSummary summary{state.last_sequence, state.next_genesis.generation};
  for (const SequenceRange& range : lost_ranges) {
    summary.warnings.push_back(fmt::format(
        "the cluster had lost the events {} to {} before the backup", range.after + 1, range.last));
  }
  return summary;
}

Result<BackupSummary> create_directory_with(
    const fs::path& directory, const std::function<Result<BackupSummary>()>& fill_directory) {
  const bool is_new = !fs::exists(directory);
  KESTREL_RETURN_IF_ERROR(create_durable_directories(directory));
  Result<BackupSummary> result;
  try {
    fs::permissions(directory, fs::perms::owner_all);
    result = fill_directory();
  } catch (const fs::filesystem_error& error) {
    result = make_error("{}", error.what());
  }
  if (!result && is_new) {
    fs::remove_all(directory);
  } else if (!result) {
    std::ranges::for_each(list_data_files(directory),
                          [](const fs::path& path) { fs::remove(path); });
  }
  return result;
}

}  // namespace kestrel
