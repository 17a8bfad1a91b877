#include <gtest/gtest.h>

#include <algorithm>

#include "core/cpu_affinity.h"
#include "simulation/sweep.h"

namespace kestrel::simulation {
namespace {

TEST(UpgradeSimulationTest, MixedReleasesKeepEveryPromiseUnderFaults) {
  SweepResult result =
      run_sweep({.last_seed = 150,
                 .job_count = std::min<std::size_t>(get_thread_affinity().size(), 8),
                 .on_failure = [](std::uint64_t seed, const std::string& failure) {
                   ADD_FAILURE() << "kestrel_trial_simulator --seed " << seed << ": " << failure;
                 }});
  for (const char* name : {"sim_activations_under_faults", "sim_rollbacks", "sim_holdout_changes",
                           "sim_old_releases_stopped", "trial_rule_commands_total",
                           "replication_digest_matches_total"}) {
    EXPECT_GT(result.coverage[name], 0) << name;
  }
}

}  // namespace
}  // namespace kestrel::simulation
