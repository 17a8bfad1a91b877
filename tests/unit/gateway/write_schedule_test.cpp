#include "gateway/write_schedule.h"

#include <gtest/gtest.h>

namespace kestrel::gateway {
namespace {

constexpr MonotonicTime kStartTime{1s};
constexpr EngineSet kBothEngines{0b11};

TEST(WriteScheduleTest, ReportsWaitForEveryBusyEngine) {
  WriteSchedule schedule{150us, 2};
  schedule.on_responses(EngineId{0}, kStartTime);
  EXPECT_FALSE(schedule.try_release(kBothEngines, kStartTime + 10us));
  schedule.on_responses(EngineId{1}, kStartTime + 20us);
  EXPECT_TRUE(schedule.try_release(kBothEngines, kStartTime + 20us));
}

TEST(WriteScheduleTest, ReportsDoNotWaitForAnIdleEngine) {
  WriteSchedule schedule{150us, 2};
  schedule.on_responses(EngineId{0}, kStartTime);
  EXPECT_TRUE(schedule.try_release(EngineSet{0b01}, kStartTime));
}

TEST(WriteScheduleTest, LaterResponsesDoNotExtendTheWaitForASilentEngine) {
  WriteSchedule schedule{150us, 2};
  schedule.on_responses(EngineId{0}, kStartTime);
  schedule.on_responses(EngineId{0}, kStartTime + 100us);
  EXPECT_FALSE(schedule.try_release(kBothEngines, kStartTime + 149us));
  EXPECT_TRUE(schedule.try_release(kBothEngines, kStartTime + 150us));
}

TEST(WriteScheduleTest, TheGatewaysOwnRejectsDoNotWait) {
  WriteSchedule schedule{150us, 2};
  EXPECT_TRUE(schedule.try_release(kBothEngines, kStartTime));
}

TEST(WriteScheduleTest, WriteCountGrowsWithTheTimeBetweenPolls) {
  WriteSchedule schedule{150us, 2};
  std::ignore = schedule.take_write_count(kStartTime);
  EXPECT_EQ(schedule.take_write_count(kStartTime + 1us), 1);
  EXPECT_GT(schedule.take_write_count(kStartTime + 1ms), 16);
}

TEST(WriteScheduleTest, ZeroDelayWritesEverythingAtOnce) {
  WriteSchedule schedule{0us, 2};
  schedule.on_responses(EngineId{0}, kStartTime);
  EXPECT_TRUE(schedule.try_release(kBothEngines, kStartTime));
  EXPECT_EQ(schedule.take_write_count(kStartTime), SIZE_MAX);
}

}  // namespace
}  // namespace kestrel::gateway
