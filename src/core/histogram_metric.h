#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace kestrel {

/// A distribution that one thread writes, without a locked instruction, and any thread reads. It
/// has two buckets for each power of two: their upper bounds are 1, 2, 3, 5, 7, 11, 15 and so on.
class HistogramMetric {
 public:
  static constexpr std::size_t kBucketCount = 47;  // The last also counts all values above 2^24.

  explicit HistogramMetric(const char* help) : help_{help} {}

  void record_value(std::uint32_t value, std::uint64_t weight = 1) {
    add_amount(counts_[get_bucket_index(value)], weight);
    add_amount(sum_, value * weight);
  }

  /// Returns the largest value of the bucket at `index`.
  [[nodiscard]] static constexpr std::uint64_t get_upper_bound(std::size_t index) {
    return ((2 + index % 2) << (index / 2)) - 1;
  }
  [[nodiscard]] std::uint64_t get_count(std::size_t index) const {
    return counts_[index].load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_sum() const { return sum_.load(std::memory_order_relaxed); }
  [[nodiscard]] const char* get_help() const { return help_; }

 private:
  static constexpr std::size_t get_bucket_index(std::uint32_t value) {
    if (value < 2) {
      return 0;
    }
    const std::size_t shift = std::bit_width(value) - 2;
    return std::min(2 * shift + (value >> shift) - 1, kBucketCount - 1);
  }
  static void add_amount(std::atomic<std::uint64_t>& total, std::uint64_t amount) {
    total.store(total.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

  std::atomic<std::uint64_t> sum_{0};
  std::array<std::atomic<std::uint64_t>, kBucketCount> counts_{};
  const char* help_;
};

}  // namespace kestrel
