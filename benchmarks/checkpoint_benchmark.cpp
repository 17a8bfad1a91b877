#include <benchmark/benchmark.h>

#include <random>

#include "core/snapshot_vector.h"
#include "core/time.h"

namespace kestrel {
namespace {

using Row = std::array<std::uint64_t, 8>;
constexpr std::size_t kStateBytes = 30 << 20;
constexpr int kWritesPerPoll = 8;

Duration measure_call(auto function) {
  const auto start = std::chrono::steady_clock::now();
  function();
  return std::chrono::steady_clock::now() - start;
}

/// Times the polls of one checkpoint. Each changes random rows and copies `part_bytes`.
void benchmark_checkpoint(benchmark::State& state) {
  SnapshotVector<Row> rows;
  while (rows.size() < kStateBytes / sizeof(Row)) {
    rows.push_back({});
  }
  CheckpointWriter checkpoint{ByteBuffer(kStateBytes + sizeof(std::uint64_t))};
  std::minstd_rand random{1};
  std::vector<Duration> durations;
  for ([[maybe_unused]] const auto iteration : state) {
    state.counters["start_ns"] = measure_call([&] { save_field(checkpoint, rows); }).count();
    while (!checkpoint.is_complete()) {
      durations.push_back(measure_call([&] {
        for (int count = 0; count < kWritesPerPoll; ++count) {
          ++rows[random() % rows.size()][0];
        }
        checkpoint.copy_next_part(state.range(0));
      }));
    }
  }
  std::ranges::sort(durations);
  state.counters["p99_ns"] = durations[durations.size() * 99 / 100].count();
  state.counters["max_ns"] = durations.back().count();
}

// A replica that polls every 10 us copies 1,258 bytes each time.
BENCHMARK(benchmark_checkpoint)
    ->ArgName("part_bytes")
    ->Arg(1'258)
    ->Arg(kStateBytes)
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace kestrel
