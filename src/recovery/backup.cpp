#include "recovery/backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/layout_changes.h"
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

constexpr const char* kAuditName = "audit";

/// Operators may delete that file once its passwords are distributed.
void copy_credentials(const fs::path& source, const fs::path& destination) {
  if (fs::exists(source / kCredentialsFileName) &&
      !fs::exists(destination / kCredentialsFileName)) {
    copy_regular_file(source / kCredentialsFileName, destination / kCredentialsFileName);
  }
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
  // Copied last, so that it has an attempt for every action in the backup.
  const auto unread_names = copy_audit_record(cluster, copy->state, directory / kAuditName);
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

/// Paths outside the new cluster directory can be those of a cluster that still exists.
Result<> check_paths_are_unused(const LocalCluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  for (const fs::path& path : {deployment.genesis_path, deployment.secrets_path}) {
    if (fs::exists(path)) {
      return make_error("{} already exists; move it aside if its cluster is given up",
                        path.string());
    }
  }
  for (const NodeId node_id : cluster.get_local_nodes()) {
    const fs::path& directory = deployment.find_node(node_id)->data_directory;
    if (node_id.role != Role::kAdmin && !list_data_files(directory).empty()) {
      return make_error("{} already has data; move it aside if its cluster is given up",
                        directory.string());
    }
  }
  return {};
}

/// Returns the hosts that have a node of `role`.
std::set<std::string> list_hosts(const Deployment& deployment, Role role) {
  std::set<std::string> hosts;
  for (const NodeConfig& node : deployment.nodes) {
    if (node.id.role == role) {
      hosts.insert(node.host);
    }
  }
  return hosts;
}

/// One admin node suffices, because the others copy its files.
Result<> restore_audit_record(const LocalCluster& cluster, const fs::path& source,
                              BackupSummary& summary) {
  const Deployment& deployment = cluster.get_deployment();
  bool is_restored = list_audit_files(source).empty();
  for (const NodeId node_id : cluster.get_local_nodes()) {
    if (node_id.role == Role::kAdmin) {
      const std::array sources{source, deployment.find_node(node_id)->data_directory};
      KESTREL_RETURN_IF_ERROR(merge_audit_files(sources, sources.back()));
      is_restored = true;
    }
  }
  if (is_restored) {
    return {};
  }
  std::vector<std::string> hosts;
  std::ranges::set_intersection(list_hosts(deployment, Role::kAdmin),
                                list_hosts(deployment, Role::kSequencer),
                                std::back_inserter(hosts));
  if (!hosts.empty()) {
    return make_error("this host has no admin node for the audit record; restore on {}",
                      fmt::join(hosts, " or "));
  }
  summary.warnings.push_back(
      fmt::format("no sequencer host has an admin node, so the audit record is not restored yet: "
                  "copy the files "
                  "in {} to an admin node's data directory before it starts",
                  source.string()));
  return {};
}

/// Fails if a node answers at a host of the config in `directory`, and otherwise replaces the
/// hosts.
Result<> move_config_to_hosts(const fs::path& directory,
                              std::span<const std::string> host_entries) {
  KESTREL_RETURN_IF_ERROR(load_layout(directory).and_then(check_no_node_answers));
  auto layout = load_unresolved_layout(directory);
  KESTREL_RETURN_IF_ERROR(layout);
  KESTREL_RETURN_IF_ERROR(replace_hosts(*layout, host_entries));
  return write_config(std::move(*layout));
}

Result<BackupSummary> fill_cluster_directory(const fs::path& backup_directory,
                                             const RestoreOptions& restore_options) {
  const auto& [directory, options, min_generation, host_entries] = restore_options;
  const auto describe_damage = [&](const Error& error) {
    return Error{fmt::format("cannot restore {}: {}", backup_directory.string(), error.message)};
  };
  const auto expected_sequence = verify_manifest(backup_directory).map_error(describe_damage);
  KESTREL_RETURN_IF_ERROR(expected_sequence);
  KESTREL_RETURN_IF_ERROR(read_original_config(backup_directory).and_then([&](const auto& text) {
    return replace_whole_file(directory / kConfigFileName, text, kPublicFileMode);
  }));
  if (!host_entries.empty()) {
    KESTREL_RETURN_IF_ERROR(move_config_to_hosts(directory, host_entries));
  }
  const auto identity_key = load_identity_key(backup_directory / kSecretsName);
  KESTREL_RETURN_IF_ERROR(identity_key);
  const auto cluster = load_layout(directory).and_then([&](Deployment layout) {
    layout.identity_key = *identity_key;
    return LocalCluster::open(std::move(layout), options);
  });
  KESTREL_RETURN_IF_ERROR(cluster);
  const Deployment& deployment = cluster->get_deployment();
  KESTREL_RETURN_IF_ERROR(check_paths_are_unused(*cluster));
  const auto genesis =
      load_genesis(backup_directory / kGenesisName, deployment.cluster.engine_count);
  KESTREL_RETURN_IF_ERROR(genesis);
  const auto state =
      plan_generation(*cluster, *genesis,
                      {.sequencer_directories = {backup_directory / kBackupSequencerName},
                       .audit_directories = {backup_directory / kAuditName},
                       .min_generation = min_generation,
                       .is_backup = true});
  KESTREL_RETURN_IF_ERROR(state);
  if (expected_sequence->value_or(state->last_sequence) != state->last_sequence) {
    return make_error("{} ends at sequence {}, but its manifest has {}", backup_directory.string(),
                      state->last_sequence, **expected_sequence);
  }
  // Only a backup of version 1 gets here without its log.
  if (state->sources.front().log_position.index == 0 &&
      state->readable_sequence < state->sources.front().journal_sequence) {
    return make_error("cannot restore {}: it has no log, and the trade journal lacks sequence {}",
                      backup_directory.string(), state->readable_sequence + 1);
  }
  const auto lost_ranges = verify_journals(*state).map_error(describe_damage);
  KESTREL_RETURN_IF_ERROR(lost_ranges);
  KESTREL_RETURN_IF_ERROR(
      check_generation_is_known(deployment, genesis->generation, min_generation));
  BackupSummary summary = make_summary(*state, *lost_ranges);
  std::ranges::copy(describe_unidentified_actions(*state), std::back_inserter(summary.warnings));
  KESTREL_RETURN_IF_ERROR(restore_audit_record(*cluster, backup_directory / kAuditName, summary));
  for (const fs::path& path : {deployment.secrets_path, deployment.genesis_path}) {
    KESTREL_RETURN_IF_ERROR(create_durable_directories(path.parent_path()));
  }
  copy_regular_file(backup_directory / kSecretsName, deployment.secrets_path);
  fs::permissions(deployment.secrets_path, kPrivateFileMode);
  copy_credentials(backup_directory, directory);
  KESTREL_RETURN_IF_ERROR(sync_file_system(directory));
  if (const auto result = start_generation(*cluster, *state); !result) {
    return make_error(
        "{}; correct that, empty any data directory that remains, and repeat the restore",
        result.error().message);
  }
  return summary;
}

/// Calls `fill_directory` on `directory`. If that fails, removes the directory if it is new, and
/// otherwise the files that would make it a cluster directory.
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

Result<BackupSummary> restore_backup(const fs::path& backup_directory,
                                     const RestoreOptions& options) {
  const fs::path& directory = options.directory;
  // Directories, mount points and links may be prepared, so that each node is on its own disk.
  if (const auto files = list_data_files(directory); !files.empty()) {
    return make_error(
        "{} already exists; move {} aside if its cluster is given up or its restore was "
        "interrupted",
        files.front().string(), directory.string());
  }
  return create_directory_with(directory,
                               [&] { return fill_cluster_directory(backup_directory, options); });
}

}  // namespace kestrel
