#pragma once

#include <cstdint>

#include "core/ids.h"

namespace kestrel {

/// Identifies a log entry and every entry before it. The default value precedes every log.
struct HistoryPosition {
  HistoryId id{};
  std::uint64_t index = 0;

  bool operator==(const HistoryPosition&) const = default;
};

}  // namespace kestrel
