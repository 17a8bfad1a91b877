#pragma once

#include <array>
#include <optional>

#include "bench/run_time.h"
#include "bench/sampling.h"

namespace kestrel::bench {

/// A period in which `rate` replaces the base rate.
struct Surge {
  double rate = 0;
  RunTime start_time{};
  RunTime end_time{};
};

struct RateProfile {
  double rate = 0;  // Mean requests per second, microbursts included.
  std::optional<Surge> surge;

  [[nodiscard]] double estimate_request_count(RunTime end_time) const;
};

/// Poisson arrivals with microbursts. Schedules with equal `seed` burst at the same times.
class ArrivalSchedule {
 public:
  /// Each period has one burst, at a random offset, of kBurstFactor times the rate outside it.
  static constexpr Duration kBurstPeriod = 50ms;
  static constexpr Duration kBurstDuration = 500us;
  static constexpr double kBurstFactor = 3;

  /// Produces the fraction `share` of the arrivals of `profile`.
  ArrivalSchedule(const RateProfile& profile, double share, std::uint64_t seed);

  /// Also true for kBurstDuration after a burst, which its backlog may last.
  [[nodiscard]] static bool is_in_burst(RunTime time, std::uint64_t seed);

  RunTime draw_next_time(Random& random) {
    time_ns_ += unit_gaps_[random.draw_index(unit_gaps_.size())] * mean_gap_ns_;
    while (time_ns_ >= segment_end_ns_) [[unlikely]] {
      start_next_segment();
    }
    return RunTime{static_cast<std::int64_t>(time_ns_)};
  }

 private:
  /// A segment is a period of constant rate.
  void start_next_segment();

  RateProfile profile_;
  double share_;
  std::uint64_t seed_;
  double time_ns_ = 0;
  double segment_end_ns_ = 0;
  double mean_gap_ns_ = 1;
  std::array<double, 256> unit_gaps_{};  // Quantiles of the exponential distribution with mean 1.
};

}  // namespace kestrel::bench
