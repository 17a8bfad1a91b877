#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "core/time.h"

namespace kestrel {

enum class Date : std::uint16_t {};  // UTC days since 1970-01-01; 0 means none.

/// Clamps a `time` outside the years 1970 to 2149.
[[nodiscard]] constexpr Date get_date(WallTime time) {
  const auto day_count = std::chrono::floor<std::chrono::days>(time).time_since_epoch().count();
  return static_cast<Date>(std::clamp<std::int64_t>(day_count, 0, UINT16_MAX));
}

/// Hours since 1970-01-01 modulo UINT16_MAX (7 years), plus 1; 0 means none.
enum class CyclicHour : std::uint16_t {};

[[nodiscard]] constexpr CyclicHour get_cyclic_hour(WallTime time) {
  const auto hour_count = std::chrono::floor<std::chrono::hours>(time).time_since_epoch().count();
  return static_cast<CyclicHour>(std::max<std::int64_t>(hour_count, 0) % UINT16_MAX + 1);
}

/// Returns the distance in the shorter direction, so it is also small after a clock's step back.
[[nodiscard]] constexpr std::chrono::hours get_hour_distance(CyclicHour first, CyclicHour second) {
  const int hour_count =
      static_cast<int>(std::max(first, second)) - static_cast<int>(std::min(first, second));
  return std::chrono::hours{std::min(hour_count, UINT16_MAX - hour_count)};
}

}  // namespace kestrel
