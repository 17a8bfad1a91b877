#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/bytes.h"
#include "core/flag.h"
#include "core/time.h"

namespace kestrel {

/// What the kernel counted for a thread around a stall. A host's interruption counts nothing.
enum class ThreadEvent : std::uint8_t { kNone, kPageFault, kSleep, kPreemption };

/// An interval in which a spinning event loop did not read the clock.
struct Stall {
  WallTime start_time;
  std::uint32_t duration_ns = 0;
  Flag was_idle = false;  // Then the host caused it. Otherwise the node's own work may have.
  ThreadEvent event = ThreadEvent::kNone;
  std::array<std::uint8_t, 2> padding{};
};

/// The newest stalls of one event loop, from which `kestrel bench` derives the causes of slow
/// orders. Only the loop's thread uses it.
class StallLog {
 public:
  static constexpr Duration kMinDuration = 10us;

  void add_stall(const Stall& stall) { stalls_[count_++ % stalls_.size()] = stall; }

  /// Sets `event` of the longest stall since the previous call. That takes a system call, so call
  /// it once the stalls' backlog is done.
  void attribute_stalls() {
    if (attributed_count_ != count_) [[unlikely]] {
      read_thread_events();
    }
  }

  /// Returns the Stall values, in no particular order.
  [[nodiscard]] Bytes get_bytes() const {
    return std::as_bytes(std::span{stalls_}.first(std::min(count_, stalls_.size())));
  }

 private:
  void read_thread_events();

  std::vector<Stall> stalls_ = std::vector<Stall>(1 << 16);  // Two minutes on a typical host.
  std::size_t count_ = 0;
  std::size_t attributed_count_ = 0;
  long page_fault_count_ = 0;
  long sleep_count_ = 0;
  long preemption_count_ = 0;
};

}  // namespace kestrel
