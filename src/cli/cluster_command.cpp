#include "cli/cluster_command.h"

#include <iostream>
#include <limits>

#include "cli/migrate_command.h"
#include "cli/operation_commands.h"
#include "cli/recovery_commands.h"
#include "cluster/applied_config.h"
#include "cluster/init.h"
#include "cluster/node_actions.h"
#include "cluster/profile.h"
#include "cluster/status_report.h"
#include "cluster/stored_replica.h"
#include "config/credentials.h"
#include "config/genesis_file.h"
#include "config/password_key_record.h"
#include "recovery/generation_record.h"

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

Result<> run_init(const std::filesystem::path& directory, const ClusterOptions& options) {
  const auto deployment = init_cluster(directory, options);
  KESTREL_RETURN_IF_ERROR(deployment);
  KESTREL_RETURN_IF_ERROR(record_generation(*deployment, 0));
  fmt::print("Wrote {} with {} nodes. Client logins are in {}.\n", deployment->config_path.string(),
             deployment->nodes.size(), kCredentialsFileName);
  if (deployment->cluster.replication.durability == Durability::kFsync) {
    fmt::print("Durability is fsync: an order is acked once two replicas have synced it.\n");
  }
  if (resolve_profile(options)->is_polling && !deployment->nodes.front().cpu) {
    fmt::print("Nodes sleep when idle and use longer timeouts, because {}.\n",
               deployment->hosts.size() > 1 ? "the hosts' CPUs are unknown"
                                            : "this host has too few CPUs for polling");
  }
  return {};
}

void add_init_command(CLI::App& parent) {
  auto& command = *parent.add_subcommand("init", "Write a config, keys and client credentials");
  const auto directory = std::make_shared<std::string>();
  const auto options = std::make_shared<ClusterOptions>();
  command.add_option("DIR", *directory, "Cluster directory to create")->required();
  add_cluster_options(command, *options);
  set_action(command, [directory, options] { return run_init(*directory, *options); });
}

/// The options of the commands that act on an existing cluster directory.
struct ControlOptions {
  std::string directory;
  LaunchOptions launch;
};

CLI::App& add_directory_command(CLI::App& parent, const std::string& name,
                                const std::string& description,
                                std::function<Result<>(const ControlOptions&)> action) {
  auto& command = *parent.add_subcommand(name, description);
  const auto options = std::make_shared<ControlOptions>();
  command.add_option("DIR", options->directory, "Cluster directory, or its cluster.toml")
      ->required();
  command.add_option("--host", options->launch.host,
                     "Host name; default: by this machine's addresses");
  set_action(command, [options, action = std::move(action)] { return action(*options); });
  return command;
}

using LayoutAction =
    std::function<Result<>(const LocalCluster&, const std::optional<Error>& config_error)>;

/// As add_control_command, for an action that must also work while the config is invalid.
CLI::App& add_layout_command(CLI::App& parent, const std::string& name,
                             const std::string& description, const LayoutAction& action) {
  return add_directory_command(
      parent, name, description, [action](const ControlOptions& options) -> Result<> {
        const auto layout = load_usable_layout(options.directory);
        KESTREL_RETURN_IF_ERROR(layout);
        if (layout->config_error) {
          fmt::print(stderr, "warning: {}\nUsing {} instead.\n", layout->config_error->message,
                     layout->deployment.config_path.string());
        }
        const auto cluster = LocalCluster::open(layout->deployment, options.launch);
        KESTREL_RETURN_IF_ERROR(cluster);
        return action(*cluster, layout->config_error);
      });
}

Result<> run_up(const LocalCluster& cluster, std::span<const std::string> names, Duration timeout) {
  const auto node_ids = select_nodes(cluster, names);
  KESTREL_RETURN_IF_ERROR(node_ids);
  KESTREL_RETURN_IF_ERROR(check_password_key(cluster.get_deployment()));
  KESTREL_RETURN_IF_ERROR(migrate_cluster(cluster));
  record_applied_config(cluster);
  KESTREL_RETURN_IF_ERROR(cluster.start_nodes(*node_ids));
  if (timeout > 0s) {
    KESTREL_RETURN_IF_ERROR(cluster.wait_until_healthy(*node_ids, timeout));
    fmt::print("{} nodes on this host are healthy.\n", node_ids->size());
  }
  return {};
}

void add_up_command(CLI::App& parent) {
  const auto timeout_seconds = std::make_shared<int>(60);
  const auto names = std::make_shared<std::vector<std::string>>();
  auto& command = add_control_command(
      parent, "up", "Start this host's missing nodes",
      [=](const LocalCluster& cluster) { return run_up(cluster, *names, *timeout_seconds * 1s); });
  command.add_option("NODE", *names, "Default: all of this host");
  command.add_option("--timeout", *timeout_seconds, "Seconds to wait for health; 0 does not wait")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
}

void add_status_command(CLI::App& parent) {
  const auto is_json = std::make_shared<bool>();
  const auto print_status = [is_json](const LocalCluster& cluster,
                                      const std::optional<Error>& config_error) {
    const Deployment& deployment = cluster.get_deployment();
    const std::vector<NodeStatus> statuses = cluster.fetch_statuses();
    fmt::print("{}", *is_json ? format_status_json(deployment, statuses, config_error)
                              : format_status_table(deployment, statuses));
    return Result<>{};
  };
  add_layout_command(parent, "status", "Show the state of every node", print_status)
      .add_flag("--json", *is_json, "Print one JSON object");
}

