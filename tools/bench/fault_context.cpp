#include "bench/fault_context.h"

#include "bench/cpu_contention.h"
#include "core/cpu_affinity.h"

#include <csignal>
#include <fstream>

#include "bench/cluster_monitor.h"
#include "bench/gap_check.h"
#include "cluster/storage_routes.h"
#include "io/http_client.h"

namespace kestrel::bench {
namespace {

constexpr Duration kConfirmationTimeout = 30s;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kPollInterval = 50ms;

bool is_process_stopped(std::optional<pid_t> pid) {
  std::ifstream file{fmt::format("/proc/{}/status", pid.value_or(0))};
  std::string status;
  std::getline(file, status, '\0');
  return status.find("State:\tT") != std::string::npos;
}

Result<> put_fault_rules(const Deployment& deployment, NodeId node_id, const FaultRules& rules) {
  const NodeConfig& node = *deployment.find_node(node_id);
  KESTREL_RETURN_IF_ERROR(send_node_request(
      deployment, node, {"PUT", "/faults", format_fault_rules(rules)}, kRequestTimeout));
  return {};
}

Result<> remove_path(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::remove_all(path, error); error) {
    return make_error("cannot remove {}: {}", path.string(), error.message());
  }
  return {};
}

}  // namespace

NodeIds FaultContext::list_nodes(std::optional<Role> role) const {
  NodeIds node_ids;
  for (const NodeConfig& node : cluster_.get_deployment().nodes) {
    if (!role || node.id.role == role) {
      node_ids.push_back(node.id);
    }
  }
  return node_ids;
}

NodeIds FaultContext::choose_node(Role role, std::string_view state) {
  NodeIds local_ids;
  NodeIds remote_ids;
  const auto find_candidates = [&] {
    for (const NodeStatus& status : fetch_statuses(list_nodes(role))) {
      const bool is_idle = role == Role::kGateway && get_metric(status, "gateway_accounts") == 0;
      if (status.state == state && !is_idle) {
        (cluster_.find_pid(status.node_id) ? local_ids : remote_ids).push_back(status.node_id);
      }
    }
    return !local_ids.empty() || !remote_ids.empty();
  };
  if (!wait_until(find_candidates, kConfirmationTimeout, kPollInterval)) {
    check_result(make_error("no {} is in state {}", get_role_name(role), state));
    return {};
  }
  const NodeIds& candidates = local_ids.empty() ? remote_ids : local_ids;
  return {candidates[random_.draw_index(candidates.size())]};
}

void FaultContext::kill_nodes(const NodeIds& node_ids) {
  mark_disabled(node_ids);
  // An exit takes milliseconds, in which the other processes must not react to it.
  for (std::size_t index = 1; index < node_ids.size(); ++index) {
    check_result(cluster_.signal_node(node_ids[index], SIGSTOP));
  }
  for (const NodeId node_id : node_ids) {
    if (check_result(cluster_.signal_node(node_id, SIGKILL))) {
      evidence_.push_back(format_node_name(node_id) + " was killed");
    }
  }
}

void FaultContext::delete_files(const NodeIds& node_ids) {
  for (const NodeId node_id : node_ids) {
    const NodeConfig& node = *cluster_.get_deployment().find_node(node_id);
    if (errors_.empty()) {  // Otherwise the node may still be running.
      check_result(remove_path(node.data_directory));
      check_result(remove_path(node.marker_path));
    }
  }
}

void FaultContext::start_nodes(const NodeIds& node_ids) {
  for (const NodeId node_id : node_ids) {
    check_result(cluster_.start_node(node_id));
  }
  mark_enabled(node_ids);
}

void FaultContext::pause_nodes(const NodeIds& node_ids) {
  mark_disabled(node_ids);
  for (const NodeId node_id : node_ids) {
    if (check_result(cluster_.signal_node(node_id, SIGSTOP))) {
      confirm_condition(format_node_name(node_id) + " was paused",
                        [&] { return is_process_stopped(cluster_.find_pid(node_id)); });
    }
  }
}

void FaultContext::resume_nodes(const NodeIds& node_ids) {
  for (const NodeId node_id : node_ids) {
    check_result(cluster_.signal_node(node_id, SIGCONT));
  }
  mark_enabled(node_ids);
}

void FaultContext::starve_node(NodeId node_id, Duration duration) {
  constexpr Duration kStopTime = 15ms;
  constexpr Duration kRunTime = 5ms;
  const auto confirm_stalls = expect_increase({node_id}, "loop_stalls_total");
  for (auto count = duration / (kStopTime + kRunTime); count > 0 && errors_.empty(); --count) {
    check_result(cluster_.signal_node(node_id, SIGSTOP));
    std::this_thread::sleep_for(kStopTime);
    check_result(cluster_.signal_node(node_id, SIGCONT));
    std::this_thread::sleep_for(kRunTime);
  }
  confirm_stalls();
}

void FaultContext::set_rules(const NodeIds& node_ids, const std::vector<FaultRule>& rules) {
  for (const NodeId node_id : node_ids) {
    const std::scoped_lock lock{disabled_nodes_.mutex};
    const FaultRules seeded_rules{random_.draw_bits(), rules};
    disabled_nodes_.rules[node_id] = seeded_rules;
    if (!disabled_nodes_.node_ids.contains(node_id)) {
      check_result(put_fault_rules(cluster_.get_deployment(), node_id, seeded_rules));
    }
  }
}

void FaultContext::stall_disks(const NodeIds& node_ids, Duration duration) {
  const Deployment& deployment = cluster_.get_deployment();
  for (const NodeId node_id : node_ids) {
    check_result(request_disk_stall(deployment, *deployment.find_node(node_id), duration));
  }
}

