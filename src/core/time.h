#pragma once

#include <chrono>

namespace kestrel {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

/// The time as a state machine receives it. No safety property depends on either clock.
struct ClockReading {
  MonotonicTime monotonic;  // For timeouts. Never decreases; may jump forward.
  WallTime wall;            // For timestamps only. May jump in either direction.
};

/// Returns a compact timestamp. The difference of two is exact for up to 71 minutes.
[[nodiscard]] constexpr std::uint32_t to_wrapping_microseconds(MonotonicTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

/// For runtimes and tools. State machines take the time as an argument.
[[nodiscard]] inline ClockReading read_clocks() {
  return {std::chrono::steady_clock::now(), std::chrono::system_clock::now()};
}

}  // namespace kestrel
