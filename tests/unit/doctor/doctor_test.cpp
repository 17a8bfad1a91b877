#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/cpu_affinity.h"
#include "doctor/host_measurement.h"
#include "doctor/report_format.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// A well-configured host on which each CPU has `stalls` in one second.
HostReport make_report(const std::vector<Duration>& stalls = {}) {
  return {.stall_profiles = std::vector<StallProfile>(4, {.elapsed = 1s, .stalls = stalls}),
          .tcp = {2us, 3us},
          .udp = {4us, 5us},
          .ring = {500ns, 1us},
          .settings = {1 << 20, 16 << 20, 16 << 20, 4096, 1 << 30, "tsc", "performance"}};
}

TEST(AssessHostTest, AcceptsTunedHostWithoutRecommendations) {
  const Assessment assessment = assess_host(make_report());
  EXPECT_EQ(assessment.udp.path_latency, 10us);
  EXPECT_TRUE(assessment.udp.can_meet_target);
  EXPECT_THAT(assessment.recommendations, testing::IsEmpty());
}

TEST(AssessHostTest, CountsOnlyStallTimeBeyondEachTransportsSlack) {
  const Assessment assessment = assess_host(make_report(std::vector<Duration>(500, 21us)));
  EXPECT_NEAR(assessment.stalled_share, 0.0105, 1e-9);
  EXPECT_NEAR(assessment.udp.late_share, 3 * 500 * 11e-6, 1e-4);
  EXPECT_NEAR(assessment.shm.late_share, 3 * 500 * 4e-6, 1e-4);
  EXPECT_FALSE(assessment.udp.can_meet_target);
  EXPECT_TRUE(assessment.shm.can_meet_target);
  EXPECT_THAT(assessment.recommendations, ElementsAre(HasSubstr("nohz_full")));
}

TEST(AssessHostTest, RejectsSlowSocketsWithoutStalls) {
  HostReport report = make_report();
  report.udp.p50 = 10us;
  EXPECT_EQ(assess_host(report).udp.late_share, 1);
  EXPECT_THAT(format_host_text(report, assess_host(report)), HasSubstr("udp: no"));
}

TEST(AssessHostTest, RejectsTooFewCpus) {
  HostReport report = make_report();
  report.stall_profiles.resize(2);
  EXPECT_FALSE(assess_host(report).shm.can_meet_target);
}

TEST(AssessHostTest, NamesCurrentAndRecommendedSettings) {
  HostReport report = make_report();
  report.settings.rmem_max = 212'992;
  report.settings.cpu_governor = "powersave";
  EXPECT_THAT(assess_host(report).recommendations,
              ElementsAre(HasSubstr("rmem_max from 212992 to 16777216"), HasSubstr("powersave")));
}

TEST(MeasureHostTest, ReportsEveryLatency) {
  const std::vector<int> cpus = get_thread_affinity();
  const auto report = measure_host({{cpus.front(), cpus.back()}, testing::TempDir(), 50ms});
  ASSERT_TRUE(report) << report.error().message;
  const auto document = nlohmann::json::parse(format_host_json(*report, assess_host(*report)));
  EXPECT_EQ(document["latency_us"].size(), 5);
  for (const auto& latency : document["latency_us"]) {
    EXPECT_GT(latency["p50"], 0);
    EXPECT_GE(latency["p99"], latency["p50"]);
  }
}

TEST(MeasureHostTest, NamesInvalidOptions) {
  EXPECT_THAT(measure_host({{}, "/nonexistent", 1ms}).error().message, HasSubstr("/nonexistent"));
  EXPECT_THAT(measure_host({{5000}, testing::TempDir(), 1ms}).error().message,
              HasSubstr("CPU 5000"));
}

}  // namespace
}  // namespace kestrel
