#include "cli/standby_command.h"

#include "cli/recovery_commands.h"
#include "config/genesis_file.h"
#include "io/standby_client.h"
#include "recovery/promotion.h"
#include "recovery/standby_process.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStatusTimeout = 5s;

struct PromoteOptions {
  fs::path standby_directory;
  RestoreOptions restore;
  bool is_old_site_fenced = false;
  bool accepts_data_loss = false;
};

/// Accepts a cluster's directory and a standby's.
Result<> print_status(const fs::path& directory) {
  auto deployment = load_deployment(directory);
  if (!deployment || !deployment->standby.is_configured()) {
    deployment = load_standby_deployment(directory);
  }
  KESTREL_RETURN_IF_ERROR(deployment);
  const auto genesis = load_genesis(*deployment);
  KESTREL_RETURN_IF_ERROR(genesis);
  const auto progress = StandbyClient{*deployment, kStatusTimeout}.fetch_progress();
  KESTREL_RETURN_IF_ERROR(progress);
  fmt::print("state: {}\nsynced sequence: {}\nlag: {}\n", progress->state,
             progress->synced_sequence,
             progress->lag ? fmt::format("{} ms", *progress->lag / 1ms) : "unknown");
  KESTREL_RETURN_IF_ERROR(progress->check_genesis(*genesis));
  KESTREL_RETURN_IF_ERROR(progress->files.check_is_current(summarize_files(*deployment)));
  KESTREL_RETURN_IF_ERROR(progress->check_config(*deployment));
  return progress->check_lag(deployment->standby.timeout);
}

Result<> run_promotion(const PromoteOptions& options) {
  if (!options.is_old_site_fenced) {
    return make_error(
        "nothing was changed; power off every host of the old site, or stop its nodes for good, "
        "and then pass --old-site-is-fenced. A site that does not answer may still be trading");
  }
  const auto summary =
      promote_standby(options.standby_directory, options.restore, options.accepts_data_loss);
  KESTREL_RETURN_IF_ERROR(summary);
  print_warnings(summary->restore.warnings);
  fmt::print("{}{} has this statement.\n", summary->loss_statement,
             summary->statement_path.string());
  print_restored_generation(options.restore.directory, summary->restore.next_generation);
  return {};
}

void add_directory_command(CLI::App& parent, const char* name, const char* description,
                           Result<> (*action)(const fs::path&)) {
  const auto directory = std::make_shared<fs::path>();
  auto& command = *parent.add_subcommand(name, description);
  command.add_option("DIR", *directory, "Has cluster.toml, secrets.toml and genesis.bin")
      ->required();
  set_action(command, [directory, action] { return action(*directory); });
}

void add_promote_command(CLI::App& parent) {
  const auto options = std::make_shared<PromoteOptions>();
  auto& command =
      *parent.add_subcommand("promote", "Create a halted cluster that continues from the standby");
  command.add_option("STANDBY", options->standby_directory, "The standby's directory")->required();
  add_restore_options(command, options->restore);
  command.get_option("--hosts")->required();
  command.add_flag("--old-site-is-fenced", options->is_old_site_fenced,
                   "State that no node of the old site runs, or can start");
  command.add_flag("--accept-data-loss", options->accepts_data_loss,
                   "Promote a copy that may lack confirmed actions");
  set_action(command, [options] { return run_promotion(*options); });
}

}  // namespace

void add_standby_command(CLI::App& app) {
  auto& command = *app.add_subcommand("standby", "Keep a copy of the exchange at a distant site");
  command.require_subcommand(1);
  add_directory_command(command, "run", "Follow the cluster, in the foreground", run_standby);
  add_directory_command(command, "status", "Show the standby's lag; fail unless it is current",
                        print_status);
  add_promote_command(command);
}

}  // namespace kestrel
