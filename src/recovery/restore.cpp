#include "recovery/restore.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/layout_changes.h"
#include "config/deployment_file.h"
#include "config/genesis_file.h"
#include "config/secrets.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "recovery/audit_files.h"
#include "recovery/backup_manifest.h"
#include "recovery/file_copy.h"
#include "recovery/generation_record.h"
#include "recovery/new_generation.h"
#include "recovery/replica_copy.h"

// File system errors are exceptions here, whose messages name the paths.

namespace kestrel {
namespace {

namespace fs = std::filesystem;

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
                                             const RestoreOptions& options) {
  const auto describe_damage = [&](const Error& error) {
    return Error{fmt::format("cannot restore {}: {}", backup_directory.string(), error.message)};
  };
  const auto expected_sequence = verify_manifest(backup_directory).map_error(describe_damage);
  KESTREL_RETURN_IF_ERROR(expected_sequence);
  KESTREL_RETURN_IF_ERROR(read_original_config(backup_directory).and_then([&](const auto& text) {
    return replace_whole_file(options.directory / kConfigFileName, text, kPublicFileMode);
  }));
  if (!options.host_entries.empty()) {
    KESTREL_RETURN_IF_ERROR(move_config_to_hosts(options.directory, options.host_entries));
  }
  const auto plan =
      plan_restore(backup_directory, options.directory, options.launch, options.min_generation);
  KESTREL_RETURN_IF_ERROR(plan);
  const SurvivingState& state = plan->state;
  if (expected_sequence->value_or(state.last_sequence) != state.last_sequence) {
    return make_error("{} ends at sequence {}, but its manifest has {}", backup_directory.string(),
                      state.last_sequence, **expected_sequence);
  }
  // Only a backup of version 1 gets here without its log.
  if (state.sources.front().log_position.index == 0 &&
      state.readable_sequence < state.sources.front().journal_sequence) {
    return make_error("cannot restore {}: it has no log, and the trade journal lacks sequence {}",
                      backup_directory.string(), state.readable_sequence + 1);
  }
  const auto lost_ranges = verify_journals(state).map_error(describe_damage);
  KESTREL_RETURN_IF_ERROR(lost_ranges);
  KESTREL_RETURN_IF_ERROR(check_generation_is_known(
      plan->cluster.get_deployment(), plan->genesis.generation, options.min_generation));
  const auto staged = stage_restore(*plan, backup_directory, backup_directory / kBackupAuditName,
                                    JournalTransfer::kCopy, *lost_ranges);
  KESTREL_RETURN_IF_ERROR(staged);
  return install_restore(*plan).map([&] { return staged->summary; });
}

/// The cluster may have retired the source's secrets since, which nothing here can reveal.
Result<> restore_secrets(Deployment deployment, const fs::path& source, BackupSummary& summary) {
  copy_regular_file(source / kSecretsName, deployment.secrets_path);
  fs::permissions(deployment.secrets_path, kPrivateFileMode);
  KESTREL_RETURN_IF_ERROR(read_secrets(deployment));
  reset_access_secrets(deployment);
  if (list_password_keys(deployment).size() > 1) {
    summary.warnings.emplace_back(
        "secrets.toml has an unfinished rotation of password_key; if the cluster had finished it, "
        "do that with `kestrel cluster rotate-secret` before `market resume`");
  }
  return write_secrets(std::move(deployment));
}

/// An existing file stays, because it may have been renewed.
Result<> restore_tls_files(const Deployment& deployment, const fs::path& source,
                           BackupSummary& summary) {
  for (const auto& [name, path] : list_tls_files(deployment)) {
    if (fs::exists(path)) {
      continue;
    }
    if (fs::exists(source / name)) {
      KESTREL_RETURN_IF_ERROR(create_durable_directories(path.parent_path()));
      copy_regular_file(source / name, path);
      KESTREL_RETURN_IF_ERROR(sync_file_system(path.parent_path()));
    } else {
      summary.warnings.push_back(
          fmt::format("{} has no {}; an admin node with a tls_port starts only once {} exists",
                      source.string(), name, path.string()));
    }
  }
  return {};
}

Error add_retry_advice(const Error& error) {
  return {
      fmt::format("{}; correct that, empty any data directory that remains, and repeat the restore",
                  error.message)};
}

}  // namespace

