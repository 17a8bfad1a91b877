#include "bench/fault_schedule.h"

#include <future>

#include "bench/fault_context.h"

namespace kestrel::bench {
namespace {

constexpr std::size_t kRandomRoundCount = 3;
constexpr std::size_t kDrawsPerRandomRound = 4;
constexpr Duration kMaxStartOffset = 600ms;  // Among the faults of one round.
constexpr Duration kRecoveryTimeout = 60s;
constexpr Duration kRecoveryPollInterval = 200ms;
constexpr Duration kObservationTime = 1s;  // After recovery; late effects count toward the round.

/// Returns false, and adds nothing, if `fault` conflicts with a member of `round`.
bool add_fault(FaultRound& round, const Fault& fault) {
  const bool is_compatible = std::ranges::none_of(
      round, [&](const Fault& other) { return (other.resources & fault.resources) != 0; });
  if (is_compatible) {
    round.push_back(fault);
  }
  return is_compatible;
}

FaultRound draw_round(Random& random) {
  FaultRound round;
  for (std::size_t count = 0; count < kDrawsPerRandomRound; ++count) {
    add_fault(round, list_random_faults()[random.draw_index(list_random_faults().size())]);
  }
  return round;
}

Result<Fault> find_fault(std::string_view name) {
  std::string names;
  for (const Fault& fault : list_faults()) {
    if (fault.name == name) {
      return fault;
    }
    names += fmt::format("{}, ", fault.name);
  }
  return make_error("unknown fault \"{}\"; expected {}or random", name, names);
}

Result<FaultRound> parse_round(std::string_view text) {
  FaultRound round;
  for (std::size_t offset = 0; offset <= text.size();) {
    const auto fault = find_fault(text.substr(offset, text.find('+', offset) - offset));
    KESTREL_RETURN_IF_ERROR(fault);
    if (!add_fault(round, *fault)) {
      return make_error("--fault {}: {} needs nodes or links that an earlier fault uses", text,
                        fault->name);
    }
    offset += fault->name.size() + 1;
  }
  return round;
}

FaultOutcome inject_fault(const Fault& fault, FaultContext context, Duration delay) {
  sleep_unless_interrupted(delay);
  fmt::print(stderr, "injecting {}\n", fault.name);
  fault.inject(context);
  return {.name = fault.name,
          .evidence = context.get_evidence(),
          .errors = context.get_errors(),
          .violations = context.get_violations()};
}

bool wait_for_recovery(const LocalCluster& cluster, const LoadGenerator& load) {
  bool is_recovered = false;
  const auto has_outcome = [&] {
    const std::vector<NodeStatus> statuses = cluster.fetch_statuses();
    is_recovered =
        std::ranges::all_of(statuses, &NodeStatus::is_healthy) && load.are_accounts_ready();
    return is_recovered || std::ranges::count(statuses, "stopped", &NodeStatus::state) > 0;
  };
  wait_until(has_outcome, kRecoveryTimeout, kRecoveryPollInterval);
  return is_recovered;
}

std::vector<FaultOutcome> run_round(const FaultRound& round, const LocalCluster& cluster,
                                    LoadGenerator& load, Random& random) {
  const RunTime start_time = load.get_run_time();
  DisabledNodes disabled_nodes;
  std::vector<std::future<FaultOutcome>> futures;
  for (const Fault& fault : round) {
    const Duration delay{futures.empty() ? 0 : random.draw_index(kMaxStartOffset.count())};
    const FaultContext context{cluster, load, disabled_nodes, Random{random.draw_bits()}};
    futures.push_back(std::async(std::launch::async, inject_fault, fault, context, delay));
  }
  std::vector<FaultOutcome> outcomes(futures.size());
  std::ranges::transform(futures, outcomes.begin(), [](auto& future) { return future.get(); });

  const bool is_recovered = wait_for_recovery(cluster, load);
  sleep_unless_interrupted(kObservationTime);
  const RunTime end_time = load.get_run_time();
  sleep_unless_interrupted(LoadStatistics::kPeriod);  // No period belongs to two rounds.
  for (FaultOutcome& outcome : outcomes) {
    outcome.start_time = start_time;
    outcome.end_time = end_time;
    outcome.is_recovered = is_recovered;
  }
  return outcomes;
}

}  // namespace

Result<std::vector<FaultRound>> plan_faults(std::span<const std::string> names,
                                            std::uint64_t seed) {
  Random random{seed};
  std::vector<FaultRound> rounds;
  for (const std::string& name : names) {
    if (name == "random") {
      std::generate_n(std::back_inserter(rounds), kRandomRoundCount,
                      [&] { return draw_round(random); });
      continue;
    }
    const auto round = parse_round(name);
    KESTREL_RETURN_IF_ERROR(round);
    rounds.push_back(*round);
  }
  return rounds;
}

std::vector<FaultOutcome> run_faults(std::span<const FaultRound> rounds,
                                     const LocalCluster& cluster, LoadGenerator& load,
                                     std::uint64_t seed) {
  Random random{seed, 1};
  std::vector<FaultOutcome> outcomes;
  for (const FaultRound& round : rounds) {
    const bool is_healthy = outcomes.empty() || outcomes.back().is_recovered;
    if (is_healthy && !load.is_phase_complete(Phase::kLoad) && !is_interrupted()) {
      std::ranges::move(run_round(round, cluster, load, random), std::back_inserter(outcomes));
      continue;
    }
    const char* error = is_healthy ? "the load had ended" : "an earlier fault had no recovery";
    for (const Fault& fault : round) {
      outcomes.push_back({.name = fault.name, .errors = {error}, .is_recovered = is_healthy});
    }
  }
  return outcomes;
}

}  // namespace kestrel::bench
