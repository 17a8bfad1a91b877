#pragma once

#include "core/time.h"

namespace kestrel {

[[nodiscard]] constexpr double to_microseconds(Duration duration) {
  return static_cast<double>(duration.count()) / 1e3;
}

}  // namespace kestrel
