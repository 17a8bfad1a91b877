#include "cli/cluster_command.h"

namespace kestrel {
namespace {

/// Adds an option that is shorthand for `--set key=VALUE`.
void add_setting_option(CLI::App& command, ClusterOptions& options, const std::string& name,
                        const std::string& key, const std::string& description) {
  command.add_option_function<std::string>(
      name,
      [&options, key](const std::string& value) { options.settings.push_back(key + "=" + value); },
      description);
}

}  // namespace

void add_cluster_options(CLI::App& command, ClusterOptions& options) {
  command.add_option("--profile", options.profile, "small, pinned, fleet or scale")
      ->capture_default_str();
  command.add_option("--gateways", options.gateway_count, "Number of gateways");
  command.add_option("--engines", options.engine_count, "Number of engines, three replicas each");
  auto* accounts = command.add_option("--accounts", options.accounts_path, "accounts.csv to load");
  command.add_option("--account-count", options.account_count, "Number of generated accounts")
      ->excludes(accounts);
  command.add_option("--instruments", options.instruments_path, "instruments.csv to load");
  command.add_option("--hosts", options.hosts, "Comma-separated NAME, ADDRESS or NAME=ADDRESS")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--base-port", options.base_port, "First port; default: a free range");
  command.add_flag("--random-loopback", options.use_random_loopback,
                   "Use a random address in 127.0.0.0/8 instead of 127.0.0.1");
  add_setting_option(command, options, "--durability", "replication.durability",
                     "replicated or fsync");
  add_setting_option(command, options, "--transport", "transport", "udp or shm");
  add_setting_option(command, options, "--mtu", "mtu", "Largest IP packet in bytes");
  add_setting_option(command, options, "--fanout", "stream.fanout",
                     "multicast, unicast or partitioned");
  command
      .add_option_function<std::vector<std::string>>(
          "--set",
          [&options](const std::vector<std::string>& settings) {
            options.settings.insert(options.settings.end(), settings.begin(), settings.end());
          },
          "Any cluster.toml setting, as section.key=value; repeatable")
      ->allow_extra_args(false);
}

void add_cluster_command(CLI::App& app) {
  auto& command = *app.add_subcommand("cluster", "Create, start, inspect or stop a cluster");
  command.require_subcommand(1);
}

}  // namespace kestrel
