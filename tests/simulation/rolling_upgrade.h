#pragma once

#include "simulation/simulated_cluster.h"

namespace kestrel::simulation {

/// Moves a cluster to this executable's newest rule version, beside the run's faults. At first
/// hosts change their release in both directions while one of them, the holdout, has the old one.
class RollingUpgrade {
 public:
  /// Schedules the changes of the fault phase.
  explicit RollingUpgrade(SimulatedCluster& cluster);

  /// Follows the repair of every fault. Checks that every node and log has the new rules, and that
  /// the old release then stops.
  void check_completion();

 private:
  void change_random_host();
  void change_holdout();
  void upgrade_remaining_hosts();
  void check_old_rules_are_active() const;
  [[nodiscard]] bool has_new_rules(const Host& host) const;
  void wait_until(const std::function<bool()>& predicate, const char* description);

  SimulatedCluster& cluster_;
  Environment& environment_ = cluster_.environment;
  const RuleVersion old_version_ = environment_.scenario.genesis.rule_version;
  const RuleVersion new_version_ = get_newest_rule_version();
  Host* holdout_;
  /// The previous holdout keeps the old release until no poll can combine both hosts' answers.
  Host* previous_holdout_ = nullptr;
  bool has_holdout_ = true;
};

}  // namespace kestrel::simulation
