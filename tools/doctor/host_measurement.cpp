#include "doctor/host_measurement.h"

#include <fstream>
#include <future>
#include <set>

#include "core/cpu_affinity.h"
#include "doctor/latency_probes.h"
#include "io/socket.h"

namespace kestrel {
namespace {

constexpr Duration kMinStall = 2us;

Result<StallProfile> measure_stalls(int cpu, Duration duration) {
  KESTREL_RETURN_IF_ERROR(set_thread_affinity({cpu}));
  // Touches the memory in advance: a page fault in the loop would itself be a stall.
  StallProfile profile{.cpu = cpu, .stalls = std::vector<Duration>(1 << 16)};
  profile.stalls.clear();
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  while (profile.elapsed <= duration) {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (const Duration gap = elapsed - std::exchange(profile.elapsed, elapsed); gap > kMinStall) {
      profile.stalls.push_back(gap);
    }
  }
  return profile;
}

/// All CPUs spin at once, as they do in a cluster.
Result<> measure_all_stalls(const std::set<int>& cpus, Duration duration, HostReport& report) {
  std::vector<std::future<Result<StallProfile>>> futures;
  futures.reserve(cpus.size());
  for (const int cpu : cpus) {
    futures.push_back(std::async(std::launch::async, measure_stalls, cpu, duration));
  }
  for (auto& future : futures) {
    auto profile = future.get();
    KESTREL_RETURN_IF_ERROR(profile);
    report.stall_profiles.push_back(std::move(*profile));
  }
  return {};
}

template <typename Value>
Value read_setting(const char* path) {
  Value value{};
  std::ifstream{path} >> value;
  return value;
}

HostSettings read_host_settings() {
  std::error_code error;
  const auto shm_space = std::filesystem::space("/dev/shm", error);
  const auto read_number = read_setting<std::uint64_t>;
  const auto read_text = read_setting<std::string>;
  return {
      .descriptor_limit = raise_descriptor_limit(),
      .rmem_max = read_number("/proc/sys/net/core/rmem_max"),
      .wmem_max = read_number("/proc/sys/net/core/wmem_max"),
      .somaxconn = read_number("/proc/sys/net/core/somaxconn"),
      .shm_free_bytes = error ? 0 : shm_space.available,
      .clocksource = read_text("/sys/devices/system/clocksource/clocksource0/current_clocksource"),
      .cpu_governor = read_text("/sys/devices/system/cpu/cpu0/cpufreq/scaling_governor"),
      .isolated_cpus = read_text("/sys/devices/system/cpu/isolated"),
      .nohz_full_cpus = read_text("/sys/devices/system/cpu/nohz_full")};
}

}  // namespace

Result<HostReport> measure_host(const DoctorOptions& options) {
  const std::vector<int> cpu_list = options.cpus.empty() ? get_thread_affinity() : options.cpus;
  const std::set<int> cpus{cpu_list.begin(), cpu_list.end()};
  const ProbeOptions probe_options{.sender_cpu = *std::next(cpus.begin(), (cpus.size() - 1) / 2),
                                   .receiver_cpu = *cpus.rbegin(),
                                   .duration = options.duration / 10};
  const auto fdatasync = measure_fdatasync_latency(options.directory, probe_options.duration);
  KESTREL_RETURN_IF_ERROR(fdatasync);
  HostReport report{.fdatasync = *fdatasync, .settings = read_host_settings()};
  KESTREL_RETURN_IF_ERROR(measure_all_stalls(cpus, options.duration / 2, report));
  for (const auto& [summary, measure_latency] : {std::pair{&report.tcp, &measure_tcp_latency},
                                                 {&report.udp, &measure_udp_latency},
                                                 {&report.udp_wakeup, &measure_wakeup_latency},
                                                 {&report.ring, &measure_ring_latency}}) {
    const auto result = measure_latency(probe_options);
    KESTREL_RETURN_IF_ERROR(result);
    *summary = *result;
  }
  return report;
}

}  // namespace kestrel
