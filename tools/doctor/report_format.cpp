#include "doctor/report_format.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace kestrel {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostSettings, descriptor_limit, rmem_max, wmem_max, somaxconn,
                                   shm_free_bytes, clocksource, cpu_governor, isolated_cpus,
                                   nohz_full_cpus)

namespace {

struct LatencyRow {
  const char* key;
  const char* label;
  LatencySummary HostReport::* member;
};

constexpr auto kLatencyRows = std::to_array<LatencyRow>({
    {"tcp", "TCP loopback, one way", &HostReport::tcp},
    {"udp", "UDP loopback, one way", &HostReport::udp},
    {"udp_wakeup", "UDP to a sleeping thread", &HostReport::udp_wakeup},
    {"ring", "Shared-memory ring, one way", &HostReport::ring},
    {"fdatasync", "4 KiB append and fdatasync", &HostReport::fdatasync},
});

std::string format_verdict(const char* transport, const Verdict& verdict) {
  return fmt::format(
      "  {}: {} (the path takes at least {:.1f} us; with stalls, {:.2f}% of orders are late)\n",
      transport, verdict.can_meet_target ? "possibly, confirm with kestrel bench" : "no",
      to_microseconds(verdict.path_latency), 100 * verdict.late_share);
}

nlohmann::json make_verdict_json(const Verdict& verdict) {
  return {{"can_meet_target", verdict.can_meet_target},
          {"path_latency_us", to_microseconds(verdict.path_latency)},
          {"late_share", verdict.late_share}};
}

}  // namespace

std::string format_host_text(const HostReport& report, const Assessment& assessment) {
  std::string text = fmt::format("{:<30}{:>10}{:>10}\n", "Latency (us)", "p50", "p99");
  for (const LatencyRow& row : kLatencyRows) {
    const auto [p50, p99] = report.*row.member;
    text += fmt::format("  {:<28}{:>10.1f}{:>10.1f}\n", row.label, to_microseconds(p50),
                        to_microseconds(p99));
  }
  text += fmt::format(
      "\nStalls over {} us, on {} CPUs\n  {:.2f}% of the median CPU's time; the longest took {} "
      "us\n",
      kTargetLatency / 1us, report.stall_profiles.size(), 100 * assessment.stalled_share,
      assessment.longest_stall / 1us);
  text += "\nSettings\n";
  const nlohmann::json settings = report.settings;
  for (const auto& [key, value] : settings.items()) {
    text += fmt::format("  {:<28}{:>20}\n", key, value.dump());
  }
  text += fmt::format("\nCan this host meet {} us at p99?\n", kTargetLatency / 1us);
  text += format_verdict("udp", assessment.udp) + format_verdict("shm", assessment.shm);
  text +=
      assessment.recommendations.empty() ? "\nNo change is recommended.\n" : "\nRecommendations\n";
  for (const std::string& recommendation : assessment.recommendations) {
    text += fmt::format("  - {}\n", recommendation);
  }
  return text;
}

std::string format_host_json(const HostReport& report, const Assessment& assessment) {
  nlohmann::json document{
      {"target_us", to_microseconds(kTargetLatency)},
      {"cpu_count", report.stall_profiles.size()},
      {"stalled_share", assessment.stalled_share},
      {"longest_stall_us", to_microseconds(assessment.longest_stall)},
      {"settings", report.settings},
      {"verdicts",
       {{"udp", make_verdict_json(assessment.udp)}, {"shm", make_verdict_json(assessment.shm)}}},
      {"recommendations", assessment.recommendations}};
  for (const LatencyRow& row : kLatencyRows) {
    const auto [p50, p99] = report.*row.member;
    document["latency_us"][row.key] = {{"p50", to_microseconds(p50)},
                                       {"p99", to_microseconds(p99)}};
  }
  return document.dump(2) + "\n";
}

}  // namespace kestrel
