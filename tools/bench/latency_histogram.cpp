#include "bench/latency_histogram.h"

#include <cmath>
#include <numeric>
#include <span>

namespace kestrel::bench {

void LatencyHistogram::merge_histogram(const LatencyHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (std::size_t index = 0; index < other.counts_.size(); ++index) {
    counts_[index] += other.counts_[index];
  }
  max_ = std::max(max_, other.max_);
}

std::uint64_t LatencyHistogram::count_samples() const {
  return count_samples_below(Duration::max());
}

std::uint64_t LatencyHistogram::count_samples_below(Duration limit) const {
  const auto counts = std::span{counts_}.first(std::min(get_bucket_index(limit), counts_.size()));
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

Duration LatencyHistogram::compute_quantile(double fraction) const {
  const auto rank =
      static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_samples())));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    cumulative_count += counts_[index];
    if (cumulative_count >= rank) {
      return std::min(get_bucket_start(index + 1), max_);
    }
  }
  return max_;
}

Duration LatencyHistogram::get_bucket_start(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> kPrecisionBits, 1) - 1;
  return kResolution * static_cast<std::int64_t>((index - (shift << kPrecisionBits)) << shift);
}

}  // namespace kestrel::bench
