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

/// A replica group's own clock. It never decreases along the log and needs no synchronization, so
/// only readings of one group are comparable.
struct LogClock {};
using LogTime = std::chrono::time_point<LogClock, Duration>;

/// When the leader appended an entry. Every replica applies the entry with the same value.
struct EntryTime {
  WallTime wall;  // For timestamps only.
  LogTime log;
};

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>{duration}.count();
}

[[nodiscard]] constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>{seconds});
}

[[nodiscard]] constexpr double to_microseconds(Duration duration) {
  return static_cast<double>(duration.count()) / 1e3;
}

/// Returns a compact timestamp. The difference of two is exact for up to 71 minutes.
[[nodiscard]] constexpr std::uint32_t to_wrapping_microseconds(MonotonicTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

/// For runtimes and tools. State machines take the time as an argument.
[[nodiscard]] inline ClockReading read_clocks() {
  return {std::chrono::steady_clock::now(), std::chrono::system_clock::now()};
}

}  // namespace kestrel
