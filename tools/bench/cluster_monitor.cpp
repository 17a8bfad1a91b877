#include "bench/cluster_monitor.h"

#include <algorithm>
#include <fstream>

#include "bench/run_time.h"
#include "wire/stream_event.h"

namespace kestrel::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSampleInterval = 1s;
constexpr Duration kStatusTimeout = 250ms;

std::uint64_t compute_median(std::span<const std::uint64_t> values) {
  std::vector<std::uint64_t> sorted_values{values.begin(), values.end()};
  std::ranges::sort(sorted_values);
  return values.empty() ? 0 : sorted_values[values.size() / 2];
}

void sample_memory(pid_t pid, NodeRecord& record) {
  std::ifstream file{fmt::format("/proc/{}/status", pid)};
  for (std::string key; file >> key;) {
    std::uint64_t kibibytes = 0;
    if (key == "VmHWM:" && file >> kibibytes) {
      record.peak_resident_bytes = std::max(record.peak_resident_bytes, kibibytes << 10);
    } else if (key == "RssAnon:" && file >> kibibytes) {
      record.memory_bytes.values.push_back(kibibytes << 10);
    }
  }
}

/// Tolerates files that are deleted during the scan.
std::uint64_t measure_directory(const fs::path& directory) {
  std::uint64_t total_size = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry{directory, error}; entry != fs::end(entry);
       entry.increment(error)) {
    const std::uintmax_t size = entry->file_size(error);
    total_size += error ? 0 : size;
  }
  return total_size;
}

void sample_histograms(const NodeStatus& status, NodeRecord& record) {
  if (record.last_status.pid != status.pid) {
    return;
  }
  for (const auto& [name, counts] : status.histograms) {
    std::vector<std::uint64_t>& totals = record.histograms[name];
    totals.resize(counts.size());
    std::vector<std::uint64_t>& last_counts = record.last_status.histograms[name];
    last_counts.resize(counts.size());  // A node may register a histogram late.
    for (std::size_t index = 0; index < counts.size(); ++index) {
      totals[index] += counts[index] - last_counts[index];
    }
  }
}

void sample_metrics(NodeStatus status, NodeRecord& record) {
  const auto compute_increase = [&](const std::string& name) -> std::uint64_t {
    const bool is_same_process = record.last_status.pid == status.pid;
    return is_same_process ? get_metric(status, name) - get_metric(record.last_status, name) : 0;
  };
  record.view_change_count += compute_increase("replication_elections_won_total");
  record.checkpoint_count += compute_increase("replication_checkpoints_total");
  record.stream_lag_events.values.push_back(get_metric(status, "stream_lag_events"));
  record.journal_lag_bytes.values.push_back(get_metric(status, "replication_unsynced_bytes") +
                                            get_metric(status, "trade_journal_lag_events") *
                                                sizeof(StreamEvent));
  for (const auto& [name, value] : status.metrics) {
    if (name.ends_with("_total")) {
      record.increases[name] += compute_increase(name);
    }
  }
  sample_histograms(status, record);
  record.last_status = std::move(status);
}

}  // namespace

std::uint64_t get_metric(const NodeStatus& status, const std::string& name) {
  const auto entry = status.metrics.find(name);
  return entry != status.metrics.end() ? entry->second : 0;
}

bool SampleSeries::has_growth(std::uint64_t tolerance) const {
  const std::uint64_t start_value = compute_start_median();
  return compute_end_median() > start_value + std::max(start_value / 10, tolerance);
}

std::uint64_t SampleSeries::compute_start_median() const {
  return compute_median(std::span{values}.first((values.size() + 2) / 3));
}

std::uint64_t SampleSeries::compute_end_median() const {
  return compute_median(std::span{values}.last((values.size() + 2) / 3));
}

ClusterMonitor::ClusterMonitor(const LocalCluster& cluster, Duration start_delay)
    : cluster_{cluster}, records_(cluster.get_deployment().nodes.size()) {
  thread_ = std::jthread{[this, start_delay](const std::stop_token& stop_token) {
    const auto is_stopping = [&] { return stop_token.stop_requested() || is_interrupted(); };
    for (Duration delay = start_delay; !wait_until(is_stopping, delay); delay = kSampleInterval) {
      sample_nodes();
    }
  }};
}

std::vector<NodeRecord> ClusterMonitor::finish_sampling() {
  thread_ = {};
  sample_nodes();
  return std::move(records_);
}

void ClusterMonitor::sample_nodes() {
  const Deployment& deployment = cluster_.get_deployment();
  for (std::size_t index = 0; index < records_.size(); ++index) {
    const NodeConfig& node = deployment.nodes[index];
    NodeRecord& record = records_[index];
    if (auto status = fetch_node_status(deployment, node, kStatusTimeout)) {
      sample_metrics(std::move(*status), record);
    }
    if (const auto pid = cluster_.find_pid(node.id)) {
      sample_memory(*pid, record);
      record.disk_bytes.values.push_back(measure_directory(node.data_directory));
    }
  }
}

}  // namespace kestrel::bench
