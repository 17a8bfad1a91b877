#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/time.h"

namespace kestrel::replication {

/// Over the last nine periods of a StallMeter.
struct StallShare {
  /// At least the lower share of the last two periods, if that is critical. A single pause of any
  /// length does not change it.
  std::uint8_t median_percent = 0;
  /// The third highest, and at least the last two periods. It rises before the median.
  std::uint8_t high_percent = 0;

  /// Returns whether this replica should leave its role to `other`. Replicas that all lack CPU time
  /// keep their roles, also while that begins.
  [[nodiscard]] constexpr bool is_starved_beside(StallShare other) const {
    constexpr int kMinStarvedPercent = 35;
    return median_percent >= kMinStarvedPercent && 2 * other.high_percent <= median_percent;
  }
};

/// Measures the share of time in which a busy replica does not run, as when a hypervisor or another
/// process has its CPU. More load does not raise it, because the clock is read for each datagram.
/// A group that is not busy measures 0: its replicas sleep, and a slow one refuses no order.
class StallMeter {
 public:
  static constexpr Duration kPeriod = 100ms;
  /// While is_busy(), the replica must ask to be polled this often.
  static constexpr Duration kPollInterval = 1ms;

  /// `interval` has passed between two clock readings.
  void add_interval(Duration interval) {
    if (interval > kMinStall) [[unlikely]] {
      stall_time_ += interval;
    }
  }

  /// Returns whether a period has ended. `log_offset` is that of the log's end.
  bool poll(MonotonicTime now, std::uint64_t log_offset) {
    const Duration elapsed = now - start_time_;
    if (elapsed < kPeriod) {
      return false;
    }
    const std::uint8_t sample =
        is_busy_ ? static_cast<std::uint8_t>(100 * std::min(stall_time_, elapsed) / elapsed) : 0;
    const auto [lower, higher] =
        std::minmax({sample, samples_[(period_count_ + kSampleCount - 1) % kSampleCount]});
    samples_[period_count_++ % kSampleCount] = sample;
    auto sorted_samples = samples_;
    std::ranges::sort(sorted_samples);
    const std::uint8_t median = sorted_samples[kSampleCount / 2];
    busy_period_count_ = is_busy_ ? busy_period_count_ + 1 : 0;
    // At the start of a burst, the backups have yet to report theirs.
    const bool is_critical = lower >= kCriticalPercent && busy_period_count_ >= kSampleCount;
    share_ = {is_critical ? std::max(median, lower) : median,
              std::max(sorted_samples[kSampleCount - 3], higher)};
    is_busy_ = log_offset >= start_offset_ + kMinBusyBytes;
    start_time_ = now;
    start_offset_ = log_offset;
    stall_time_ = {};
    return true;
  }

  [[nodiscard]] bool is_busy() const { return is_busy_; }
  [[nodiscard]] StallShare get_share() const { return share_; }
  [[nodiscard]] std::size_t get_period_count() const { return period_count_; }

 private:
  static constexpr Duration kMinStall = 2 * kPollInterval;
  static constexpr std::uint64_t kMinBusyBytes = 64 << 10;  // In one period.
  static constexpr std::size_t kSampleCount = 9;
  /// With this share, a gateway's backlog can reach `overload_timeout` before the median rises.
  static constexpr int kCriticalPercent = 65;

  MonotonicTime start_time_;
  std::uint64_t start_offset_ = 0;
  Duration stall_time_{};
  std::array<std::uint8_t, kSampleCount> samples_{};
  std::size_t period_count_ = 0;
  std::size_t busy_period_count_ = 0;  // In a row.
  StallShare share_;
  bool is_busy_ = false;
};

}  // namespace kestrel::replication
