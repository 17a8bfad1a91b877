#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "core/node_context.h"
#include "io/event_loop.h"
#include "io/http_server.h"
#include "io/json_logging.h"
#include "storage/disk.h"

namespace kestrel {

struct NodeOptions {
  Role role{};
  std::filesystem::path config_path;
  std::string node_name;
};

/// Everything in a node's process but its state machine. The main thread calls `open` before any
/// other thread exists, constructs a Node from `get_context`, may add HTTP routes, and calls `run`.
class NodeRuntime {
 public:
  [[nodiscard]] static Result<std::unique_ptr<NodeRuntime>> open(const NodeOptions& options);

  [[nodiscard]] const NodeContext& get_context() const { return *context_; }
  [[nodiscard]] const Deployment& get_deployment() const { return deployment_; }
  [[nodiscard]] const NodeConfig& get_node_config() const { return node_config_; }
  [[nodiscard]] EventLoop& get_event_loop() { return *loop_; }
  /// Handlers run on HTTP threads, and reach the node through EventLoop::execute_task.
  [[nodiscard]] HttpRouter& get_http_router() { return http_server_.get_router(); }

  /// Adds POST `path`, which needs the admin or the node token and runs `task` on the event loop's
  /// thread.
  void add_task_route(const std::string& path, std::function<void()> task);

  /// Listens on the node's client port.
  [[nodiscard]] Result<std::unique_ptr<ClientServer>> open_client_server();
  /// Opens the node's data directory, and waits until it can be listed. The runtime's destructor
  /// completes pending operations.
  [[nodiscard]] Result<Disk*> open_disk();
  /// Calls `function` and waits for it. Threads that it starts inherit the background CPUs.
  [[nodiscard]] Result<> call_on_background_cpus(const std::function<Result<>()>& function) const;
  /// These precede `run`, and repeat `attempt` until it succeeds. They return its error only at
  /// SIGTERM or SIGINT.
  [[nodiscard]] static Result<> wait_at_start(std::string_view condition,
                                              const std::function<Result<>()>& attempt);
  [[nodiscard]] static Result<> wait_for_data_directory(const std::function<Result<>()>& attempt);

  /// Drives `node` until SIGTERM or SIGINT, or until the release proves too old for the cluster.
  /// SIGHUP or POST /reload reloads the other nodes' addresses and `max_rule_version`.
  [[nodiscard]] Result<> run(Node& node);

 private:
  NodeRuntime() = default;

  Result<> load_config(const NodeOptions& options);
  Result<> prepare_process();
  Result<> open_network();
  void handle_signals();
  Result<> reload_peers();

  std::optional<JsonLogging> logging_;
  Deployment deployment_;
  NodeConfig node_config_;
  Genesis genesis_;
  std::size_t descriptor_limit_ = 0;
  std::vector<int> background_cpus_;
  std::mutex reload_mutex_;  // A signal and a request can reload at once.
  Metrics metrics_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<NetworkTransport> transport_;
  std::optional<NodeContext> context_;
  std::optional<EventLoop> loop_;
  HttpServer http_server_;
};

}  // namespace kestrel
