#include "bench/stage_report.h"

#include <cmath>
#include <numeric>

#include "core/order_stages.h"

namespace kestrel::bench {
namespace {

using BucketCounts = std::array<double, HistogramMetric::kBucketCount>;

BucketCounts sum_buckets(std::span<const NodeRecord> nodes, const std::string& metric_name) {
  BucketCounts counts{};
  for (const NodeRecord& node : nodes) {
    const auto histogram = node.histograms.find(metric_name);
    if (histogram != node.histograms.end() && node.last_status.node_id.role != Role::kSequencer) {
      std::ranges::transform(counts, histogram->second, counts.begin(), std::plus{});
    }
  }
  return counts;
}

double compute_quantile(const BucketCounts& counts, double quantile) {
  double rank = quantile * std::reduce(counts.begin(), counts.end());
  double lower_bound = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const auto upper_bound = static_cast<double>(HistogramMetric::get_upper_bound(index) + 1);
    if (rank < counts[index]) {
      return std::round(10 * std::lerp(lower_bound, upper_bound, rank / counts[index])) / 10;
    }
    rank -= counts[index];
    lower_bound = upper_bound;
  }
  return 0;
}

/// Sums `counter_name` over the nodes of `role` that have `replica_index`.
double sum_increases(std::span<const NodeRecord> nodes, Role role, std::uint8_t replica_index,
                     const std::string& counter_name) {
  double sum = 0;
  for (const NodeRecord& node : nodes) {
    const NodeId node_id = node.last_status.node_id;
    const auto increase = node.increases.find(counter_name);
    if (node_id.role == role && node_id.replica_index == replica_index &&
        increase != node.increases.end()) {
      sum += static_cast<double>(increase->second);
    }
  }
  return sum;
}

}  // namespace

Report describe_stage_costs(std::span<const NodeRecord> nodes) {
  const double request_count =
      std::max(sum_increases(nodes, Role::kEngine, 0, "engine_requests_total"), 1.0);
  const auto compute_cost = [&](Role role, std::uint8_t replica_index, const char* input_name) {
    const std::string name = fmt::format("loop_{}_busy_time_total", input_name);
    return std::round(sum_increases(nodes, role, replica_index, name) / request_count);
  };
  Report costs{{"gateway_clients", compute_cost(Role::kGateway, 0, "client")},
               {"gateway_rings", compute_cost(Role::kGateway, 0, "ring")},
               {"gateway_sockets", compute_cost(Role::kGateway, 0, "socket")}};
  for (const Role role : {Role::kEngine, Role::kSequencer}) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      costs[fmt::format("{}_replica_{}", get_role_name(role), index)] =
          compute_cost(role, index, "ring") + compute_cost(role, index, "socket");
    }
  }
  return costs;
}

Report describe_stages(std::span<const NodeRecord> nodes) {
  Report stages;
  for (const OrderStageMetric& stage : kOrderStageMetrics) {
    const BucketCounts counts = sum_buckets(nodes, stage.metric_name);
    stages[stage.label] = {{"p50", compute_quantile(counts, 0.5)},
                           {"p90", compute_quantile(counts, 0.9)},
                           {"p99", compute_quantile(counts, 0.99)}};
  }
  return stages;
}

}  // namespace kestrel::bench
