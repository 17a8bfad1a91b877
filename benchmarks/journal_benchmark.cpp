#include <benchmark/benchmark.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "core/time.h"
#include "storage/journal.h"
#include "storage/posix_disk.h"

namespace kestrel {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kWarmUp = 2s;  // Eviction has started by then.
constexpr Duration kRunTime = 3s;
constexpr Duration kSyncInterval = 50ms;

std::int64_t get_page_fault_count() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

/// Appends `payload` once per `interval`, syncing in the background. Fills `latencies`.
void append_at_fixed_rate(Journal& journal, Bytes payload, Duration interval,
                          std::span<Duration> latencies) {
  MonotonicTime append_deadline = Clock::now();
  MonotonicTime sync_deadline = append_deadline;
  for (Duration& latency : latencies) {
    append_deadline += interval;
    MonotonicTime start = Clock::now();
    while (start < append_deadline) {
      start = Clock::now();
    }
    const bool is_appended = journal.wait_for_space(payload.size()) && journal.append(payload);
    KESTREL_ASSERT(is_appended, "append of index {} failed", journal.get_next_index());
    if (start >= sync_deadline) {
      journal.request_background_sync();
      journal.drop_prefix(journal.get_synced_index());
      sync_deadline = start + kSyncInterval;
    }
    latency = Clock::now() - start;
  }
}

void measure_appends(benchmark::State& state, const std::filesystem::path& directory) {
  const auto disk = open_posix_disk(directory, directory / "marker").value();
  const auto journal = Journal::open(*disk, {.cached_bytes = 32 << 20}).value();
  const ByteBuffer payload(state.range(0), std::byte{1});
  const Duration interval = Duration{1s} / state.range(1);
  std::vector<Duration> latencies(kRunTime / interval, 1ns);
  append_at_fixed_rate(*journal, payload, interval, std::span{latencies}.first(kWarmUp / interval));

  for ([[maybe_unused]] const auto iteration : state) {
    const std::int64_t initial_fault_count = get_page_fault_count();
    append_at_fixed_rate(*journal, payload, interval, latencies);
    state.counters["page_faults"] = get_page_fault_count() - initial_fault_count;
  }
  std::ranges::sort(latencies);
  for (const double percentile : {50.0, 99.0, 99.9, 99.99}) {
    const auto rank = static_cast<std::size_t>(latencies.size() * percentile / 100);
    state.counters[fmt::format("p{}_ns", percentile)] = latencies[rank].count();
  }
}

/// The CPU time beyond the wall time is that of the background threads. Set TMPDIR to the disk to
/// measure.
void benchmark_journal_append(benchmark::State& state) {
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("kestrel-journal-{}", ::getpid());
  measure_appends(state, directory);
  std::filesystem::remove_all(directory);
}

BENCHMARK(benchmark_journal_append)
    ->ArgNames({"bytes", "rate"})
    ->Args({100, 400'000})
    ->Args({2'000, 25'000})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace kestrel