Result<BackupSummary> restore_backup(const fs::path& backup_directory,
                                     const RestoreOptions& options) {
  if (fs::exists(backup_directory / kStandbyMarkName)) {
    return make_error("{} is a standby's directory; use `kestrel standby promote`",
                      backup_directory.string());
  }
  return create_cluster_directory(
      options.directory, [&] { return fill_cluster_directory(backup_directory, options); });
}

Result<BackupSummary> create_cluster_directory(
    const fs::path& directory, const std::function<Result<BackupSummary>()>& fill_directory) {
  // Directories, mount points and links may be prepared, so that each node is on its own disk.
  if (const auto files = list_data_files(directory); !files.empty()) {
    return make_error(
        "{} already exists; move {} aside if its cluster is given up or its restore was "
        "interrupted",
        files.front().string(), directory.string());
  }
  return create_directory_with(directory, fill_directory);
}

Result<RestorePlan> plan_restore(const fs::path& source, const fs::path& directory,
                                 const LaunchOptions& options, unsigned min_generation) {
  const auto identity_key = load_identity_key(source / kSecretsName);
  KESTREL_RETURN_IF_ERROR(identity_key);
  auto cluster = load_layout(directory).and_then([&](Deployment layout) {
    layout.identity_key = *identity_key;
    return LocalCluster::open(std::move(layout), options);
  });
  KESTREL_RETURN_IF_ERROR(cluster);
  KESTREL_RETURN_IF_ERROR(check_paths_are_unused(*cluster));
  auto genesis =
      load_genesis(source / kGenesisName, cluster->get_deployment().cluster.engine_count);
  KESTREL_RETURN_IF_ERROR(genesis);
  auto state = plan_generation(*cluster, *genesis,
                               {.sequencer_directories = {source / kBackupSequencerName},
                                .audit_directories = {source / kBackupAuditName},
                                .min_generation = min_generation,
                                .is_backup = true});
  KESTREL_RETURN_IF_ERROR(state);
  return RestorePlan{std::move(*cluster), std::move(*genesis), std::move(*state)};
}

Result<StagedRestore> stage_restore(const RestorePlan& plan, const fs::path& source,
                                    const fs::path& audit_directory, JournalTransfer transfer,
                                    std::span<const SequenceRange> lost_ranges) {
  const Deployment& deployment = plan.cluster.get_deployment();
  BackupSummary summary = make_summary(plan.state, lost_ranges);
  std::ranges::copy(describe_unidentified_actions(plan.state),
                    std::back_inserter(summary.warnings));
  KESTREL_RETURN_IF_ERROR(restore_audit_record(plan.cluster, audit_directory, summary));
  for (const fs::path& path : {deployment.secrets_path, deployment.genesis_path}) {
    KESTREL_RETURN_IF_ERROR(create_durable_directories(path.parent_path()));
  }
  KESTREL_RETURN_IF_ERROR(restore_secrets(deployment, source, summary));
  // It identifies that generation's archive, if 0.4.0 wrote that.
  copy_regular_file(source / kGenesisName,
                    get_archive_path(deployment.genesis_path, plan.genesis.generation));
  KESTREL_RETURN_IF_ERROR(restore_tls_files(deployment, source, summary));
  copy_credentials(source, deployment.get_directory());
  KESTREL_RETURN_IF_ERROR(sync_file_system(deployment.get_directory()));
  const auto directory =
      stage_generation(plan.cluster, plan.state, transfer).map_error(add_retry_advice);
  KESTREL_RETURN_IF_ERROR(directory);
  return StagedRestore{std::move(summary), *directory};
}

Result<> install_restore(const RestorePlan& plan) {
  return install_generation(plan.cluster, plan.state.next_genesis).map_error(add_retry_advice);
}

}  // namespace kestrel
