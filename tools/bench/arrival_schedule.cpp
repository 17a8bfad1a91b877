#include "bench/arrival_schedule.h"

#include <cmath>

namespace kestrel::bench {
namespace {

RunTime get_burst_time(std::int64_t period_index, std::uint64_t seed) {
  constexpr Duration kMaxOffset = ArrivalSchedule::kBurstPeriod - ArrivalSchedule::kBurstDuration;
  return period_index * ArrivalSchedule::kBurstPeriod +
         Duration{Random(seed, period_index).draw_index(kMaxOffset.count())};
}

}  // namespace

double RateProfile::estimate_request_count(RunTime end_time) const {
  const double surge_count =
      surge ? (surge->rate - rate) * to_seconds(surge->end_time - surge->start_time) : 0;
  return rate * to_seconds(end_time) + surge_count;
}

ArrivalSchedule::ArrivalSchedule(const RateProfile& profile, double share, std::uint64_t seed)
    : profile_{profile}, share_{share}, seed_{seed} {
  const auto gap_count = static_cast<double>(unit_gaps_.size());
  for (std::size_t index = 0; index < unit_gaps_.size(); ++index) {
    unit_gaps_[index] = -std::log((static_cast<double>(index) + 0.5) / gap_count);
  }
  const double mean_gap = sum_weights(unit_gaps_) / gap_count;
  for (double& gap : unit_gaps_) {
    gap /= mean_gap;
  }
}

bool ArrivalSchedule::is_in_burst(RunTime time, std::uint64_t seed) {
  const Duration elapsed = time - get_burst_time(time / kBurstPeriod, seed);
  return elapsed >= 0s && elapsed < 2 * kBurstDuration;
}

void ArrivalSchedule::start_next_segment() {
  const RunTime start_time{static_cast<std::int64_t>(segment_end_ns_)};
  const std::int64_t period_index = start_time / kBurstPeriod;
  RunTime end_time = (period_index + 1) * kBurstPeriod;
  double rate = profile_.rate * share_ /
                (1 + (kBurstFactor - 1) * to_seconds(kBurstDuration) / to_seconds(kBurstPeriod));
  const auto apply_factor = [&](double factor, RunTime from_time, RunTime until_time) {
    if (start_time < from_time) {
      end_time = std::min(end_time, from_time);
    } else if (start_time < until_time) {
      end_time = std::min(end_time, until_time);
      rate *= factor;
    }
  };

  const RunTime burst_time = get_burst_time(period_index, seed_);
  apply_factor(kBurstFactor, burst_time, burst_time + kBurstDuration);
  if (const auto& surge = profile_.surge) {
    apply_factor(surge->rate / profile_.rate, surge->start_time, surge->end_time);
  }

  // The part of the gap that lies in the new segment elapses at the new rate.
  const double mean_gap_ns = 1e9 / rate;
  time_ns_ = segment_end_ns_ + (time_ns_ - segment_end_ns_) * mean_gap_ns / mean_gap_ns_;
  mean_gap_ns_ = mean_gap_ns;
  segment_end_ns_ = static_cast<double>(end_time.count());
}

}  // namespace kestrel::bench
