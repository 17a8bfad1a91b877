#include "cli/operation_commands.h"

#include "cli/cluster_command.h"
#include "cluster/layout_changes.h"
#include "cluster/node_actions.h"
#include "config/deployment_file.h"
#include "config/password_key_record.h"
#include "config/secrets.h"
#include "config/validation.h"

namespace kestrel {
namespace {

/// Each command uses a subset.
struct Options {
  std::string name;
  std::string host_entry;
  std::vector<std::string> host_entries;
  std::vector<std::string> node_names;
  RotationStep step{};
  int timeout_seconds = 300;
  bool is_undo = false;
  bool is_check_only = false;
  bool accepts_data_loss = false;
};

Result<> save_layout(const Deployment& deployment) {
  KESTREL_RETURN_IF_ERROR(write_config(deployment));
  fmt::print(
      "Wrote {}. Copy it to every host, and run `kestrel cluster reload` and `kestrel cluster up` "
      "on each.\n",
      deployment.config_path.string());
  return {};
}

Result<> run_add_gateway(const LocalCluster& cluster, const Options& options) {
  auto layout = load_unresolved_layout(cluster.get_deployment().config_path);
  KESTREL_RETURN_IF_ERROR(layout);
  Deployment& deployment = *layout;
  KESTREL_RETURN_IF_ERROR(add_node(deployment, Role::kGateway, options.host_entry));
  KESTREL_RETURN_IF_ERROR(save_layout(deployment));
  const NodeConfig& gateway = deployment.nodes.back();
  fmt::print("{} will take clients on {}:{}.\n", format_node_name(gateway.id),
             deployment.get_address(gateway), gateway.client_port);
  return {};
}

Result<> run_add_admin(const LocalCluster& cluster, const Options& options) {
  auto layout = load_unresolved_layout(cluster.get_deployment().config_path);
  KESTREL_RETURN_IF_ERROR(layout);
  Deployment& deployment = *layout;
  KESTREL_RETURN_IF_ERROR(add_node(deployment, Role::kAdmin, options.host_entry));
  return save_layout(deployment);
}

Result<> run_add_engine(const LocalCluster& cluster, const Options& options) {
  auto layout = load_unresolved_layout(cluster.get_deployment().config_path);
  KESTREL_RETURN_IF_ERROR(layout);
  KESTREL_RETURN_IF_ERROR(add_engine(*layout, options.host_entries));
  KESTREL_RETURN_IF_ERROR(save_layout(*layout));
  fmt::print("Then run `kestrel cluster restart` on each in turn. The next day has engine {}.\n",
             layout->nodes.back().id.index);
  return {};
}

Result<> run_reload(const LocalCluster& cluster) {
  record_applied_config(cluster);
  return reload_nodes(cluster);
}

Result<> run_move(const LocalCluster& cluster, const Options& options) {
  auto layout = load_unresolved_layout(cluster.get_deployment().config_path);
  KESTREL_RETURN_IF_ERROR(layout);
  Deployment& deployment = *layout;
  KESTREL_RETURN_IF_ERROR(move_nodes(deployment, options.name, options.host_entry));
  KESTREL_RETURN_IF_ERROR(validate_deployment(deployment));
  for (const NodeConfig& node : cluster.get_deployment().nodes) {
    const bool is_exempt = options.accepts_data_loss && !is_replicated(node.id.role);
    if (deployment.find_node(node.id)->host != node.host && !is_exempt) {
      KESTREL_RETURN_IF_ERROR(wait_until_data_outlives_move(cluster.get_deployment(), deployment,
                                                            node.id, options.timeout_seconds * 1s));
    }
  }
  return save_layout(deployment);
}

Result<> run_rotate_secret(const LocalCluster& cluster, const Options& options) {
  Deployment deployment = cluster.get_deployment();
  KESTREL_RETURN_IF_ERROR(check_password_key(deployment));
  KESTREL_RETURN_IF_ERROR(rotate_secret(deployment, options.name, options.step));
  KESTREL_RETURN_IF_ERROR(check_secrets_are_applied(cluster));
  KESTREL_RETURN_IF_ERROR(record_password_key(cluster.get_deployment()));
  KESTREL_RETURN_IF_ERROR(write_secrets(deployment));
  fmt::print(
      "Wrote {}. Copy it to every host, and run `kestrel cluster restart` on each in turn.\n",
      deployment.secrets_path.native());
  if (options.name == "password_key" && options.step == RotationStep::kActivate) {
    fmt::print(
        "Then run `login reset-password` and `operator reset-token` for each: `retire` ends the "
        "old passwords and tokens.\n");
  }
  return {};
}

Result<> run_drain(const LocalCluster& cluster, const Options& options) {
  const Deployment& deployment = cluster.get_deployment();
  return resolve_node_name(deployment, options.name).and_then([&](NodeId node_id) {
    return options.is_undo ? undrain_gateway(deployment, node_id)
                           : drain_gateway(deployment, node_id, options.timeout_seconds * 1s);
  });
}

Result<> run_restart(const LocalCluster& cluster, const Options& options) {
  auto node_ids = select_nodes(cluster, options.node_names);
  KESTREL_RETURN_IF_ERROR(node_ids);
  KESTREL_RETURN_IF_ERROR(check_password_key(cluster.get_deployment()));
  KESTREL_RETURN_IF_ERROR(check_cluster_key(cluster.get_deployment()));
  const Duration timeout = options.timeout_seconds * 1s;
  if (!options.is_check_only) {
    record_applied_config(cluster);
    // These come first, because their peers would wait for them.
    const auto restarted_ids = restart_inoperative_nodes(cluster, *node_ids, timeout);
    KESTREL_RETURN_IF_ERROR(restarted_ids);
    for (const NodeId node_id : *restarted_ids) {
      fmt::print("{} restarted\n", format_node_name(node_id));
      std::erase(*node_ids, node_id);
    }
    std::fflush(stdout);
  }
  for (const NodeId node_id : *node_ids) {
    KESTREL_RETURN_IF_ERROR(options.is_check_only
                                ? wait_for_redundancy(cluster.get_deployment(), node_id, timeout)
                                : restart_node(cluster, node_id, timeout));
    fmt::print("{} {}\n", format_node_name(node_id),
               options.is_check_only ? "can stop" : "restarted");
    std::fflush(stdout);
  }
  return {};
}

}  // namespace

void add_operation_commands(CLI::App& parent) {
  constexpr const char* kHostDescription =
      "A configured host, or a new NAME, ADDRESS or NAME=ADDRESS, optionally after SITE/";
  const auto options = std::make_shared<Options>();
  const auto add_command = [&](const char* name, const char* description, auto run_command) {
    return &add_control_command(parent, name, description, [=](const LocalCluster& cluster) {
      return run_command(cluster, *options);
    });
  };
  add_command("add-gateway", "Add a gateway to the config", run_add_gateway)
      ->add_option("--on", options->host_entry, kHostDescription)
      ->required();
  add_command("add-admin", "Add an admin node to the config", run_add_admin)
      ->add_option("--on", options->host_entry, kHostDescription)
      ->required();
  add_command("add-engine", "Add an engine to the config", run_add_engine)
      ->add_option("--on", options->host_entries,
                   "The hosts of its replicas, each as for add-gateway")
      ->expected(1, kReplicaCount)
      ->required();

  auto* move = add_command("move", "Assign nodes to another host in the config", run_move);
  move->add_option("NAME", options->name, "A node, or a host for all its nodes")->required();
  move->add_option("--to", options->host_entry, kHostDescription)->required();
  move->add_flag("--accept-data-loss", options->accepts_data_loss,
                 "Move an account service or admin node also if no copy of its data stays");

  add_control_command(parent, "reload", "Apply changed addresses to this host's nodes", run_reload);

  auto* rotate =
      add_command("rotate-secret", "Take one step of replacing a secret", run_rotate_secret);
  rotate->add_option("SECRET", options->name, "A key of secrets.toml")
      ->required()
      ->check(CLI::IsMember({"cluster_key", "password_key", "admin_token"}));
  const std::map<std::string, RotationStep> steps{{"add", RotationStep::kAdd},
                                                  {"activate", RotationStep::kActivate},
                                                  {"retire", RotationStep::kRetire}};
  rotate
      ->add_option_function<std::string>(
          "STEP", [options, steps](const std::string& name) { options->step = steps.at(name); },
          "add, then activate, then retire")
      ->required()
      ->check(CLI::IsMember(steps));

  auto* drain = add_command("drain", "Move a gateway's clients to other gateways", run_drain);
  drain->add_option("GATEWAY", options->name, "Such as gateway-3, on any host")->required();
  drain->add_flag("--undo", options->is_undo, "Accept logins again");

  auto* restart = add_command("restart", "Restart this host's nodes one at a time", run_restart);
  restart->add_option("NODE", options->node_names, "Default: all of this host");
  restart->add_flag("--check", options->is_check_only,
                    "Only wait until each node could stop safely");
  for (CLI::App* command : {move, drain, restart}) {
    command->add_option("--timeout", options->timeout_seconds, "Seconds for each wait")
        ->check(CLI::Range(0, 86'400))
        ->capture_default_str();
  }
}

}  // namespace kestrel
