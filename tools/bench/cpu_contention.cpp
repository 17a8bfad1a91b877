#include "bench/cpu_contention.h"

#include <sched.h>

#include <cmath>
#include <future>

#include "bench/run_time.h"
#include "core/cpu_affinity.h"

namespace kestrel::bench {
namespace {

constexpr double kTimeShare = 0.1;
constexpr Duration kMinSlice = 1ms;
constexpr Duration kMaxSlice = 20ms;

Result<std::size_t> take_slices(int cpu, MonotonicTime end_time, Random random) {
  KESTREL_RETURN_IF_ERROR(set_thread_affinity({cpu}));
  if (const sched_param parameters{.sched_priority = 1};
      ::sched_setscheduler(0, SCHED_FIFO, &parameters) != 0) {
    return make_errno_error("cpu-contention needs CAP_SYS_NICE");
  }
  const double mean_gap_seconds = to_seconds(kMinSlice + kMaxSlice) / 2 * (1 / kTimeShare - 1);
  for (std::size_t slice_count = 0;; ++slice_count) {
    const Duration gap = from_seconds(-mean_gap_seconds * std::log(1 - random.draw_fraction()));
    std::this_thread::sleep_until(std::min(std::chrono::steady_clock::now() + gap, end_time));
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    if (start_time >= end_time || is_interrupted()) {
      return slice_count;
    }
    const Duration slice = kMinSlice + Duration{random.draw_index((kMaxSlice - kMinSlice).count())};
    while (std::chrono::steady_clock::now() < start_time + slice) {
    }
  }
}

}  // namespace

Result<std::size_t> take_cpu_slices(std::span<const int> cpus, Duration duration, Random& random) {
  const MonotonicTime end_time = std::chrono::steady_clock::now() + duration;
  std::vector<std::future<Result<std::size_t>>> results;
  for (const int cpu : cpus) {
    results.push_back(std::async(std::launch::async, take_slices, cpu, end_time,
                                 Random(random.draw_bits(), cpu)));
  }
  std::size_t slice_count = 0;
  for (auto& future : results) {
    const Result<std::size_t> result = future.get();
    KESTREL_RETURN_IF_ERROR(result);
    slice_count += *result;
  }
  return slice_count;
}

}  // namespace kestrel::bench
