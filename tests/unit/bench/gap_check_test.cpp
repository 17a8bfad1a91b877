#include "bench/gap_check.h"

#include <gtest/gtest.h>

namespace kestrel::bench {
namespace {

constexpr Duration kSampleInterval = 50ms;

/// Adds six samples of a gateway with a gap, each changed by `change_sample(sample, index)`.
GapCheck check_samples(auto change_sample) {
  GapCheck check;
  for (std::uint64_t index = 0; index < 6; ++index) {
    GapCheck::Sample sample{.applied_sequence = 7,
                            .lag_event_count = 1,
                            .repair_retry_count = index,
                            .time = static_cast<std::int64_t>(index + 1) * kSampleInterval};
    change_sample(sample, index);
    check.add_sample(sample);
  }
  return check;
}

TEST(GapCheckTest, OrderSentDuringAKnownGapIsAViolation) {
  const GapCheck check = check_samples([](GapCheck::Sample& sample, std::uint64_t index) {
    sample.accepted_time = index >= 3 ? 2 * kSampleInterval + 1ns : RunTime{};
  });
  EXPECT_TRUE(check.has_violation());
}

TEST(GapCheckTest, LateAckOfAnOrderSentBeforeTheGapWasKnownIsNoViolation) {
  const GapCheck check = check_samples([](GapCheck::Sample& sample, std::uint64_t index) {
    sample.accepted_time = index >= 3 ? 2 * kSampleInterval : RunTime{};
  });
  EXPECT_FALSE(check.has_violation());
  EXPECT_EQ(check.get_checked_duration(), 4 * kSampleInterval);
}

TEST(GapCheckTest, AckJustBeforeTheGaugeShowsTheRepairIsNoViolation) {
  const GapCheck check = check_samples([](GapCheck::Sample& sample, std::uint64_t index) {
    sample.accepted_time = index >= 3 ? 3 * kSampleInterval : RunTime{};
    sample.applied_sequence += index >= 4 ? 1 : 0;
  });
  EXPECT_FALSE(check.has_violation());
}

TEST(GapCheckTest, GapIsKnownOnlyWithLagAndRepairRetries) {
  for (const auto member :
       {&GapCheck::Sample::lag_event_count, &GapCheck::Sample::repair_retry_count}) {
    const GapCheck check = check_samples([&](GapCheck::Sample& sample, std::uint64_t /*index*/) {
      sample.accepted_time = sample.time;
      sample.*member = 0;
    });
    EXPECT_FALSE(check.has_violation());
    EXPECT_EQ(check.get_checked_duration(), Duration{});
  }
}

}  // namespace
}  // namespace kestrel::bench
