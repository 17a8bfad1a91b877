#pragma once

#include <string>
#include <vector>

#include "doctor/host_report.h"

namespace kestrel {

inline constexpr Duration kTargetLatency = 20us;

/// The best case for one transport: an order crosses one TCP connection and two hops (gateway to
/// leader to backup) with no processing or queueing, and is late only if one of those three CPUs
/// stalls. A host that fails this misses the target; one that passes still needs a benchmark.
struct Verdict {
  Duration path_latency{};
  double late_share = 0;  // Of orders over kTargetLatency.
  bool can_meet_target = false;
};

struct Assessment {
  double stalled_share = 0;  // Of the median CPU's time, in stalls over kTargetLatency.
  Duration longest_stall{};
  Verdict udp;
  Verdict shm;
  std::vector<std::string> recommendations;
};

[[nodiscard]] Assessment assess_host(const HostReport& report);

}  // namespace kestrel
