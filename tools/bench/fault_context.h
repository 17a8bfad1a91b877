#pragma once

#include <mutex>
#include <set>

#include "bench/load_generator.h"
#include "cluster/local_cluster.h"
#include "io/fault_rules.h"

namespace kestrel::bench {

using NodeIds = std::vector<NodeId>;

/// The nodes that concurrent faults have killed or paused, and which therefore answer no request.
struct DisabledNodes {
  std::mutex mutex;
  std::set<NodeId> node_ids;
  std::map<NodeId, FaultRules> rules;  // The latest of each node, to apply when it runs again.
};

/// The operations of which faults consist. A failed operation is recorded and the fault continues,
/// so that its later steps still restore the cluster.
class FaultContext {
 public:
  FaultContext(const LocalCluster& cluster, LoadGenerator& load, DisabledNodes& disabled_nodes,
               Random random)
      : cluster_{cluster}, load_{load}, disabled_nodes_{disabled_nodes}, random_{random} {}

  [[nodiscard]] NodeIds list_nodes(std::optional<Role> role = std::nullopt) const;
  /// Returns a random node of `role` whose state is `state`, preferably one on this host. Returns
  /// none, and records an error, if there is no such node. Skips gateways that own no account.
  [[nodiscard]] NodeIds choose_node(Role role, std::string_view state);

  /// Sends SIGKILL and waits for the exits.
  void kill_nodes(const NodeIds& node_ids);
  void delete_files(const NodeIds& node_ids);
  void start_nodes(const NodeIds& node_ids);
  /// Sends SIGSTOP and waits until the kernel reports the processes as stopped.
  void pause_nodes(const NodeIds& node_ids);
  void resume_nodes(const NodeIds& node_ids);
  /// Stops the process for 15 ms of every 20 during `duration`, which causes no timeout.
  void starve_node(NodeId node_id, Duration duration);
  void set_rules(const NodeIds& node_ids, const std::vector<FaultRule>& rules);
  /// Blocks the writes and syncs of `node_ids` until `duration` from now.
  void stall_disks(const NodeIds& node_ids, Duration duration);
  /// Adds `delay` to each sync of `node_ids`, until the next call.
  void delay_syncs(const NodeIds& node_ids, Duration delay);
  /// Makes every `stride`th session log in at another gateway, and waits for the logins.
  void move_sessions(std::size_t stride);

  /// Samples `gateway` for `duration`, and records a violation if it accepts an order during a gap.
  void check_gaps(NodeId gateway, Duration duration);

  /// Takes slices of every CPU that the deployment names, for 30 s.
  void contend_for_cpus();

  /// Sums over the nodes that answer.
  [[nodiscard]] std::uint64_t sum_metric(const NodeIds& node_ids, const std::string& name) const;
  /// Reads a counter, and returns a function that waits until the counter has risen.
  [[nodiscard]] std::function<void()> expect_increase(const NodeIds& node_ids,
                                                      const std::string& name);
  /// Waits for `condition`, which `description` states.
  void confirm_condition(const std::string& description, const std::function<bool()>& condition);

  [[nodiscard]] Random& get_random() { return random_; }
  /// What was observed to have happened.
  [[nodiscard]] const std::vector<std::string>& get_evidence() const { return evidence_; }
  [[nodiscard]] const std::vector<std::string>& get_errors() const { return errors_; }
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  void mark_disabled(const NodeIds& node_ids);
  void mark_enabled(const NodeIds& node_ids);
  /// Omits the nodes that are disabled or do not answer.
  [[nodiscard]] std::vector<NodeStatus> fetch_statuses(const NodeIds& node_ids) const;
  /// Returns true if `result` is a success.
  bool check_result(const Result<>& result);

  const LocalCluster& cluster_;
  LoadGenerator& load_;
  DisabledNodes& disabled_nodes_;
  Random random_;
  std::vector<std::string> evidence_;
  std::vector<std::string> errors_;
  std::vector<std::string> violations_;
};

}  // namespace kestrel::bench
