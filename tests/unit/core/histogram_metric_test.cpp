#include "core/histogram_metric.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(HistogramMetricTest, UpperBoundIsTheLastValueOfItsBucket) {
  for (std::size_t index = 0; index + 1 < HistogramMetric::kBucketCount; ++index) {
    HistogramMetric histogram{"help"};
    const std::uint64_t upper_bound = HistogramMetric::get_upper_bound(index);
    histogram.record_value(upper_bound);
    histogram.record_value(upper_bound + 1);
    EXPECT_EQ(histogram.get_count(index), 1U) << index;
    EXPECT_EQ(histogram.get_count(index + 1), 1U) << index;
    EXPECT_EQ(histogram.get_sum(), 2 * upper_bound + 1);
  }
}

TEST(HistogramMetricTest, OuterBucketsCountTheExtremeValues) {
  HistogramMetric histogram{"help"};
  histogram.record_value(0);
  histogram.record_value(UINT32_MAX);
  EXPECT_EQ(histogram.get_count(0), 1U);
  EXPECT_EQ(histogram.get_count(HistogramMetric::kBucketCount - 1), 1U);
}

}  // namespace
}  // namespace kestrel