void FaultContext::delay_syncs(const NodeIds& node_ids, Duration delay) {
  const Deployment& deployment = cluster_.get_deployment();
  for (const NodeId node_id : node_ids) {
    check_result(request_sync_delay(deployment, *deployment.find_node(node_id), delay));
  }
}

void FaultContext::move_sessions(std::size_t stride) {
  load_.move_sessions(stride);
  confirm_condition(fmt::format("1 of every {} sessions logged in again", stride),
                    [&] { return load_.are_accounts_ready(); });
}

void FaultContext::check_gaps(NodeId gateway, Duration duration) {
  const NodeIds gateways = list_nodes(Role::kGateway);
  const std::size_t gateway_index = std::ranges::find(gateways, gateway) - gateways.begin();
  GapCheck check;
  const auto add_sample = [&] {
    const RunTime accepted_time = load_.get_accepted_time(gateway_index);
    for (const NodeStatus& status : fetch_statuses({gateway})) {
      check.add_sample({accepted_time, get_metric(status, "stream_applied_sequence"),
                        get_metric(status, "stream_lag_events"),
                        get_metric(status, "stream_repair_retries_total"), load_.get_run_time()});
    }
    return false;
  };
  wait_until(add_sample, duration, kPollInterval);
  const std::string name = format_node_name(gateway);
  if (check.has_violation()) {
    violations_.push_back(name + " accepted an order that was sent while it knew of a gap");
  } else if (check.get_checked_duration() > Duration{}) {
    evidence_.push_back(fmt::format("{} accepted no new order in {} ms of a gap", name,
                                    check.get_checked_duration() / 1ms));
  }
}

void FaultContext::contend_for_cpus() {
  const Deployment& deployment = cluster_.get_deployment();
  std::set<int> cpus{deployment.background_cpus.begin(), deployment.background_cpus.end()};
  cpus.insert(deployment.load_generator_cpus.begin(), deployment.load_generator_cpus.end());
  for (const NodeConfig& node : deployment.nodes) {
    for (const std::optional<int> cpu : {node.cpu, node.egress_cpu}) {
      if (cpu) {
        cpus.insert(*cpu);
      }
    }
  }
  const std::vector<int> cpu_list =
      cpus.empty() ? get_thread_affinity() : std::vector(cpus.begin(), cpus.end());
  check_result(take_cpu_slices(cpu_list, 30s, random_).map([&](std::size_t slice_count) {
    evidence_.push_back(
        fmt::format("{} slices were taken from {} CPUs", slice_count, cpu_list.size()));
  }));
}

std::uint64_t FaultContext::sum_metric(const NodeIds& node_ids, const std::string& name) const {
  std::uint64_t sum = 0;
  for (const NodeStatus& status : fetch_statuses(node_ids)) {
    sum += get_metric(status, name);
  }
  return sum;
}

std::function<void()> FaultContext::expect_increase(const NodeIds& node_ids,
                                                    const std::string& name) {
  // Nodes are compared singly, because a concurrent fault may restart one and reset its counters.
  std::map<NodeId, std::uint64_t> initial_values;
  for (const NodeStatus& status : fetch_statuses(node_ids)) {
    initial_values[status.node_id] = get_metric(status, name);
  }
  return [this, initial_values, name] {
    const auto has_risen = [&](const auto& entry) {
      return sum_metric({entry.first}, name) > entry.second;
    };
    confirm_condition(name + " rose",
                      [&] { return std::ranges::any_of(initial_values, has_risen); });
  };
}

void FaultContext::confirm_condition(const std::string& description,
                                     const std::function<bool()>& condition) {
  if (wait_until(condition, errors_.empty() ? kConfirmationTimeout : 0s, kPollInterval)) {
    evidence_.push_back(description);
  } else {
    check_result(make_error("cannot confirm that {}", description));
  }
}

void FaultContext::mark_disabled(const NodeIds& node_ids) {
  const std::scoped_lock lock{disabled_nodes_.mutex};
  disabled_nodes_.node_ids.insert(node_ids.begin(), node_ids.end());
}

void FaultContext::mark_enabled(const NodeIds& node_ids) {
  for (const NodeId node_id : node_ids) {
    const std::scoped_lock lock{disabled_nodes_.mutex};
    disabled_nodes_.node_ids.erase(node_id);
    Result<> result;
    const auto put_rules = [&] {
      result = put_fault_rules(cluster_.get_deployment(), node_id, disabled_nodes_.rules[node_id]);
      return result.has_value();
    };
    if (disabled_nodes_.rules.contains(node_id)) {
      wait_until(put_rules, kConfirmationTimeout);  // A new process opens its HTTP port late.
    }
    check_result(result);
  }
}

std::vector<NodeStatus> FaultContext::fetch_statuses(const NodeIds& node_ids) const {
  const Deployment& deployment = cluster_.get_deployment();
  std::vector<NodeStatus> statuses;
  for (const NodeId node_id : node_ids) {
    const std::scoped_lock lock{disabled_nodes_.mutex};
    if (disabled_nodes_.node_ids.contains(node_id)) {
      continue;
    }
    if (auto status = fetch_node_status(deployment, *deployment.find_node(node_id))) {
      statuses.push_back(std::move(*status));
    }
  }
  return statuses;
}

bool FaultContext::check_result(const Result<>& result) {
  if (!result) {
    errors_.push_back(result.error().message);
  }
  return result.has_value();
}

}  // namespace kestrel::bench
