#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "core/time.h"

namespace kestrel::bench {

/// When the clients received the Accepted of some recent orders. Any thread of any process may use
/// it. A later order can replace an entry.
class ReportTimes {
 public:
  [[nodiscard]] static bool is_sampled(std::uint64_t order_reference) {
    return order_reference % kStride == 0;
  }

  void record_time(std::uint64_t order_reference, WallTime time) {
    Entry& entry = entries_[get_index(order_reference)];
    entry.order_reference.store(0, std::memory_order_relaxed);
    entry.time.store(time, std::memory_order_release);
    entry.order_reference.store(order_reference, std::memory_order_release);
  }

  [[nodiscard]] std::optional<WallTime> find_time(std::uint64_t order_reference) const {
    const Entry& entry = entries_[get_index(order_reference)];
    if (entry.order_reference != order_reference) {
      return std::nullopt;
    }
    const WallTime time = entry.time;
    return entry.order_reference == order_reference ? std::optional{time} : std::nullopt;
  }

 private:
  static constexpr std::uint64_t kStride = 64;
  static constexpr int kIndexBitCount = 18;

  struct Entry {
    std::atomic<std::uint64_t> order_reference{0};
    std::atomic<WallTime> time{};
  };

  static std::size_t get_index(std::uint64_t order_reference) {
    return order_reference / kStride * 0x9E37'79B9'7F4A'7C15 >> (64 - kIndexBitCount);
  }

  std::array<Entry, 1 << kIndexBitCount> entries_;
};

}  // namespace kestrel::bench
