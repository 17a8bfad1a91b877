#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "core/metrics.h"
#include "io/standby_client.h"

namespace kestrel::admin {

/// Where an action ends in the stream, and its outcome in an audit file.
struct ActionPosition {
  Sequence sequence{};
  std::string audit_file_name;
  std::uint64_t audit_file_size = 0;
};

/// Polls the standby's progress: once a second, and continuously while an action waits for it.
/// Thread-safe. No caller waits for the network.
class StandbyMonitor {
 public:
  /// Starts a thread. `deployment` has a standby, and the arguments must outlive the monitor.
  StandbyMonitor(const Deployment& deployment, const Genesis& genesis, Metric& failure_gauge);

  // Each returns std::nullopt until its condition holds, or `standby.timeout` has passed since
  // `start_time`. Only an answer to a poll after `start_time` counts.
  [[nodiscard]] std::optional<Result<>> check_is_current(MonotonicTime start_time);
  [[nodiscard]] std::optional<Result<>> check_has_synced(const ActionPosition& position,
                                                         MonotonicTime start_time);

 private:
  std::optional<Result<>> check_progress(
      MonotonicTime start_time, const std::function<Result<>(const StandbyProgress&)>& check);
  void poll_standby(const std::stop_token& stop_token);

  const Genesis& genesis_;
  const FileSummary files_;
  const Duration timeout_;
  StandbyClient client_;
  Metric& failure_gauge_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any condition_;
  bool is_poll_requested_ = false;
  MonotonicTime poll_time_;  // When the poll for `progress_` started.
  Result<StandbyProgress> progress_;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace kestrel::admin
