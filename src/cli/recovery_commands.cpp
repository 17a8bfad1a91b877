#include "cli/recovery_commands.h"

#include "cli/cluster_command.h"
#include "config/genesis_file.h"
#include "config/settings.h"
#include "config/whole_file.h"
#include "recovery/audit_files.h"
#include "recovery/generation_record.h"
#include "recovery/journal_carryover.h"
#include "recovery/new_generation.h"
#include "recovery/restore.h"
#include "recovery/voided_executions.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

struct GenerationOptions {
  bool accepts_data_loss = false;
  std::vector<fs::path> source_directories;
  fs::path genesis_path;
  unsigned min_generation = 0;
};

struct Sources {
  GenerationSources generation;
  EngineDirectories engine_directories;
};

/// A directory that is named after an engine replica or admin node is that node's. Those of this
/// host are always read.
Result<Sources> classify_sources(const LocalCluster& cluster, const GenerationOptions& options) {
  Sources sources{{.min_generation = options.min_generation}};
  const auto add_directory = [&](NodeId node_id, const fs::path& directory) {
    if (node_id.role == Role::kEngine) {
      sources.engine_directories.emplace(static_cast<EngineId>(node_id.index), directory);
    } else if (node_id.role == Role::kAdmin) {
      sources.generation.audit_directories.push_back(directory);
    }
    return node_id.role == Role::kEngine || node_id.role == Role::kAdmin;
  };
  for (const fs::path& directory : options.source_directories) {
    const auto node_id = parse_configured_name((directory / "").parent_path().stem());
    if (!node_id || !add_directory(*node_id, directory)) {
      sources.generation.sequencer_directories.push_back(directory);
    } else if (cluster.get_deployment().find_node(*node_id) == nullptr) {
      return make_error(
          "cannot use --source {}: {} has no node {}; use the cluster's latest config",
          directory.string(), cluster.get_deployment().config_path.string(),
          format_node_name(*node_id));
    }
  }
  for (const NodeId node_id : cluster.get_local_nodes()) {
    add_directory(node_id, cluster.get_deployment().find_node(node_id)->data_directory);
  }
  return sources;
}

void add_generation_option(CLI::App& command, unsigned& min_generation) {
  command
      .add_option("--generation", min_generation,
                  "Lowest generation to start; by default, above this host's record")
      ->check(CLI::Range(1, UINT8_MAX));
}

void print_losses(const SurvivingState& state, std::span<const SequenceRange> holes,
                  const VoidedExecutions& voided) {
  for (const auto& [directory, position, sequence] : state.sources) {
    fmt::print("{}: log through view {} index {}, trade journal through sequence {}\n",
               directory.string(), position.view, position.index, sequence);
  }
  fmt::print(
      "The stream survives through sequence {}. Later events and all open orders are lost.\n",
      state.last_sequence);
  for (const SequenceRange& hole : holes) {
    fmt::print("No source has the events {} to {}. Balances include them, but exports will not.\n",
               hole.after + 1, hole.last);
  }
  for (const std::string& summary : voided.summaries) {
    fmt::print("{}\n", summary);
  }
  print_warnings(describe_unidentified_actions(state));
}

Result<> check_consent(const GenerationOptions& options, const Genesis& next_genesis) {
  if (!options.accepts_data_loss) {
    return make_error("nothing was changed; --accept-data-loss starts generation {}",
                      next_genesis.generation);
  }
  return {};
}

/// Once an installation has archived the genesis, no generation can be derived from it again.
Result<> add_retry_advice(const Result<>& result, const fs::path& genesis_path,
                          unsigned generation) {
  const fs::path next_path = get_archive_path(genesis_path, generation);
  if (result || fs::exists(genesis_path) || !fs::exists(next_path)) {
    return result;
  }
  return make_error("{}; correct that, then repeat with --genesis {}", result.error().message,
                    next_path.string());
}

Result<> derive_generation(const LocalCluster& cluster, const GenerationOptions& options) {
  const Deployment& deployment = cluster.get_deployment();
  const auto genesis = load_genesis(deployment);
  KESTREL_RETURN_IF_ERROR(genesis);
  const auto sources = classify_sources(cluster, options);
  KESTREL_RETURN_IF_ERROR(sources);
  const auto state = plan_generation(cluster, *genesis, sources->generation);
  if (!state && is_awaiting_first_start(cluster, genesis->generation)) {
    return make_error("{}. A further generation cannot start: {}",
                      describe_installed_generation(deployment.genesis_path, genesis->generation),
                      state.error().message);
  }
  KESTREL_RETURN_IF_ERROR(state);
  const auto holes = find_journal_holes(*state);
  KESTREL_RETURN_IF_ERROR(holes);
  const VoidedExecutions voided =
      find_voided_executions(deployment.cluster, *genesis, *state, sources->engine_directories);
  print_losses(*state, *holes, voided);
  KESTREL_RETURN_IF_ERROR(
      check_generation_is_known(deployment, genesis->generation, options.min_generation));
  KESTREL_RETURN_IF_ERROR(check_consent(options, state->next_genesis));

  KESTREL_RETURN_IF_ERROR(collect_kill_records(cluster, *state).map(print_warnings));
  const fs::path voided_path =
      deployment.get_directory() /
      fmt::format("voided-executions.generation-{}.csv", genesis->generation);
  KESTREL_RETURN_IF_ERROR(replace_whole_file(voided_path, voided.csv, kPrivateFileMode));
  const unsigned generation = state->next_genesis.generation;
  KESTREL_RETURN_IF_ERROR(
      add_retry_advice(start_generation(cluster, *state), deployment.genesis_path, generation));
  fmt::print("{} lists the voided executions.\n", voided_path.string());
  fmt::print(
      "Generation {} is installed on this host. Other hosts need --genesis with a copy of {}.\n",
      generation, get_archive_path(deployment.genesis_path, generation).string());
  return {};
}

