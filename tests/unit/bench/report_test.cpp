#include "bench/report.h"

#include <gtest/gtest.h>

namespace kestrel::bench {
namespace {

RunRecord make_sustained_run() {
  RunRecord run;
  run.deployment.hosts = {{"local", "127.0.0.1"}};
  run.deployment.nodes.resize(1);
  run.nodes.resize(1);
  run.plan.end_time = 60s;
  run.load.statistics.gateways.resize(1);
  PeriodStatistics& period = run.load.statistics.get_period(0s);
  period.sent_counts = {100, 20, 0};
  for (int count = 0; count < 95; ++count) {
    period.uninterrupted.accept.record_latency(10us);
    period.uninterrupted.round_trip.record_latency(1ms);
  }
  return run;
}

struct TestCase {
  void (*modify_run)(RunRecord&, PeriodStatistics&);
  const char* expected_message;
};

Report build_modified_report(const TestCase& test_case) {
  RunRecord run = make_sustained_run();
  test_case.modify_run(run, run.load.statistics.get_period(0s));
  return build_report(run);
}

TEST(ReportTest, RunAtTheThresholdsIsSustained) {
  const Report report = build_report(make_sustained_run());
  EXPECT_EQ(report["sustained"], true);
  EXPECT_EQ(report["failures"], Report::array());
  EXPECT_EQ(report["orders_per_second"], 2);
  EXPECT_EQ(report["share_under_20us"], 1);
}

TEST(ReportTest, LateCompletionLowersTheRate) {
  RunRecord run = make_sustained_run();
  run.load.statistics.last_activity_time = 120s;
  EXPECT_EQ(build_report(run)["orders_per_second"], 1);
}

TEST(ReportTest, EachConditionOfSustainedCanFail) {
  const std::vector<TestCase> test_cases{
      {[](auto& run, auto&) { run.plan.end_time = 59s; }, "shorter than 60 s"},
      {[](auto& run, auto&) { run.load.statistics.unanswered_count = 1; },
       "unanswered_count is not 0"},
      {[](auto&, auto& period) { period.reject_counts[RejectReason::kOverloaded] = 1; },
       "unavailable_count is not 0"},
      {[](auto&, auto& period) { ++period.sent_counts[0]; }, "accepted_share is below 0.95"},
      {[](auto&, auto& period) { period.interrupted.round_trip.record_latency(2ms); },
       "round-trip p99 is not under 2 ms"},
      {[](auto& run, auto&) { run.nodes[0].memory_bytes.values = {0, 1 << 30}; },
       "memory_bytes grows on 1 nodes"},
  };
  for (const TestCase& test_case : test_cases) {
    const Report report = build_modified_report(test_case);
    EXPECT_EQ(report["sustained"], false);
    EXPECT_EQ(report["not_sustained_because"], Report::array({test_case.expected_message}));
  }
}

TEST(ReportTest, EachFailureIsListed) {
  const std::vector<TestCase> test_cases{
      {[](auto& run, auto&) { run.load.check.violation_count = 2; }, "violation_count is 2"},
      {[](auto& run, auto&) { run.load.check.wrong_refusal_count = 1; },
       "wrong_refusal_count is 1"},
      {[](auto& run, auto&) { run.load.unrecovered_account_count = 3; },
       "unrecovered_account_count is 3"},
      {[](auto& run, auto&) { run.load.check.source_errors = {"gap"}; },
       "the history is incomplete: gap"},
      {[](auto& run, auto&) {
         run.faults.push_back({.name = "partition", .errors = {"no leader"}, .is_recovered = true});
       },
       "partition did not fire: no leader"},
  };
  for (const TestCase& test_case : test_cases) {
    EXPECT_EQ(build_modified_report(test_case)["failures"],
              Report::array({test_case.expected_message}));
  }
}

}  // namespace
}  // namespace kestrel::bench
