#include "doctor/assessment.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace kestrel {
namespace {

constexpr int kHopCount = 2;
constexpr std::size_t kPathCpuCount = kHopCount + 1;
constexpr double kMaxLateShare = 0.01;
constexpr Duration kMaxFdatasyncLatency = 10ms;

struct Limit {
  std::uint64_t HostSettings::* member;
  std::uint64_t minimum;
  const char* name;
  const char* consequence;
};

constexpr auto kLimits = std::to_array<Limit>({
    {&HostSettings::rmem_max, 16 << 20, "sysctl net.core.rmem_max",
     "a stalled node drops datagrams"},
    {&HostSettings::wmem_max, 4 << 20, "sysctl net.core.wmem_max",
     "bursts between hosts are dropped"},
    {&HostSettings::somaxconn, 4096, "sysctl net.core.somaxconn",
     "mass reconnects wait for SYN retries"},
    {&HostSettings::descriptor_limit, 65'536, "ulimit -Hn", "it limits each gateway's connections"},
    {&HostSettings::shm_free_bytes, 1 << 30, "free bytes in /dev/shm",
     "24 gateways and 8 engines cannot use shm"},
});

/// Sums `get_cost` over each CPU's stalls, and returns the median CPU's sum as a share of its time.
double compute_median_share(const HostReport& report, const auto& get_cost) {
  std::vector<double> shares;
  for (const StallProfile& profile : report.stall_profiles) {
    std::chrono::duration<double> total{};
    for (const Duration stall : profile.stalls) {
      total += get_cost(stall);
    }
    shares.push_back(total / profile.elapsed);
  }
  std::ranges::sort(shares);
  return shares[shares.size() / 2];
}

Verdict compute_verdict(const HostReport& report, const LatencySummary& hop) {
  Verdict verdict{.path_latency = report.tcp.p50 + kHopCount * hop.p50, .late_share = 1};
  if (const Duration slack = kTargetLatency - verdict.path_latency; slack > 0ns) {
    // An order that arrives within `slack` of a stall's end is still on time.
    const double share = compute_median_share(
        report, [slack](Duration stall) { return std::max(stall - slack, 0ns); });
    verdict.late_share = 1 - std::pow(1 - share, kPathCpuCount);
  }
  verdict.can_meet_target =
      verdict.late_share < kMaxLateShare && report.stall_profiles.size() >= kPathCpuCount;
  return verdict;
}

void recommend_settings(const HostSettings& settings, std::vector<std::string>& output) {
  for (const auto& [member, minimum, name, consequence] : kLimits) {
    if (settings.*member < minimum) {
      output.push_back(fmt::format("Raise {} from {} to {}; otherwise {}.", name, settings.*member,
                                   minimum, consequence));
    }
  }
  if (!settings.cpu_governor.empty() && settings.cpu_governor != "performance") {
    output.push_back(
        fmt::format("Change the CPU governor from {} to performance.", settings.cpu_governor));
  }
  if (!settings.clocksource.empty() && settings.clocksource != "tsc") {
    output.push_back(fmt::format("Change the clocksource from {} to tsc if the TSC is stable.",
                                 settings.clocksource));
  }
}

void recommend_from_measurements(const HostReport& report, Assessment& assessment) {
  std::vector<std::string>& output = assessment.recommendations;
  if (report.stall_profiles.size() < kPathCpuCount) {
    output.push_back(
        fmt::format("Provide a CPU for each gateway and engine replica; only {} were measured.",
                    report.stall_profiles.size()));
  }
  if (assessment.stalled_share * kPathCpuCount >= kMaxLateShare / 2) {
    output.emplace_back(
        "Reduce CPU stalls: stop other programs, list the nodes' CPUs in the isolcpus, nohz_full "
        "and rcu_nocbs boot parameters, exclude them from irqaffinity, and prefer bare metal.");
  }
  if (assessment.udp.path_latency > kTargetLatency / 2) {
    output.emplace_back(
        "Set transport = \"shm\" for nodes that share a host: sockets use over half the target.");
  }
  if (report.udp_wakeup.p99 > kTargetLatency / kPathCpuCount) {
    output.emplace_back(
        "Give each gateway and engine replica its own CPU and the spin idle mode: wake-ups alone "
        "exceed the target.");
  }
  if (report.fdatasync.p99 > kMaxFdatasyncLatency) {
    output.emplace_back(
        "Use a faster disk: leader changes, and commits in fsync mode, wait for fdatasync.");
  }
}

}  // namespace

Assessment assess_host(const HostReport& report) {
  const auto get_long_stall = [](Duration stall) { return stall > kTargetLatency ? stall : 0ns; };
  Assessment assessment{.stalled_share = compute_median_share(report, get_long_stall),
                        .udp = compute_verdict(report, report.udp),
                        .shm = compute_verdict(report, report.ring)};
  for (const StallProfile& profile : report.stall_profiles) {
    for (const Duration stall : profile.stalls) {
      assessment.longest_stall = std::max(assessment.longest_stall, stall);
    }
  }
  recommend_from_measurements(report, assessment);
  recommend_settings(report.settings, assessment.recommendations);
  return assessment;
}

}  // namespace kestrel
