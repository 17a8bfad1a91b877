#include <gtest/gtest.h>

#include <sstream>

#include "bench/cluster_monitor.h"
#include "bench/load_result.h"
#include "bench/request_tag.h"
#include "bench/send_time_log.h"

namespace kestrel::bench {
namespace {

TEST(LatencyHistogramTest, QuantileNeverUnderstatesAndIsWithinOneBucket) {
  for (Duration latency = 1ns; latency < 100s; latency += latency / 7 + 1ns) {
    LatencyHistogram histogram;
    histogram.record_latency(latency);
    histogram.record_latency(200s);
    EXPECT_GE(histogram.compute_quantile(0.5), latency);
    EXPECT_LE(histogram.compute_quantile(0.5), latency + std::max(latency / 64, 50ns));
    EXPECT_EQ(histogram.compute_quantile(0.51), 200s);
  }
}

TEST(LatencyHistogramTest, CountBelow20MicrosecondsIsExact) {
  LatencyHistogram histogram;
  histogram.record_latency(-1s);
  histogram.record_latency(20us - 1ns);
  histogram.record_latency(20us);
  EXPECT_EQ(histogram.count_samples_below(20us), 2);
  EXPECT_EQ(histogram.count_samples(), 3);
}

TEST(RequestTagTest, DecodesWhatWasEncoded) {
  for (const RequestTag tag : {RequestTag{}, {123'456'789ns, 42}, {kMaxRunTime, UINT32_MAX}}) {
    EXPECT_EQ(decode_tag(encode_tag(tag)), tag);
  }
}

TEST(SendTimeLogTest, NeverReturnsTheTimeOfAnotherRequest) {
  SendTimeLog log;
  const std::uint32_t first_number = log.allocate_serial_number();
  log.set_send_time(first_number, WallTime{1s});
  for (std::uint32_t count = 1; count < SendTimeLog::kCapacity; ++count) {
    log.set_send_time(log.allocate_serial_number(), WallTime{2s});
  }
  EXPECT_EQ(log.find_send_time(first_number), WallTime{1s});
  const std::uint32_t last_number = log.allocate_serial_number();
  log.set_send_time(first_number, WallTime{3s});
  EXPECT_EQ(log.find_send_time(first_number), std::nullopt);
  EXPECT_EQ(log.find_send_time(last_number), std::nullopt);
}

TEST(LoadStatisticsTest, RecoveryTimeCoversWaitsAndOutagesInsideTheRange) {
  LoadStatistics statistics;
  statistics.get_period(2s).uninterrupted.round_trip.record_latency(80ms);
  statistics.record_outage(100ms, 900ms);
  EXPECT_EQ(statistics.compute_recovery_time(1s, 5s), 80ms);
  statistics.record_outage(950ms, 1'200ms);
  statistics.record_outage(1'400ms, 1'500ms);
  EXPECT_EQ(statistics.compute_recovery_time(1s, 5s), 500ms);
}

TEST(SampleSeriesTest, GrowthIgnoresSpikesAndSmallRises) {
  EXPECT_TRUE((SampleSeries{{10, 20, 30, 40, 50, 60, 70, 80, 90}}.has_growth(59)));
  EXPECT_FALSE((SampleSeries{{10, 20, 30, 40, 50, 60, 70, 80, 90}}.has_growth(60)));
  EXPECT_FALSE((SampleSeries{{10, 10, 10, 10, 10, 10, 10, 10, 900}}.has_growth(0)));
  EXPECT_FALSE(SampleSeries{}.has_growth(0));
}

TEST(LoadResultTest, ViolationsReachTheParentProcess) {
  LoadResult result;
  result.check.add_violation({history::Promise::kExposure, AccountId{7}, OrderId{3}, "exposure"});
  result.check.add_violation({history::Promise::kNoWrongRefusal, AccountId{8}, {}, "refusal"});
  result.check.source_errors = {"unreadable journal"};
  result.check.counts.skipped_check_count = 5;
  std::stringstream stream;
  write_load_result(stream, result);
  EXPECT_EQ(read_load_result(stream).value().check, result.check);
  EXPECT_FALSE(read_load_result(stream));
}

}  // namespace
}  // namespace kestrel::bench