void print_foreign_markers(const LocalCluster& cluster) {
  for (const NodeConfig& node : cluster.get_deployment().nodes) {
    if (cluster.is_local_node(node.id) && read_marker_status(node) == MarkerStatus::kForeign) {
      fmt::print(stderr,
                 "warning: kept {}, which continues an earlier data directory than {}; unless that "
                 "is lost, put it back and start {} before a reboot\n",
                 node.marker_path.string(), node.data_directory.string(),
                 format_node_name(node.id));
    }
  }
}

Result<> run_down(const LocalCluster& cluster, std::span<const std::string> names, bool is_forced) {
  if (names.empty()) {
    return is_forced ? cluster.kill_all()
                     : cluster.stop_all().map([&] { print_foreign_markers(cluster); });
  }
  return select_nodes(cluster, names).and_then([&](const std::vector<NodeId>& node_ids) {
    return stop_named_nodes(cluster, node_ids, is_forced);
  });
}

void add_down_command(CLI::App& parent) {
  const auto is_forced = std::make_shared<bool>();
  const auto names = std::make_shared<std::vector<std::string>>();
  auto& command = add_layout_command(parent, "down", "Stop this host's nodes",
                                     [=](const LocalCluster& cluster, const auto&) {
                                       return run_down(cluster, *names, *is_forced);
                                     });
  command.add_option("NODE", *names, "Default: all of this host");
  command.add_flag("--force", *is_forced,
                   "Use SIGKILL. Without NODE, replicas treat it as a power loss");
}

/// The process behind LaunchOptions::stop_with_parent. Hidden from --help.
void add_watchdog_command(CLI::App& parent) {
  const auto remove_directory = std::make_shared<bool>();
  const auto watch_parent = [remove_directory](const LocalCluster& cluster) -> Result<> {
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    KESTREL_RETURN_IF_ERROR(cluster.kill_all());
    if (*remove_directory) {
      std::filesystem::remove_all(cluster.get_deployment().get_directory());
    }
    return {};
  };
  add_control_command(parent, "watchdog", "Kill the nodes when standard input ends", watch_parent)
      .group("")
      ->add_flag("--remove-directory", *remove_directory, "Then delete the cluster directory");
}

}  // namespace

CLI::App& add_control_command(CLI::App& parent, const std::string& name,
                              const std::string& description, ClusterAction action) {
  return add_directory_command(
      parent, name, description, [action = std::move(action)](const ControlOptions& options) {
        return load_deployment(options.directory)
            .and_then([&](Deployment deployment) {
              return LocalCluster::open(std::move(deployment), options.launch);
            })
            .and_then(action);
      });
}

// A full disk must not keep nodes from starting.
void record_applied_config(const LocalCluster& cluster) {
  if (const auto result = save_applied_config(cluster.get_deployment()); !result) {
    fmt::print(stderr, "warning: {}\n", result.error().message);
  }
}

void add_cluster_options(CLI::App& command, ClusterOptions& options) {
  command.add_option("--profile", options.profile, "small, pinned, fleet or scale")
      ->capture_default_str();
  command.add_option("--gateways", options.gateway_count, "Number of gateways");
  command.add_option("--engines", options.engine_count, "Number of engines, three replicas each");
  command.add_option("--account-services", options.account_service_count,
                     "Number of account services; 4 make two shards, and 8 make four");
  command.add_option("--admins", options.admin_count, "Number of admin nodes");
  auto* accounts = command.add_option("--accounts", options.accounts_path, "accounts.csv to load");
  command.add_option("--account-count", options.account_count, "Number of generated accounts")
      ->excludes(accounts);
  auto* instruments =
      command.add_option("--instruments", options.instruments_path, "instruments.csv to load");
  command
      .add_option("--instrument-count", options.instrument_count, "Number of generated instruments")
      ->excludes(instruments);
  command
      .add_option("--hosts", options.hosts,
                  "Comma-separated NAME, ADDRESS or NAME=ADDRESS, each optionally after SITE/")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--base-port", options.base_port, "First port; default: a free range");
  command.add_flag("--random-loopback", options.use_random_loopback,
                   "Use a random address in 127.0.0.0/8 instead of 127.0.0.1");
  add_setting_option(command, options, "--durability", "replication.durability",
                     "replicated or fsync; `cluster init` on one machine defaults to fsync");
  add_setting_option(command, options, "--transport", "transport", "udp or shm");
  command
      .add_option_function<std::string>(
          "--client-transport",
          [&options](const std::string& name) { options.has_ring_clients = name == "shm"; },
          "The clients' link to the gateways, for which a polling profile is laid out")
      ->check(CLI::IsMember({"tcp", "shm"}));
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
  auto& command =
      *app.add_subcommand("cluster", "Create, start, inspect, change or stop a cluster");
  command.require_subcommand(1);
  add_init_command(command);
  add_up_command(command);
  add_status_command(command);
  add_down_command(command);
  add_operation_commands(command);
  add_recovery_commands(command);
  add_watchdog_command(command);
}

}  // namespace kestrel
