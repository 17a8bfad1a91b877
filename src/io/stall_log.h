#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/bytes.h"
#include "core/flag.h"
#include "core/time.h"

namespace kestrel {

/// An interval in which a spinning event loop did not read the clock.
struct Stall {
  WallTime start_time;
  std::uint32_t duration_ns = 0;
  Flag was_idle = false;  // Then the host caused it. Otherwise the node's own work may have.
  std::array<std::uint8_t, 3> padding{};
};

/// The newest stalls of one event loop, from which `kestrel bench` derives the host's share of the
/// slow orders. Only the loop's thread uses it.
class StallLog {
 public:
  static constexpr Duration kMinDuration = 10us;

  void add_stall(const Stall& stall) { stalls_[count_++ % stalls_.size()] = stall; }

  /// Returns the Stall values, in no particular order.
  [[nodiscard]] Bytes get_bytes() const {
    return std::as_bytes(std::span{stalls_}.first(std::min(count_, stalls_.size())));
  }

 private:
  std::vector<Stall> stalls_ = std::vector<Stall>(1 << 16);  // Two minutes on a typical host.
  std::size_t count_ = 0;
};

}  // namespace kestrel
