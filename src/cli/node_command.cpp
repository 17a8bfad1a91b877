#include "cli/node_command.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "accounts/account_service.h"
#include "admin/admin_process.h"
#include "admin/audit/kill_row_export.h"
#include "admin/audit/old_kill_records.h"
#include "checker/engine_log_route.h"
#include "checker/stream_check_route.h"
#include "cluster/storage_routes.h"
#include "config/genesis_file.h"
#include "config/password_key_record.h"
#include "core/sleep.h"
#include "engine/engine_node.h"
#include "feed/feed_service.h"
#include "gateway/gateway.h"
#include "io/node_runtime.h"
#include "migrate/migration.h"
#include "record/record_service.h"
#include "record/reject_route.h"
#include "recovery/generation_record.h"
#include "recovery/promotion_record.h"
#include "recovery/standby_process.h"
#include "sequencer/sequencer_node.h"

namespace kestrel {
namespace {

void add_session_route(NodeRuntime& runtime, const Gateway& gateway) {
  static constexpr WorkerPool kPool{1};
  const auto serve_sessions = [&](const ReceivedRequest&) {
    std::vector<SessionSummary> sessions;
    if (!runtime.get_event_loop().execute_task([&] { sessions = gateway.list_sessions(); })) {
      return make_error_response(503, "the node is stopping");
    }
    return HttpResponse{.body = {reinterpret_cast<const char*>(sessions.data()),
                                 sessions.size() * sizeof(SessionSummary)}};
  };
  runtime.get_http_router().add_route("GET", kSessionsPath,
                                      {.handler = serve_sessions, .pool = &kPool});
}

Result<> run_gateway(NodeRuntime& runtime) {
  const auto server = runtime.open_client_server();
  KESTREL_RETURN_IF_ERROR(server);
  const auto gateway = std::make_unique<Gateway>(runtime.get_context(), **server);
  runtime.get_event_loop().serve_clients(**server, *gateway);
  add_session_route(runtime, *gateway);
  runtime.add_task_route("/drain", [&] { gateway->set_draining(true); });
  runtime.add_task_route("/undrain", [&] { gateway->set_draining(false); });
  record::add_reject_route(runtime, gateway->get_rejects());
  return runtime.run(*gateway);
}

/// Returns false if a stop is requested first.
bool wait_until_healthy(const NodeRuntime& runtime, const std::stop_token& stop_token) {
  constexpr Duration kPollInterval = 10ms;
  while (!runtime.get_context().metrics.is_healthy()) {
    if (!sleep_unless_stopped(stop_token, kPollInterval)) {
      return false;
    }
  }
  return true;
}

/// The owner of a replica's directory decides which services the node has, so this repeats the
/// construction until that is readable.
template <typename NodeType>
Result<std::unique_ptr<NodeType>> create_node(const NodeContext& context, Disk& disk) {
  std::unique_ptr<NodeType> node;
  KESTREL_RETURN_IF_ERROR(NodeRuntime::wait_for_data_directory([&]() -> Result<> {
    node.reset();
    node = std::make_unique<NodeType>(context, disk);
    if constexpr (requires { node->get_replica(); }) {
      if (node->get_replica().is_directory_unreadable()) {
        return node->get_replica().check_directory();
      }
    }
    return {};
  }));
  return node;
}

template <typename NodeType>
Result<> run_node_with_disk(NodeRuntime& runtime) {
  const NodeConfig& config = runtime.get_node_config();
  KESTREL_RETURN_IF_ERROR(is_replicated(config.id.role)
                              ? migrate::check_is_migrated(config.data_directory)
                              : migrate::migrate_ledgers(config.data_directory));
  const auto disk = runtime.open_disk();
  KESTREL_RETURN_IF_ERROR(disk);
  add_disk_stall_route(runtime);
  auto created_node = create_node<NodeType>(runtime.get_context(), **disk);
  KESTREL_RETURN_IF_ERROR(created_node);
  const std::unique_ptr<NodeType> node = std::move(*created_node);
  std::jthread record_thread;
  std::unique_ptr<feed::FeedService> feed_service;
  std::unique_ptr<record::RecordService> record_service;
  if constexpr (std::is_same_v<NodeType, EngineNode>) {
    add_delivery_route(runtime, *node);
    node->set_clock([clock = LoopClock{}]() mutable { return clock.read(); });
    history::add_engine_log_route(runtime.get_http_router(), config.data_directory);
    // A directory that the replica refuses must stay unchanged.
    if (node->get_replica().check_directory()) {
      if (runtime.get_deployment().feed.is_enabled) {
        KESTREL_RETURN_IF_ERROR(feed::FeedService::start(runtime).map(
            [&](auto service) { feed_service = std::move(service); }));
      }
      if (feed_service) {
        node->set_feed_sink(*feed_service, runtime.get_context(), runtime.get_deployment().feed);
      }
      auto service = record::RecordService::start(runtime, **disk, *node);
      KESTREL_RETURN_IF_ERROR(service);
      record_service = std::move(*service);
    }
  } else if constexpr (std::is_same_v<NodeType, SequencerNode>) {
    add_log_position_route(runtime, node->get_replica());
    add_repair_routes(runtime, *node);
    if (node->get_replica().check_directory()) {
      KESTREL_RETURN_IF_ERROR(add_standby_route(runtime));
    }
    history::add_stream_check_route(runtime.get_http_router(), config.data_directory);
    admin::add_kill_row_route(runtime,
                              std::bind_front(&AdminProcessor::list_kill_audit_rows,
                                              &node->get_sequencer().get_admin_processor()));
    admin::add_fallback_routes(runtime.get_http_router(), runtime.get_node_config().data_directory);
    if (const unsigned generation = runtime.get_context().genesis.generation; generation > 0) {
      KESTREL_RETURN_IF_ERROR(record_generation(runtime.get_deployment(), generation));
    } else if (const auto record = read_highest_generation(runtime.get_deployment());
               record && !*record && !runtime.get_deployment().has_test_accounts) {
      // Only a healthy group shows that this is not an abandoned directory on a new host.
      // A benchmark, which has test accounts, must leave no file beside its temporary directory.
      KESTREL_RETURN_IF_ERROR(runtime.call_on_background_cpus([&] {
        record_thread = std::jthread{[&runtime](const std::stop_token& stop_token) {
          if (wait_until_healthy(runtime, stop_token)) {
            std::ignore = record_generation(runtime.get_deployment(), 0);
          }
        }};
        return Result<>{};
      }));
    }
  }
  return runtime.run(*node);
}

/// A healthy node has shown that the cluster runs with its config and secrets, which can then be
/// recorded. A genesis file of version 3 takes its id from the config's engine count, so until then
/// no engine can be added.
void record_config_when_healthy(const NodeRuntime& runtime, const std::stop_token& stop_token) {
  if (!wait_until_healthy(runtime, stop_token)) {
    return;
  }
  if (const auto result = record_password_key(runtime.get_deployment()); !result) {
    spdlog::warn("cannot record password_key, so a change of it would not be detected: {}",
                 result.error().message);
  }
  if (const auto result = upgrade_genesis(runtime.get_deployment()); !result) {
    spdlog::warn("cannot upgrade the genesis file, so no engine can be added: {}",
                 result.error().message);
  }
}

/// Stops the node when the standby reports its promotion. A gateway asks before it takes a client.
Result<> run_until_promotion(NodeRuntime& runtime,
                             const std::function<Result<>(NodeRuntime&)>& run_node) {
  PromotionWatch watch{runtime.get_deployment(), runtime.get_context().genesis};
  if (runtime.get_node_config().id.role == Role::kGateway) {
    KESTREL_RETURN_IF_ERROR(watch.check_standby());
  }
  Result<> watch_result;
  std::jthread watch_thread;
  KESTREL_RETURN_IF_ERROR(runtime.call_on_background_cpus([&] {
    watch_thread = std::jthread{[&](const std::stop_token& stop_token) {
      watch_result = watch.watch_standby(stop_token);
      if (!watch_result) {
        ::kill(::getpid(), SIGTERM);
      }
    }};
    return Result<>{};
  }));
  const Result<> result = run_node(runtime);
  watch_thread = {};
  return result ? watch_result : result;
}

Result<> run_configured_node(NodeRuntime& runtime,
                             const std::function<Result<>(NodeRuntime&)>& run_node) {
  const Deployment& deployment = runtime.get_deployment();
  KESTREL_RETURN_IF_ERROR(check_password_key(deployment));
  KESTREL_RETURN_IF_ERROR(check_no_recorded_promotion(deployment, runtime.get_context().genesis));
  add_data_directory_route(runtime);
  std::jthread record_thread;
  KESTREL_RETURN_IF_ERROR(runtime.call_on_background_cpus([&] {
    if (!is_genesis_upgraded(deployment.genesis_path) || !is_password_key_recorded(deployment)) {
      record_thread = std::jthread{
          [&](const std::stop_token& token) { record_config_when_healthy(runtime, token); }};
    }
    return Result<>{};
  }));
  return deployment.standby.is_configured() ? run_until_promotion(runtime, run_node)
                                            : run_node(runtime);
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
        [&](const auto& runtime) { return run_configured_node(*runtime, run_node); });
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
