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

}  // namespace kestrel
