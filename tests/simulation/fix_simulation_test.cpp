#include <gtest/gtest.h>

#include "core/cpu_affinity.h"
#include "simulation/sweep.h"

namespace kestrel::simulation {
namespace {

/// Every "fault_" counter is required as well.
constexpr const char* kRequiredCounters[] = {
    "fix_day_rolls",
    "fix_mass_canceled_orders",
    "fix_possible_resends",
    "fix_refused_accounts",
    "fix_replaces",
    "fix_repeated_reports",
    "fix_reports_recovered_by_resend",
    "fix_reports_recovered_by_reset",
    "fix_resends_by_client",
    "fix_resends_by_next_expected_number",
    "fix_resets_with_acknowledged_reports",
    "fix_stale_orders",
    "fix_trades",
    "fix_trades_of_later_accounts",
};

TEST(FixSimulationTest, FixedSeedsPassAndReachEveryRecoveryPath) {
  SweepResult result = run_sweep({.last_seed = 100,
                                  .job_count = get_thread_affinity().size(),
                                  .run = {.is_fix = true},
                                  .on_failure = [](std::uint64_t seed, const std::string& failure) {
                                    ADD_FAILURE() << "seed " << seed << ": " << failure;
                                  }});
  for (const char* name : kRequiredCounters) {
    EXPECT_GT(result.coverage[name], 0) << name;
  }
  for (const auto& [name, count] : result.coverage) {
    EXPECT_TRUE(count > 0 || !name.starts_with("fault_")) << name;
  }
}

TEST(FixSimulationTest, SeedDeterminesTheRun) {
  EXPECT_EQ(run_simulation(7, {.is_fix = true}).traffic_digest,
            run_simulation(7, {.is_fix = true}).traffic_digest);
}

}  // namespace
}  // namespace kestrel::simulation
