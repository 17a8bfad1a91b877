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
      return std::round(std::lerp(lower_bound, upper_bound, rank / counts[index]));
    }
    rank -= counts[index];
    lower_bound = upper_bound;
  }
  return 0;
}

}  // namespace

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
