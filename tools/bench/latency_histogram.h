#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "bench/duration_json.h"

namespace kestrel::bench {

/// A log-linear histogram whose buckets are 50 ns or at most 1/64 of their value wide. It allocates
/// buckets only up to the largest value, so that a run can keep thousands of histograms.
class LatencyHistogram {
 public:
  /// A negative `latency` counts as 0.
  void record_latency(Duration latency) {
    const std::size_t index = get_bucket_index(latency);
    if (index >= counts_.size()) [[unlikely]] {
      counts_.resize(index + 1);
    }
    ++counts_[index];
    max_ = std::max(max_, latency);
  }

  void merge_histogram(const LatencyHistogram& other);

  [[nodiscard]] std::uint64_t count_samples() const;
  /// Exact if `limit` is a bucket boundary, as 20 us is; otherwise a lower bound.
  [[nodiscard]] std::uint64_t count_samples_below(Duration limit) const;
  /// Rounds up to the end of the bucket. Returns 0 if there is no sample.
  [[nodiscard]] Duration compute_quantile(double fraction) const;
  [[nodiscard]] Duration get_max() const { return max_; }

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(LatencyHistogram, counts_, max_)

 private:
  static constexpr Duration kResolution = 50ns;
  static constexpr unsigned kPrecisionBits = 6;

  static std::size_t get_bucket_index(Duration latency) {
    const std::uint64_t units = std::max(latency, Duration{}) / kResolution;
    const std::uint64_t shift = std::bit_width(units >> (kPrecisionBits + 1));
    return (shift << kPrecisionBits) + (units >> shift);
  }
  static Duration get_bucket_start(std::size_t index);

  std::vector<std::uint64_t> counts_;
  Duration max_{};
};

}  // namespace kestrel::bench
