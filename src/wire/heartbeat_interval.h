#pragma once

#include <fmt/core.h>

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/time.h"

/// The debug packet by which a gateway tells a numbered login how long it may be silent from now
/// on.
namespace kestrel::soup {

inline constexpr std::string_view kHeartbeatIntervalPrefix = "heartbeat_interval_ms=";

[[nodiscard]] inline std::string encode_heartbeat_interval(Duration interval) {
  return fmt::format("{}{}", kHeartbeatIntervalPrefix, interval / 1ms);
}

/// Returns std::nullopt unless `text` is such a packet's, with a value of at most 65,535.
[[nodiscard]] inline std::optional<Duration> decode_heartbeat_interval(std::string_view text) {
  std::uint16_t milliseconds = 0;
  if (!text.starts_with(kHeartbeatIntervalPrefix) ||
      std::from_chars(text.data() + kHeartbeatIntervalPrefix.size(), text.data() + text.size(),
                      milliseconds)
              .ec != std::errc{}) {
    return std::nullopt;
  }
  return milliseconds * 1ms;
}

}  // namespace kestrel::soup
