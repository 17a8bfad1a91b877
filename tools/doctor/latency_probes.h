#pragma once

#include <filesystem>

#include "core/result.h"
#include "doctor/host_report.h"

namespace kestrel {

struct ProbeOptions {
  int sender_cpu = 0;
  int receiver_cpu = 0;
  Duration duration{};
};

/// Each probe sends only to its own loopback socket or memory.
[[nodiscard]] Result<LatencySummary> measure_tcp_latency(const ProbeOptions& options);
[[nodiscard]] Result<LatencySummary> measure_udp_latency(const ProbeOptions& options);
[[nodiscard]] Result<LatencySummary> measure_wakeup_latency(const ProbeOptions& options);
[[nodiscard]] Result<LatencySummary> measure_ring_latency(const ProbeOptions& options);

/// Uses an unlinked temporary file in `directory`.
[[nodiscard]] Result<LatencySummary> measure_fdatasync_latency(
    const std::filesystem::path& directory, Duration duration);

}  // namespace kestrel