Result<> adopt_generation(const LocalCluster& cluster, const GenerationOptions& options) {
  const auto genesis =
      load_genesis(options.genesis_path, cluster.get_deployment().cluster.engine_count);
  KESTREL_RETURN_IF_ERROR(genesis);
  KESTREL_RETURN_IF_ERROR(check_consent(options, *genesis));
  KESTREL_RETURN_IF_ERROR(add_retry_advice(install_generation(cluster, *genesis),
                                           cluster.get_deployment().genesis_path,
                                           genesis->generation));
  fmt::print("Generation {} is installed on this host.\n", genesis->generation);
  return {};
}

void add_generation_command(CLI::App& parent) {
  const auto options = std::make_shared<GenerationOptions>();
  auto& command = add_control_command(
      parent, "new-generation", "Continue a stopped cluster that has lost data",
      [options](const LocalCluster& cluster) {
        return (options->genesis_path.empty() ? derive_generation : adopt_generation)(cluster,
                                                                                      *options);
      });
  command.add_flag("--accept-data-loss", options->accepts_data_loss,
                   "Without it, only report what survives");
  auto* sources =
      command
          .add_option(
              "--source", options->source_directories,
              "A sequencer's, engine's or admin node's data directory, or a copy; repeatable")
          ->check(CLI::ExistingDirectory)
          ->allow_extra_args(false);
  command
      .add_option("--genesis", options->genesis_path, "Install the genesis that another host made")
      ->excludes(sources);
  add_generation_option(command, options->min_generation);
}

void add_backup_command(CLI::App& parent) {
  const auto directory = std::make_shared<fs::path>();
  const auto run_backup = [directory](const LocalCluster& cluster) {
    return create_backup(cluster, *directory).map([&](const BackupSummary& summary) {
      print_warnings(summary.warnings);
      fmt::print("{} holds the stream through sequence {}.\n", directory->string(),
                 summary.last_sequence);
    });
  };
  add_control_command(parent, "backup", "Copy the exchange's records, also while it runs",
                      run_backup)
      .add_option("BACKUP", *directory, "Directory to create")
      ->required();
}

void add_restore_command(CLI::App& parent) {
  const auto backup_directory = std::make_shared<fs::path>();
  const auto options = std::make_shared<RestoreOptions>();
  auto& command =
      *parent.add_subcommand("restore", "Create a cluster that continues from a backup");
  add_restore_options(command, *options);
  command.add_option("BACKUP", *backup_directory, "Written by `kestrel cluster backup`")
      ->required();
  set_action(command, [options, backup_directory] {
    return restore_backup(*backup_directory, *options).map([&](const BackupSummary& summary) {
      print_warnings(summary.warnings);
      fmt::print("{} continues after sequence {}. Later events and all open orders are void.\n",
                 options->directory.string(), summary.last_sequence);
      print_restored_generation(options->directory, summary.next_generation);
    });
  });
}

}  // namespace

void print_warnings(std::span<const std::string> warnings) {
  for (const std::string& warning : warnings) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
}

void print_restored_generation(const fs::path& directory, unsigned generation) {
  fmt::print(
      "{} starts generation {}. Its secrets.toml has a new admin_token and cluster_key.\n"
      "The market is halted, and the restored passwords and operator tokens are held, until "
      "`kestrel market resume`.\n"
      "That command accepts them all. First repeat each lost `login reset-password`, `login "
      "update`, "
      "`login delete`, `operator revoke` and `operator reset-token`.\n",
      directory.string(), generation);
}

void add_restore_options(CLI::App& command, RestoreOptions& options) {
  command.add_option("DIR", options.directory, "Cluster directory to create")->required();
  command.add_option("--host", options.launch.host,
                     "Host name; default: by this machine's addresses");
  command
      .add_option("--hosts", options.host_entries,
                  "New hosts, as for `init`; each replaces the config's host at the same index")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_generation_option(command, options.min_generation);
}

void add_recovery_commands(CLI::App& parent) {
  add_generation_command(parent);
  add_backup_command(parent);
  add_restore_command(parent);
}

}  // namespace kestrel
