#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>

#include "bench/duration_json.h"
#include "bench/stall_floor.h"

namespace kestrel::bench {

/// Where the sampled orders spent their time, and why some exceeded kLatencyGoal.
struct LatencyBudget {
  struct PhaseSums {
    std::uint64_t order_count = 0;
    std::array<Duration, kPhaseNames.size()> durations{};

    void merge_sums(const PhaseSums& other);

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(PhaseSums, order_count, durations)
  };

  std::uint64_t order_count = 0;
  PhaseSums typical;                                 // Of the middle fifth, by accept latency.
  PhaseSums slowest;                                 // Of the slowest 1%.
  std::map<std::string, std::uint64_t> slow_counts;  // By cause.
  bool has_stall_floor = false;
  std::uint64_t explained_count = 0;  // See StallFloor::is_explained.

  void merge_budget(const LatencyBudget& other);
  /// Returns the fraction of the slow orders that the host's stalls do not explain.
  [[nodiscard]] double compute_unexplained_fraction() const;
  [[nodiscard]] nlohmann::ordered_json describe_budget() const;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(LatencyBudget, order_count, typical, slowest, slow_counts,
                                 has_stall_floor, explained_count)
};

/// Reorders `samples`. `is_in_burst` takes an order's scheduled time.
[[nodiscard]] LatencyBudget compute_latency_budget(
    std::span<OrderSample> samples, const std::optional<StallFloor>& floor,
    const std::function<bool(WallTime)>& is_in_burst);

}  // namespace kestrel::bench
