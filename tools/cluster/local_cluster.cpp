#include "cluster/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "cluster/host_addresses.h"
#include "cluster/stored_replica.h"
#include "cluster/watchdog.h"
#include "config/settings.h"
#include "core/cpu_affinity.h"
#include "io/node_health.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStopTimeout = 60s;
/// Covers an election, and the second after which its winner reports the third replica as down.
constexpr Duration kWitnessTimeout = 5s;
constexpr Duration kPollInterval = 20ms;
constexpr const char* kUnresponsiveState = "unresponsive";

std::string read_log_tail(const fs::path& path) {
  constexpr std::streamoff kTailSize = 1'000;
  std::ifstream log{path, std::ios::ate};
  const std::streamoff size = log.tellg();
  log.seekg(std::max<std::streamoff>(size - kTailSize, 0));
  if (size > kTailSize) {
    log.ignore(kTailSize, '\n');
  }
  return {std::istreambuf_iterator<char>{log}, {}};
}

Result<std::vector<NodeId>> select_local_nodes(const Deployment& deployment,
                                               const std::string& host) {
  if (!host.empty() && deployment.find_host(host) == nullptr) {
    return make_error("{} defines no host \"{}\"", deployment.config_path.string(), host);
  }
  std::vector<NodeId> node_ids;
  for (const NodeConfig& node : deployment.nodes) {
    if (host.empty() ? is_local_address(deployment.get_address(node)) : node.host == host) {
      node_ids.push_back(node.id);
    }
  }
  return node_ids;
}

}  // namespace

Result<LocalCluster> LocalCluster::open(Deployment deployment, const LaunchOptions& options) {
  auto local_nodes = select_local_nodes(deployment, options.host);
  KESTREL_RETURN_IF_ERROR(local_nodes);
  LocalCluster cluster;
  std::error_code error;
  cluster.executable_ = fs::canonical(options.executable, error);
  if (error) {
    return make_error("cannot find {}: {}", options.executable.string(), error.message());
  }
  cluster.deployment_ = std::move(deployment);
  cluster.host_ = options.host;
  cluster.cpus_ = get_thread_affinity();
  cluster.local_nodes_ = std::move(*local_nodes);
  if (options.stop_with_parent) {
    KESTREL_RETURN_IF_ERROR(cluster.start_watchdog(options));
  }
  return cluster;
}

Result<> LocalCluster::start_all(Duration timeout) const {
  KESTREL_RETURN_IF_ERROR(start_nodes(local_nodes_));
  return wait_until_healthy(timeout);
}

Result<> LocalCluster::start_nodes(const std::vector<NodeId>& node_ids) const {
  if (node_ids.empty()) {
    return make_error("{} puts no node on an address of this machine",
                      deployment_.config_path.string());
  }
  for (const NodeId node_id : node_ids) {
    KESTREL_RETURN_IF_ERROR(start_node(node_id));
  }
  return {};
}

Result<> LocalCluster::wait_until_healthy(Duration timeout) const {
  return wait_until_healthy(local_nodes_, timeout);
}

Result<> LocalCluster::wait_until_healthy(std::vector<NodeId> node_ids, Duration timeout) const {
  return wait_for_nodes(std::move(node_ids), timeout,
                        [](const NodeStatus& status) { return status.is_healthy; });
}

Result<> LocalCluster::stop_all() const {
  KESTREL_RETURN_IF_ERROR(check_no_foreground_nodes());
  // Gateways stop first, so that no client sends orders to a cluster without engines.
  const std::vector<NodeId> node_ids = list_stoppable_nodes();
  std::vector<NodeId> gateways = node_ids;
  std::erase_if(gateways, [](NodeId node_id) { return node_id.role != Role::kGateway; });
  KESTREL_RETURN_IF_ERROR(stop_gateways(gateways));
  std::vector<NodeId> ended_replicas = local_nodes_;
  std::erase_if(ended_replicas, [this](NodeId node_id) {
    const auto process = find_process(node_id);
    const MarkerStatus status = read_marker_status(*deployment_.find_node(node_id));
    return (process && !process->is_exiting()) ||
           (status != MarkerStatus::kUnstored && status != MarkerStatus::kStored);
  });
  const auto restart_result = restart_crashed_replicas();
  const auto kept_replicas = wait_for_witnesses(std::move(ended_replicas));
  KESTREL_RETURN_IF_ERROR(end_processes(node_ids, SIGTERM));
  if (const auto result = restart_result.and_then([this] { return check_clean_stops(); });
      !result) {
    return make_error(
        "all nodes are stopped, but the markers were kept (--force removes them) because a "
        "replica could not record a clean stop: {}",
        result.error().message);
  }
  for (const NodeId replica : kept_replicas) {
    fmt::print(stderr,
               "warning: kept the marker of {} (--force removes it), because a peer does not "
               "answer; after a reboot, it may need both peers\n",
               format_node_name(replica));
  }
  return remove_shared_memory(/*keeps_unstored_data=*/true, kept_replicas);
}

