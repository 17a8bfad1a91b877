#include "bench/report_checks.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::bench {
namespace {

constexpr Duration kSustainedDuration = 60s;
constexpr double kSustainedAcceptedShare = 0.95;

/// Appends a message to the array `messages` unless `is_met`.
template <typename... Arguments>
void check_condition(Report& messages, bool is_met, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
  if (!is_met) {
    messages.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

}  // namespace

void add_sustained(Report& report, Duration round_trip_limit) {
  Report reasons = Report::array();
  check_condition(reasons, report["duration_seconds"] >= to_seconds(kSustainedDuration),
                  "shorter than {} s", kSustainedDuration / 1s);
  for (const char* name : {"unanswered_count", "unavailable_count"}) {
    check_condition(reasons, report[name] == 0, "{} is not 0", name);
  }
  check_condition(reasons, report["accepted_share"] >= kSustainedAcceptedShare,
                  "accepted_share is below {}", kSustainedAcceptedShare);
  check_condition(reasons, report["round_trip_us"]["p99"] < to_microseconds(round_trip_limit),
                  "round-trip p99 is not under {} ms", round_trip_limit / 1ms);
  for (const char* name : {"stream_lag_events", "journal_lag_bytes", "memory_bytes"}) {
    const auto is_growing = [&](const Report& node) { return node.at(name).at("growing") == true; };
    const Report& nodes = report["nodes"];
    const auto node_count = std::count_if(nodes.begin(), nodes.end(), is_growing);
    check_condition(reasons, node_count == 0, "{} grows on {} nodes", name, node_count);
  }
  report["not_sustained_because"] = reasons;
  report["sustained"] = reasons.empty();
}

void add_failures(Report& report, const RunRecord& run) {
  Report failures = Report::array();
  report["unrecovered_account_count"] = run.load.unrecovered_account_count;
  for (const char* name : {"violation_count", "wrong_refusal_count", "unanswered_count",
                           "unrecovered_account_count"}) {
    check_condition(failures, report[name] == 0, "{} is {}", name, report[name].dump());
  }
  check_condition(failures, run.load.statistics.reused_order_id_count == 0,
                  "{} requests were not sent because the cluster had seen their order ids",
                  run.load.statistics.reused_order_id_count);
  const auto& source_errors = run.load.check.source_errors;
  check_condition(failures, source_errors.empty(), "the history is incomplete: {}",
                  fmt::join(source_errors, "; "));
  for (const FaultOutcome& fault : run.faults) {
    check_condition(failures, fault.violations.empty(), "during {}, {}", fault.name,
                    fmt::join(fault.violations, "; "));
    check_condition(failures, fault.has_fired(), "{} did not fire: {}", fault.name,
                    fmt::join(fault.errors, "; "));
    check_condition(failures, fault.is_recovered, "the cluster did not recover from {}",
                    fault.name);
  }
  if (run.cluster_error) {
    failures.push_back(run.cluster_error->message);
  }
  report["failures"] = std::move(failures);
}

}  // namespace kestrel::bench
