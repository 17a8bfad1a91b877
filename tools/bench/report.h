#pragma once

#include <nlohmann/json.hpp>

#include "bench/cluster_monitor.h"
#include "bench/fault_schedule.h"
#include "bench/feed_subscriber.h"

namespace kestrel::bench {

/// Everything that a run measured.
struct RunRecord {
  BenchOptions options;
  Deployment deployment;
  LoadPlan plan;
  Duration login_duration{};
  LoadResult load;
  std::optional<FeedResult> feed;  // Its violations are also in `load`.
  std::vector<NodeRecord> nodes;   // Parallel to Deployment::nodes.
  std::vector<FaultOutcome> faults;
  std::optional<Error> cluster_error;  // A node had exited or was unhealthy after the load.
};

/// README.md lists the members. The run has failed unless "failures" is empty.
using Report = nlohmann::ordered_json;

[[nodiscard]] Report build_report(const RunRecord& run);

/// Returns the main figures of `report` as lines of text.
[[nodiscard]] std::string format_report(const Report& report);

}  // namespace kestrel::bench
