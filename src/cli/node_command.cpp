#include "cli/node_command.h"

#include "accounts/account_service.h"
#include "admin/admin_process.h"
#include "engine/engine_node.h"
#include "gateway/gateway.h"
#include "io/node_runtime.h"
#include "sequencer/sequencer_node.h"

namespace kestrel {
namespace {

Result<> run_gateway(NodeRuntime& runtime) {
  const auto server = runtime.open_client_server();
  KESTREL_RETURN_IF_ERROR(server);
  const auto gateway = std::make_unique<Gateway>(runtime.get_context(), **server);
  runtime.get_event_loop().serve_clients(**server, *gateway);
  runtime.add_task_route("/drain", [&] { gateway->set_draining(true); });
  runtime.add_task_route("/undrain", [&] { gateway->set_draining(false); });
  return runtime.run(*gateway);
}

template <typename NodeType>
Result<> run_node_with_disk(NodeRuntime& runtime) {
  const auto disk = runtime.open_disk();
  KESTREL_RETURN_IF_ERROR(disk);
  const auto node = std::make_unique<NodeType>(runtime.get_context(), **disk);
  return runtime.run(*node);
}

}  // namespace

void add_node_command(CLI::App& app, const NodeOptions& defaults,
                      const std::function<Result<>(NodeRuntime&)>& run_node) {
  const auto options = std::make_shared<NodeOptions>(defaults);
  const std::string role_name = get_role_name(options->role);
  auto& command =
      *app.add_subcommand(role_name, "Run one " + role_name + " node in the foreground");
  command.add_option("--config", options->config_path, "Path of cluster.toml")->required();
  command
      .add_option("--node", options->node_name,
                  "Node name, such as " + format_node_name({options->role}))
      ->required();
  set_action(command, [options, run_node] {
    return NodeRuntime::open(*options).and_then(
        [&](const auto& runtime) { return run_node(*runtime); });
  });
}

void add_node_commands(CLI::App& app) {
  add_node_command(app, {Role::kGateway}, run_gateway);
  add_node_command(app, {Role::kEngine}, run_node_with_disk<EngineNode>);
  add_node_command(app, {Role::kSequencer}, run_node_with_disk<SequencerNode>);
  add_node_command(app, {Role::kAccountService}, run_node_with_disk<AccountService>);
  add_node_command(app, {Role::kAdmin}, admin::run_admin_node);
}

}  // namespace kestrel
