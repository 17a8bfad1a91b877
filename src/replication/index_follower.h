#pragma once

#include <cstdint>

#include "core/time.h"

namespace kestrel::replication {

/// Measures, one sample at a time, how long one index takes to reach another.
struct IndexFollower {
  void poll(Duration now, std::uint64_t leading_index, std::uint64_t index, Duration tolerance) {
    if (index >= sample_index) {
      on_time = now - sample_time <= tolerance || index >= leading_index ? now : on_time;
      sample_index = leading_index;
      sample_time = now;
    }
  }

  Duration on_time;  // When it last caught up, or a sample ended within the tolerance.
  Duration sample_time = on_time;
  std::uint64_t sample_index = 0;
};

}  // namespace kestrel::replication
