#include "simulation/simulation.h"

#include <spdlog/formatter.h>
#include <spdlog/spdlog.h>

#include "simulation/administrator.h"
#include "simulation/fault.h"
#include "simulation/fix_simulation.h"
#include "simulation/liveness.h"
#include "simulation/rolling_upgrade.h"
#include "simulation/simulated_standby.h"
#include "simulation/survivor_reboot.h"

namespace kestrel::simulation {
namespace {

class TraceFormatter final : public spdlog::formatter {
 public:
  explicit TraceFormatter(const Scheduler& scheduler) : scheduler_{scheduler} {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    const Duration time = scheduler_.get_time();
    fmt::format_to(std::back_inserter(output), "{}.{:06} {}\n", time / 1s, time % 1s / 1us,
                   message.payload);
  }

  [[nodiscard]] std::unique_ptr<formatter> clone() const override {
    return std::make_unique<TraceFormatter>(scheduler_);
  }

 private:
  const Scheduler& scheduler_;
};

void check_history_result(const Checks& checks, const history::CheckResult& result) {
  for (const auto* findings : {&result.violations, &result.wrong_refusals}) {
    for (const history::Violation& finding : *findings) {
      checks.require(false, Check::kHistory, "{}", history::format_violation(finding));
    }
  }
}

/// The history checker's logs lag its clients by up to `max_lag`, as they do on a real cluster.
void schedule_history_poll(SimulatedCluster& cluster, Duration max_lag) {
  Environment& environment = cluster.environment;
  environment.scheduler.schedule_task(environment.random.draw_duration(max_lag),
                                      [&cluster, max_lag] {
                                        cluster.history.drain_logs();
                                        schedule_history_poll(cluster, max_lag);
                                      });
}

void finish_history_checks(SimulatedCluster& cluster, bool is_complete) {
  Environment& environment = cluster.environment;
  cluster.history.drain_logs();
  // A blocked group leaves executions that never reach the stream.
  const history::CheckResult result = is_complete ? cluster.history.finish_checks().value()
                                                  : cluster.history.get_shard(0).get_result();
  check_history_result(environment.checks, result);
  environment.coverage["history_logged_acks"] = result.counts.logged_ack_count;
  environment.coverage["history_matched_executions"] = result.counts.matched_execution_count;
  environment.coverage["history_balance_answers"] = result.counts.balance_answer_count;
  environment.coverage["history_balance_rejects"] = result.counts.balance_reject_count;
  environment.coverage["history_final_reserved_checks"] = result.counts.final_reserved_count;
  environment.coverage["history_limited_orders"] = result.counts.limited_order_count;
  environment.coverage["history_skipped_checks"] = result.counts.skipped_check_count;
}

void check_feeds_converge(SimulatedCluster& cluster) {
  Environment& environment = cluster.environment;
  const Duration deadline = environment.scheduler.get_time() + 20s;
  while (!std::ranges::all_of(cluster.feeds, &SimulatedFeed::has_converged) &&
         environment.checks.require(environment.scheduler.get_time() < deadline, Check::kFeed,
                                    "a subscriber or a replica still lacks messages")) {
    environment.scheduler.run_for(5ms);
  }
}

void run_cluster(Environment& environment, const std::filesystem::path& history_directory) {
  SimulatedCluster cluster{environment};
  if (!history_directory.empty()) {
    const Result<> result = cluster.history.record_history(history_directory);
    KESTREL_ASSERT(result.has_value(), "{}", result.error().message);
  }
  Administrator administrator{cluster.truth, cluster.admin,
                              [&](const Login& login) { cluster.add_primary_client(login); }};
  administrator.schedule_actions(environment.scenario.fault_phase_duration);
  schedule_history_poll(cluster, environment.random.draw_value({1ms, 30ms, 1000ms}));
  std::optional<RollingUpgrade> upgrade;
  const RuleVersion rule_version = environment.scenario.genesis.rule_version;
  if (rule_version < kCurrentRuleVersion ? environment.random.draw_chance(0.5)
                                         : rule_version < get_newest_rule_version()) {
    upgrade.emplace(cluster);
  }
  SimulatedStandby standby{cluster};
  environment.scheduler.run_for(schedule_faults(cluster));
  const Sequence fault_end_sequence = cluster.truth.get_last_sequence();
  if (upgrade) {
    upgrade->check_completion();
  }

  const bool has_permanent_fault = environment.random.draw_chance(0.3);
  const bool is_complete = check_liveness(cluster, administrator, has_permanent_fault);
  if (is_complete && !has_permanent_fault) {
    check_feeds_converge(cluster);
    standby.check_catches_up(fault_end_sequence);
  }
  standby.stop_and_check_disk();
  finish_history_checks(cluster, is_complete);
  if (is_complete && !has_permanent_fault && environment.random.draw_chance(0.1)) {
    check_restored_group(cluster, administrator);
  } else if (is_complete && !has_permanent_fault && environment.random.draw_chance(0.3)) {
    check_early_order(cluster, administrator);
  } else if (is_complete && !has_permanent_fault && environment.random.draw_chance(0.1)) {
    check_survivor_reboot(cluster);
  }
  for (Host& host : cluster.hosts) {
    host.kill_process();  // Collects its counters.
  }
}

}  // namespace

RunResult run_simulation(std::uint64_t seed, const RunOptions& options) {
  Environment environment{seed, options.is_large, options.only_check,
                          options.starts_with_old_rules ? kOldestRuleVersion : kCurrentRuleVersion};
  spdlog::set_level(options.is_tracing ? spdlog::level::debug : spdlog::level::off);
  if (options.is_tracing) {
    spdlog::set_formatter(std::make_unique<TraceFormatter>(environment.scheduler));
    spdlog::debug("{}", format_scenario(environment.scenario));
  }
  RunResult result;
  try {
    options.is_fix ? run_fix_cluster(environment)
                   : run_cluster(environment, options.history_directory);
  } catch (const CheckFailure& failure) {
    result.failure = failure.what();
  }
  if (options.is_tracing) {
    spdlog::set_pattern("%v");  // The formatter must not outlive the scheduler.
  }
  environment.coverage["sim_milliseconds"] = environment.scheduler.get_time() / 1ms;
  result.traffic_digest = environment.traffic_digest;
  result.coverage = std::move(environment.coverage);
  return result;
}

}  // namespace kestrel::simulation
