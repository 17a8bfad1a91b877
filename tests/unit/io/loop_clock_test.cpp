#include "io/loop_clock.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(LoopClockTest, NeverDecreasesAndStaysBetweenTheSystemsReadings) {
  constexpr Duration kTolerance = 100us;
  LoopClock clock;
  ClockReading previous = clock.read();
  for (const MonotonicTime end_time = previous.monotonic + 300ms; previous.monotonic < end_time;) {
    const MonotonicTime lower_bound = read_clocks().monotonic - kTolerance;
    const ClockReading reading = clock.read();
    ASSERT_GE(reading.monotonic, std::max(lower_bound, previous.monotonic));
    ASSERT_LE(reading.monotonic, read_clocks().monotonic + kTolerance);
    previous = reading;
  }
  const WallTime wall_time = read_clocks().wall;
  EXPECT_GE(clock.read().wall, wall_time - kTolerance);
}

}  // namespace
}  // namespace kestrel