Result<> LocalCluster::kill_all() const {
  KESTREL_RETURN_IF_ERROR(end_processes(list_stoppable_nodes(), SIGKILL));
  KESTREL_RETURN_IF_ERROR(check_no_foreground_nodes());
  return remove_shared_memory(/*keeps_unstored_data=*/false);
}

Result<> LocalCluster::start_node(NodeId node_id) const {
  const std::string name = format_node_name(node_id);
  if (!is_local_node(node_id)) {
    return make_error("{} is not a node of this host", name);
  }
  if (const auto process = find_process(node_id); process && process->is_exiting()) {
    KESTREL_RETURN_IF_ERROR(end_processes({node_id}, SIGKILL));
  }
  SpawnOptions options = make_spawn_options(name);
  options.arguments = {executable_, get_role_name(node_id.role),
                       "--config",  deployment_.config_path,
                       "--node",    name};
  const NodeConfig& node = *deployment_.find_node(node_id);
  options.keep_session = node.cpu && node.idle_mode != IdleMode::kSpin;
  return spawn_process(options);
}

Result<> LocalCluster::signal_node(NodeId node_id, int signal_number) const {
  const auto process = find_process(node_id);
  if (!process) {
    return make_error("{} is not running on this host", format_node_name(node_id));
  }
  return signal_number == SIGKILL ? end_processes({node_id}, SIGKILL)
                                  : process->send_signal(signal_number);
}

Result<> LocalCluster::stop_node(NodeId node_id) const {
  return node_id.role == Role::kGateway ? stop_gateways({node_id})
                                        : end_processes({node_id}, SIGTERM);
}

bool LocalCluster::is_local_node(NodeId node_id) const {
  return std::ranges::find(local_nodes_, node_id) != local_nodes_.end();
}

bool LocalCluster::has_moved_away(NodeId node_id) const {
  const auto pid = find_pid(node_id);
  // Hosts that share this machine may also share the cluster directory, and so the pid files.
  return pid && (!is_local_address(deployment_.get_address(*deployment_.find_node(node_id))) ||
                 std::ranges::count(fetch_misplaced_pids(node_id), *pid) > 0);
}

std::vector<pid_t> LocalCluster::fetch_misplaced_pids(NodeId node_id) const {
  NodeConfig node = *deployment_.find_node(node_id);
  const std::string current_host = node.host;
  std::vector<pid_t> pids;
  for (const HostConfig& host : deployment_.hosts) {
    if (host.name != current_host && is_local_address(host.address) &&
        (host_.empty() || host.name == host_)) {
      node.host = host.name;
      if (const auto status = fetch_node_status(deployment_, node, kSlowStatusTimeout)) {
        pids.push_back(*status->pid);
      }
    }
  }
  return pids;
}

std::optional<pid_t> LocalCluster::find_pid(NodeId node_id) const {
  const auto process = find_process(node_id);
  return process ? std::optional{process->get_pid()} : std::nullopt;
}

std::vector<NodeStatus> LocalCluster::fetch_statuses() const {
  // In parallel, because each paused or unreachable node costs a timeout.
  std::vector<NodeStatus> statuses(deployment_.nodes.size());
  std::vector<std::jthread> threads;
  threads.reserve(statuses.size());
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    threads.emplace_back(
        [&, index] { statuses[index] = fetch_status(deployment_.nodes[index].id); });
  }
  threads.clear();
  return statuses;
}

Result<> LocalCluster::start_watchdog(const LaunchOptions& options) {
  SpawnOptions spawn_options = make_spawn_options("watchdog");
  spawn_options.arguments = {executable_, "cluster", "watchdog", deployment_.config_path};
  if (!options.host.empty()) {
    spawn_options.arguments.push_back("--host=" + options.host);
  }
  if (options.remove_directory) {
    spawn_options.arguments.emplace_back("--remove-directory");
  }
  return Watchdog::start(spawn_options).map([&](const auto& watchdog) { watchdog_ = watchdog; });
}

SpawnOptions LocalCluster::make_spawn_options(const std::string& name) const {
  return {.pid_path = deployment_.get_directory() / "run" / (name + ".pid"),
          .log_path = deployment_.get_directory() / "logs" / (name + ".log"),
          .cpus = cpus_};
}

