#pragma once

#include <xxhash.h>
#include <map>
#include <string>

#include "core/bytes.h"
#include "simulation/checks.h"
#include "simulation/random.h"
#include "simulation/scenario.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

/// Production counters and the simulator's own, by name.
using Coverage = std::map<std::string, std::uint64_t>;

/// What all parts of one run share.
struct Environment {
  Environment(std::uint64_t seed, bool is_large, std::optional<Check> only_check,
              RuleVersion rule_version = kCurrentRuleVersion)
      : random{seed}, scenario{draw_scenario(random, is_large, rule_version)}, checks{only_check} {}

  /// Adds transmitted `bytes` and the current time to `traffic_digest`.
  void record_traffic(Bytes bytes) {
    traffic_digest =
        XXH64(bytes.data(), bytes.size(), traffic_digest + scheduler.get_time().count());
  }

  Random random;
  const Scenario scenario;
  const Checks checks;
  Scheduler scheduler;
  Coverage coverage;
  std::uint64_t traffic_digest = 0;
};

}  // namespace kestrel::simulation
