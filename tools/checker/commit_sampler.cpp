#include "checker/commit_sampler.h"

#include <pthread.h>

#include "cluster/node_status.h"

namespace kestrel::history {
namespace {

/// A reader of the files sees a commit up to about 30 ms late.
constexpr Duration kSampleInterval = 20ms;
constexpr Duration kStatusTimeout = 100ms;

/// Asks the last replica first, because no order waits for it. Returns 0 if none answers.
std::uint64_t fetch_commit_position(const Deployment& deployment, NodeId group) {
  const char* const metric_name =
      group.role == Role::kEngine ? "replication_commit_index" : "stream_last_sequence";
  for (std::uint8_t index = kReplicaCount; index-- > 0;) {
    if (const auto status = fetch_node_status(
            deployment, *deployment.find_node(get_replica(group, index)), kStatusTimeout);
        status && status->is_healthy) {
      return status->metrics.at(metric_name);
    }
  }
  return 0;
}

}  // namespace

CommitSampler::CommitSampler(const Deployment& deployment, LogRouter& router)
    : deployment_{deployment},
      router_{router},
      thread_{std::bind_front(&CommitSampler::run_thread, this)} {}

std::optional<CommitSampler::Sample> CommitSampler::take_sample() {
  const std::scoped_lock lock{mutex_};
  if (samples_.empty()) {
    return std::nullopt;
  }
  Sample sample = std::move(samples_.front());
  samples_.pop_front();
  return sample;
}

void CommitSampler::run_thread(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "commit-sampler");
  while (!stop_token.stop_requested()) {
    const MonotonicTime next_time = std::chrono::steady_clock::now() + kSampleInterval;
    Sample sample;
    for (const NodeConfig& node : deployment_.nodes) {
      if ((node.id.role == Role::kEngine || node.id.role == Role::kSequencer) &&
          node.id.replica_index == 0) {
        sample[node.id] = fetch_commit_position(deployment_, node.id);
      }
    }
    router_.announce_batch();
    {
      const std::scoped_lock lock{mutex_};
      samples_.push_back(std::move(sample));
    }
    std::this_thread::sleep_until(next_time);
  }
}

}  // namespace kestrel::history