std::optional<Process> LocalCluster::find_process(NodeId node_id) const {
  return Process::find(make_spawn_options(format_node_name(node_id)).pid_path);
}

NodeStatus LocalCluster::fetch_status(NodeId node_id) const {
  const auto status = fetch_node_status(deployment_, *deployment_.find_node(node_id));
  const auto pid = find_pid(node_id);
  // A different pid means that a node of another cluster has the port.
  if (status && (!pid || status->pid == pid)) {
    return *status;
  }
  if (pid) {
    return {node_id, pid, kUnresponsiveState};
  }
  return {node_id, pid, is_local_node(node_id) ? "stopped" : "unreachable"};
}

Result<> LocalCluster::wait_for_nodes(std::vector<NodeId> node_ids, Duration timeout,
                                      bool (*is_ready)(const NodeStatus&)) const {
  const MonotonicTime deadline = read_clocks().monotonic + timeout;
  while (true) {
    std::string pending_states;
    for (const NodeId node_id : std::exchange(node_ids, {})) {
      const std::string name = format_node_name(node_id);
      const NodeStatus status = fetch_status(node_id);
      const bool has_exited = !find_pid(node_id);
      if (has_exited || status.state == kIncompatibleState) {
        const fs::path log_path = make_spawn_options(name).log_path;
        return make_error("{} {}; {} ends with:\n{}", name,
                          has_exited ? "exited" : "differs from its peers", log_path.string(),
                          read_log_tail(log_path));
      }
      if (!is_ready(status)) {
        node_ids.push_back(node_id);
        pending_states += fmt::format(" {} ({})", name, status.state);
      }
    }
    if (node_ids.empty()) {
      return {};
    }
    if (read_clocks().monotonic >= deadline) {
      return make_error("not ready after {} ms:{}", timeout / 1ms, pending_states);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

/// Includes the running nodes that an edit has removed from the config, or moved to another host.
std::vector<NodeId> LocalCluster::list_stoppable_nodes() const {
  std::vector<NodeId> node_ids = local_nodes_;
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator{deployment_.get_directory() / "run", error}) {
    const auto node_id = parse_configured_name(path.stem());
    if (node_id && !is_local_node(*node_id) &&
        (deployment_.find_node(*node_id) == nullptr || has_moved_away(*node_id))) {
      node_ids.push_back(*node_id);
    }
  }
  return node_ids;
}

Result<> LocalCluster::end_processes(const std::vector<NodeId>& node_ids, int signal_number) const {
  std::map<NodeId, Process> processes;
  for (const NodeId node_id : node_ids) {
    if (auto process = find_process(node_id)) {
      KESTREL_RETURN_IF_ERROR(process->send_signal(signal_number));
      KESTREL_RETURN_IF_ERROR(process->send_signal(SIGCONT));
      processes.emplace(node_id, std::move(*process));
    }
  }
  const MonotonicTime deadline = read_clocks().monotonic + kStopTimeout;
  for (const auto& [node_id, process] : processes) {
    if (!process.wait_for_exit(deadline)) {
      return make_error("{} (pid {}) did not exit within {} s of signal {}",
                        format_node_name(node_id), process.get_pid(), kStopTimeout / 1s,
                        signal_number);
    }
  }
  return {};
}

/// A blocked event loop never acts on SIGTERM. A gateway stores nothing, so SIGKILL loses nothing.
Result<> LocalCluster::stop_gateways(const std::vector<NodeId>& node_ids) const {
  for (const NodeId node_id : node_ids) {
    if (is_local_node(node_id) && fetch_status(node_id).state == kHungState) {
      KESTREL_RETURN_IF_ERROR(end_processes({node_id}, SIGKILL));
    }
  }
  return end_processes(node_ids, SIGTERM) ? Result<>{} : end_processes(node_ids, SIGKILL);
}

/// A node that something else started has no pid file, and still uses its shared-memory files.
Result<> LocalCluster::check_no_foreground_nodes() const {
  for (const NodeId node_id : local_nodes_) {
    if (find_pid(node_id)) {
      continue;
    }
    if (const auto pid = fetch_status(node_id).pid) {
      return make_error("{} (pid {}) was not started from this cluster directory; stop it first",
                        format_node_name(node_id), *pid);
    }
  }
  return {};
}

/// The marker is a crashed replica's only proof that its journal is complete. Removing it would
/// look like a power loss, so the replica first runs again and replaces it by a clean-stop record.
Result<> LocalCluster::restart_crashed_replicas() const {
  std::vector<NodeId> replicas;
  for (const NodeId node_id : local_nodes_) {
    const NodeConfig& node = *deployment_.find_node(node_id);
    // A start without the files that the marker continues, as on an unmounted disk, gains nothing.
    // One after a clean stop would use up the witness of that stop.
    const MarkerStatus status = read_marker_status(node);
    if (is_replicated(node_id.role) && fs::exists(node.marker_path) &&
        (status == MarkerStatus::kUnstored || status == MarkerStatus::kUnneeded ||
         (status == MarkerStatus::kStored && find_pid(node_id)))) {
      KESTREL_RETURN_IF_ERROR(start_node(node_id));
      std::ignore = signal_node(node_id, SIGCONT);  // wait_for_nodes reports an exit.
      replicas.push_back(node_id);
    }
  }
  KESTREL_RETURN_IF_ERROR(wait_for_nodes(replicas, kStopTimeout, [](const NodeStatus& status) {
    return status.state != kUnresponsiveState && status.state != "starting";
  }));
  for (const NodeId node_id : replicas) {
    if (fetch_status(node_id).state == "failed") {
      return make_error("{} has failed; its log names the cause", format_node_name(node_id));
    }
  }
  return {};
}

/// Without its marker, a replica needs both peers or a witness, and a new process has no witness at
/// first. Returns those of `replicas` that have a silent peer on another host and report no
/// witness.
std::vector<NodeId> LocalCluster::wait_for_witnesses(std::vector<NodeId> replicas) const {
  if (replicas.empty()) {
    return {};
  }
  const std::vector<NodeStatus> statuses = fetch_statuses();
  const auto count_remote_peers = [&](NodeId replica, bool is_running) {
    return std::ranges::count_if(statuses, [&](const NodeStatus& node) {
      return get_replica(node.node_id, 0) == get_replica(replica, 0) &&
             !is_local_node(node.node_id) && node.pid.has_value() == is_running;
    });
  };
  std::erase_if(replicas, [&](NodeId replica) {
    return count_remote_peers(replica, /*is_running=*/false) == 0;
  });
  std::vector<NodeId> waiting_replicas = replicas;
  std::erase_if(waiting_replicas, [&](NodeId replica) {
    return !find_pid(replica) || count_remote_peers(replica, /*is_running=*/true) == 0;
  });
  const auto has_witness = [](const NodeStatus& status) {
    const auto gauge = status.metrics.find("replication_has_witness");
    return gauge != status.metrics.end() && gauge->second != 0;
  };
  std::ignore = wait_for_nodes(waiting_replicas, kWitnessTimeout, has_witness);
  std::erase_if(replicas, [&](NodeId replica) { return has_witness(fetch_status(replica)); });
  return replicas;
}

Result<> LocalCluster::check_clean_stops() const {
  for (const NodeId node_id : local_nodes_) {
    const NodeConfig& node = *deployment_.find_node(node_id);
    if (const MarkerStatus status = read_marker_status(node);
        status == MarkerStatus::kUnstored || status == MarkerStatus::kDirectoryMissing) {
      return make_error("{} has no such record in {}", format_node_name(node_id),
                        node.data_directory.string());
    }
  }
  return {};
}

Result<> LocalCluster::remove_shared_memory(bool keeps_unstored_data,
                                            const std::vector<NodeId>& kept_replicas) const {
  // Several hosts of one cluster may share this machine, and with it the files that no node owns.
  bool is_shared = false;
  std::vector<fs::path> paths;
  for (const NodeConfig& node : deployment_.nodes) {
    if (is_local_node(node.id)) {
      paths.push_back(node.marker_path);
    } else if (find_pid(node.id) || fs::exists(node.marker_path)) {
      is_shared = true;
    }
  }
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator{kSharedMemoryDirectory, error}) {
    if (!is_shared && !(keeps_unstored_data && path.extension() == kAuditSpoolExtension) &&
        path.filename().string().starts_with(deployment_.shared_memory_prefix + '-')) {
      paths.push_back(path);
    }
  }
  for (const NodeConfig& node : deployment_.nodes) {
    if ((keeps_unstored_data && read_marker_status(node) == MarkerStatus::kForeign) ||
        std::ranges::count(kept_replicas, node.id) > 0) {
      std::erase(paths, node.marker_path);
    }
  }
  for (const fs::path& path : paths) {
    if (fs::remove(path, error); error) {
      return make_error("cannot remove {}: {}", path.string(), error.message());
    }
  }
  return {};
}

}  // namespace kestrel
