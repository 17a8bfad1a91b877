// `kestrel bench` and `kestrel cluster`, with a central check on each order. See README.md.

#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <csignal>

#include "admin/admin_process.h"
#include "central_check/backends.h"
#include "central_check/checked_gateway.h"
#include "cli/bench_command.h"
#include "cli/cluster_command.h"
#include "cli/command_line.h"
#include "cli/node_command.h"
#include "io/node_runtime.h"

namespace kestrel::central_check {
namespace {

/// Read from the environment, which the node processes inherit.
struct Settings {
  bool uses_redis = false;
  bool uses_script = false;
  std::optional<int> service_cpu;
};

Result<Settings> read_settings() {
  const char* const backend = std::getenv("CENTRAL_CHECK");
  const std::string_view name = backend == nullptr ? "" : backend;
  if (name != "native" && name != "redis" && name != "redis-command") {
    return make_error("CENTRAL_CHECK is \"{}\"; expected native, redis or redis-command", name);
  }
  Settings settings{.uses_redis = name != "native", .uses_script = name == "redis"};
  const char* const cpu = std::getenv("CENTRAL_CHECK_CPU");
  if (cpu != nullptr &&
      !boost::conversion::try_lexical_convert(cpu, settings.service_cpu.emplace())) {
    return make_error("CENTRAL_CHECK_CPU is \"{}\"; expected a CPU number", cpu);
  }
  return settings;
}

Result<> run_checked_gateway(NodeRuntime& runtime, const Settings& settings) {
  const Deployment& deployment = runtime.get_deployment();
  const auto client = settings.uses_redis ? open_redis_client(deployment, runtime.get_context(),
                                                              settings.uses_script)
                                          : open_native_client(deployment, runtime.get_context());
  KESTREL_RETURN_IF_ERROR(client);
  const auto server = runtime.open_client_server();
  KESTREL_RETURN_IF_ERROR(server);
  const auto gateway = std::make_unique<CheckedGateway>(runtime.get_context(), **server, **client);
  runtime.get_event_loop().serve_clients(**server, gateway->get_connection_handler());
  return runtime.run(*gateway);
}

Result<> run_admin_with_service(NodeRuntime& runtime, const Settings& settings) {
  Result<ServiceHandle> service;
  if (runtime.get_context().node_id == kHostNode) {
    const auto start_service = settings.uses_redis ? start_redis_service : start_native_service;
    service = start_service(runtime.get_deployment(), settings.service_cpu);
  }
  KESTREL_RETURN_IF_ERROR(service);
  return admin::run_admin_node(runtime);
}

void replace_node_command(CLI::App& app, const NodeOptions& defaults, const Settings& settings,
                          Result<> (*run_node)(NodeRuntime&, const Settings&)) {
  app.remove_subcommand(app.get_subcommand(get_role_name(defaults.role)));
  add_node_command(app, defaults,
                   [=](NodeRuntime& runtime) { return run_node(runtime, settings); });
}

int run_command_line(int argc, char** argv) {
  const auto settings = read_settings();
  if (!settings) {
    throw std::invalid_argument{settings.error().message};
  }
  CLI::App app{"Kestrel with a central check on each order, for comparison only"};
  app.require_subcommand(1);
  add_cluster_command(app);
  add_bench_command(app);
  add_node_commands(app);
  replace_node_command(app, {Role::kGateway}, *settings, run_checked_gateway);
  replace_node_command(app, {Role::kAdmin}, *settings, run_admin_with_service);
  return run_application(app, argc, argv);
}

}  // namespace
}  // namespace kestrel::central_check

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return kestrel::central_check::run_command_line(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
