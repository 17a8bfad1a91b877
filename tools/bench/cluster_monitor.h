#pragma once

#include <span>
#include <thread>

#include "cluster/local_cluster.h"

namespace kestrel::bench {

/// Returns 0 if the node has no such metric.
[[nodiscard]] std::uint64_t get_metric(const NodeStatus& status, const std::string& name);

/// Samples of one quantity, about one a second.
struct SampleSeries {
  std::vector<std::uint64_t> values;

  /// Compares the medians of the first and the last third, which ignores spikes and the periodic
  /// effect of checkpoints. Growth is a rise by more than 10% and by more than `tolerance`.
  [[nodiscard]] bool has_growth(std::uint64_t tolerance) const;
  [[nodiscard]] std::uint64_t compute_start_median() const;
  [[nodiscard]] std::uint64_t compute_end_median() const;
};

struct NodeRecord {
  NodeStatus last_status;
  std::uint64_t view_change_count = 0;
  std::uint64_t checkpoint_count = 0;
  std::map<std::string, std::vector<std::uint64_t>> histograms;  // Since the first sample.
  std::map<std::string, std::uint64_t> increases;  // Of each counter, since the first sample.
  SampleSeries stream_lag_events;
  SampleSeries journal_lag_bytes;
  // The following are measured on this host only.
  std::uint64_t peak_resident_bytes = 0;  // Includes mapped journal pages.
  SampleSeries memory_bytes;              // Excludes them.
  SampleSeries disk_bytes;
};

/// Samples every node once a second, on a thread of its own.
class ClusterMonitor {
 public:
  ClusterMonitor(const LocalCluster& cluster, Duration start_delay);

  /// Returns the records in the order of Deployment::nodes.
  [[nodiscard]] std::vector<NodeRecord> finish_sampling();

 private:
  void sample_nodes();

  const LocalCluster& cluster_;
  std::vector<NodeRecord> records_;
  std::jthread thread_;
};

}  // namespace kestrel::bench
