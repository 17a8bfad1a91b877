#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node_status.h"
#include "cluster/process.h"
#include "config/deployment.h"

namespace kestrel {

class Watchdog;

struct LaunchOptions {
  /// The host whose nodes to control. By default, every host whose address is on this machine.
  std::string host;
  /// Kills the nodes and removes their shared-memory files when the LocalCluster is destroyed or
  /// this process dies, even by SIGKILL.
  bool stop_with_parent = false;
  /// With `stop_with_parent`: also deletes the cluster directory then.
  bool remove_directory = false;
  std::filesystem::path executable = "/proc/self/exe";  // The kestrel command.
};

/// Controls the node processes of one machine. All state is in pid files, so any thread or process
/// may control the same cluster.
class LocalCluster {
 public:
  [[nodiscard]] static Result<LocalCluster> open(Deployment deployment,
                                                 const LaunchOptions& options = {});

  /// Starts the local nodes that are not running, then calls wait_until_healthy.
  [[nodiscard]] Result<> start_all(Duration timeout = 60s) const;
  [[nodiscard]] Result<> start_nodes(const std::vector<NodeId>& node_ids) const;
  /// Waits for every local node. Fails at once, with the end of its log, if one exits.
  [[nodiscard]] Result<> wait_until_healthy(Duration timeout) const;
  [[nodiscard]] Result<> wait_until_healthy(std::vector<NodeId> node_ids, Duration timeout) const;
  /// Stops the local nodes cleanly and removes the cluster's shared-memory files. Fails, and keeps
  /// those files, if a replica still needs its marker. A foreign marker is kept without a failure,
  /// and so is that of a replica which had already ended, has a silent peer and finds no witness.
  [[nodiscard]] Result<> stop_all() const;
  /// As stop_all, but with SIGKILL. Replicas treat the next start as one after a power loss.
  [[nodiscard]] Result<> kill_all() const;

  /// Starts a detached process that logs to logs/NAME.log. Does nothing if the node is running.
  [[nodiscard]] Result<> start_node(NodeId node_id) const;
  /// Fails if the node is not running. For SIGKILL, returns after the process has exited.
  [[nodiscard]] Result<> signal_node(NodeId node_id, int signal_number) const;
  /// Stops the node cleanly, even if it is paused, and waits for its exit. Kills a hung gateway.
  [[nodiscard]] Result<> stop_node(NodeId node_id) const;

  [[nodiscard]] bool is_local_node(NodeId node_id) const;
  /// Returns whether this host runs a process of the node, which the config puts on another host.
  [[nodiscard]] bool has_moved_away(NodeId node_id) const;
  /// Returns the processes that answer as the node at a local host other than its configured one,
  /// with or without a pid file.
  [[nodiscard]] std::vector<pid_t> fetch_misplaced_pids(NodeId node_id) const;
  [[nodiscard]] std::optional<pid_t> find_pid(NodeId node_id) const;
  /// Returns the status of every node, remote ones too, in the order of Deployment::nodes.
  [[nodiscard]] std::vector<NodeStatus> fetch_statuses() const;
  [[nodiscard]] const Deployment& get_deployment() const { return deployment_; }
  [[nodiscard]] const std::vector<NodeId>& get_local_nodes() const { return local_nodes_; }

 private:
  LocalCluster() = default;

  [[nodiscard]] Result<> start_watchdog(const LaunchOptions& options);
  [[nodiscard]] SpawnOptions make_spawn_options(const std::string& name) const;
  [[nodiscard]] std::optional<Process> find_process(NodeId node_id) const;
  [[nodiscard]] NodeStatus fetch_status(NodeId node_id) const;
  [[nodiscard]] Result<> wait_for_nodes(std::vector<NodeId> node_ids, Duration timeout,
                                        bool (*is_ready)(const NodeStatus&)) const;
  [[nodiscard]] std::vector<NodeId> list_stoppable_nodes() const;
  [[nodiscard]] Result<> end_processes(const std::vector<NodeId>& node_ids,
                                       int signal_number) const;
  [[nodiscard]] Result<> stop_gateways(const std::vector<NodeId>& node_ids) const;
  [[nodiscard]] Result<> check_no_foreground_nodes() const;
  [[nodiscard]] Result<> restart_crashed_replicas() const;
  [[nodiscard]] std::vector<NodeId> wait_for_witnesses(std::vector<NodeId> replicas) const;
  [[nodiscard]] Result<> check_clean_stops() const;
  [[nodiscard]] Result<> remove_shared_memory(bool keeps_unstored_data,
                                              const std::vector<NodeId>& kept_replicas = {}) const;

  Deployment deployment_;
  std::filesystem::path executable_;
  std::string host_;       // LaunchOptions::host.
  std::vector<int> cpus_;  // Read in open(), because the caller may pin its threads later.
  std::vector<NodeId> local_nodes_;
  std::shared_ptr<Watchdog> watchdog_;
};

}  // namespace kestrel
