#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "checker/log_router.h"
#include "config/deployment.h"

namespace kestrel::history {

struct LogEnd {
  std::uint64_t position = 0;  // An engine's commit index, or the stream's last sequence.
  bool is_stored = false;      // One replica's files have every record through it.
};

/// Returns the highest position among the group's replicas, or std::nullopt if none answers.
[[nodiscard]] std::optional<LogEnd> fetch_log_end(const Deployment& deployment, NodeId group);

/// Records how far each log is committed while the logs are not read, and announces a batch for
/// each sample. So a deferred check knows what was committed before each request was sent, as a
/// check during the load does from the times at which it reads the records.
class CommitSampler {
 public:
  /// By group: an engine's commit index, or the stream's last sequence.
  using Sample = std::map<NodeId, std::uint64_t>;

  /// Starts a thread. Both arguments outlive the sampler.
  CommitSampler(const Deployment& deployment, LogRouter& router);

  /// Returns the oldest sample that has not been taken.
  [[nodiscard]] std::optional<Sample> take_sample();
  void stop_sampling() { thread_ = {}; }

 private:
  void run_thread(const std::stop_token& stop_token);

  const Deployment& deployment_;
  LogRouter& router_;
  std::mutex mutex_;  // Guards `samples_`.
  std::deque<Sample> samples_;
  std::jthread thread_;
};

}  // namespace kestrel::history
