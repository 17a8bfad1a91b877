#include "bench/latency_budget.h"

#include <fmt/format.h>

#include <cmath>

namespace kestrel::bench {
namespace {

LatencyBudget::PhaseSums sum_phases(std::span<const OrderSample> samples) {
  LatencyBudget::PhaseSums sums{.order_count = samples.size()};
  for (const OrderSample& sample : samples) {
    std::ranges::transform(sums.durations, sample.phases, sums.durations.begin(), std::plus{});
  }
  return sums;
}

nlohmann::ordered_json describe_phases(const LatencyBudget::PhaseSums& sums) {
  nlohmann::ordered_json means;
  const auto order_count = static_cast<std::int64_t>(std::max<std::uint64_t>(sums.order_count, 1));
  for (std::size_t index = 0; index < kPhaseNames.size(); ++index) {
    means[kPhaseNames[index]] =
        static_cast<double>(sums.durations[index] / order_count / 10ns) / 100;
  }
  return means;
}

/// A stall during the order goes first, then a burst, and then the backlog of an earlier stall.
std::string find_cause(const OrderSample& order, const std::optional<StallFloor>& floor,
                       bool is_in_burst) {
  const auto delay = floor ? floor->find_longest_delay(order) : std::nullopt;
  if (delay && (!delay->is_backlog || !is_in_burst)) {
    return delay->is_backlog ? delay->cause + "_backlog" : delay->cause;
  }
  const char* const cause = is_in_burst                      ? "burst"
                            : order.phases[0] > kLatencyGoal ? "late_send"
                                                             : "other";
  return fmt::format("{}_{}_leader", cause, order.phases[1] > order.phases[2] ? "before" : "after");
}

}  // namespace

void LatencyBudget::PhaseSums::merge_sums(const PhaseSums& other) {
  order_count += other.order_count;
  std::ranges::transform(durations, other.durations, durations.begin(), std::plus{});
}

void LatencyBudget::merge_budget(const LatencyBudget& other) {
  order_count += other.order_count;
  typical.merge_sums(other.typical);
  slowest.merge_sums(other.slowest);
  for (const auto& [cause, count] : other.slow_counts) {
    slow_counts[cause] += count;
  }
  has_stall_floor = has_stall_floor || other.has_stall_floor;
  explained_count += other.explained_count;
}

double LatencyBudget::compute_unexplained_fraction() const {
  std::uint64_t slow_count = 0;
  for (const auto& [cause, count] : slow_counts) {
    slow_count += count;
  }
  return 1 - static_cast<double>(explained_count) / std::max(static_cast<double>(slow_count), 1.0);
}

nlohmann::ordered_json LatencyBudget::describe_budget() const {
  auto shares = nlohmann::ordered_json::object();
  for (const auto& [cause, count] : slow_counts) {
    shares[cause] = static_cast<double>(count) / static_cast<double>(order_count);
  }
  return {{"sample_count", order_count},
          {"typical_us", describe_phases(typical)},
          {"slowest_us", describe_phases(slowest)},
          {"slow_share_by_cause", shares}};
}

LatencyBudget compute_latency_budget(std::span<OrderSample> samples,
                                     const std::optional<StallFloor>& floor,
                                     const std::function<bool(WallTime)>& is_in_burst) {
  std::ranges::sort(samples, {}, &OrderSample::get_accept_latency);
  const std::size_t count = samples.size();
  LatencyBudget budget{.order_count = count,
                       .typical = sum_phases(samples.subspan(count * 2 / 5, (count + 4) / 5)),
                       .slowest = sum_phases(samples.last((count + 99) / 100)),
                       .has_stall_floor = floor.has_value()};
  for (const OrderSample& order : samples) {
    if (order.get_accept_latency() >= kLatencyGoal) {
      ++budget.slow_counts[find_cause(order, floor, is_in_burst(order.get_scheduled_time()))];
      budget.explained_count += floor && floor->is_explained(order) ? 1 : 0;
    }
  }
  return budget;
}

}  // namespace kestrel::bench
