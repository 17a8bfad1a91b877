#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/time.h"

namespace kestrel {

struct LatencySummary {
  Duration p50{};
  Duration p99{};
};

/// The intervals in which a thread that was spinning on `cpu` did not run.
struct StallProfile {
  int cpu = 0;
  Duration elapsed{};
  std::vector<Duration> stalls;
};

struct HostSettings {
  std::uint64_t descriptor_limit = 0;  // The hard RLIMIT_NOFILE.
  std::uint64_t rmem_max = 0;
  std::uint64_t wmem_max = 0;
  std::uint64_t somaxconn = 0;
  std::uint64_t shm_free_bytes = 0;
  // Each text is empty if the kernel does not report it.
  std::string clocksource;
  std::string cpu_governor;
  std::string isolated_cpus;
  std::string nohz_full_cpus;
};

/// What `kestrel doctor` measures. Network latencies are one-way, between two CPUs.
struct HostReport {
  std::vector<StallProfile> stall_profiles;  // At least one.
  LatencySummary tcp;
  LatencySummary udp;
  LatencySummary udp_wakeup;  // The receiver sleeps instead of spinning.
  LatencySummary ring;
  LatencySummary fdatasync;  // Includes writing 4 KiB.
  HostSettings settings;
};

}  // namespace kestrel
