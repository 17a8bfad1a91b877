#include "checker/commit_sampler.h"

#include <pthread.h>

#include <tuple>

#include "cluster/node_status.h"

namespace kestrel::history {
namespace {

/// A reader of the files sees a commit up to about 30 ms late.
constexpr Duration kSampleInterval = 20ms;
constexpr Duration kStatusTimeout = 100ms;
constexpr Duration kLogEndTimeout = 1s;

std::uint64_t get_commit_position(const NodeStatus& status, Role role) {
  return status.metrics.at(role == Role::kEngine ? "replication_commit_index"
                                                 : "stream_last_sequence");
}

/// Asks the last replica first, because no order waits for it. Returns 0 if none answers.
std::uint64_t fetch_commit_position(const Deployment& deployment, NodeId group) {
  for (std::uint8_t index = kReplicaCount; index-- > 0;) {
    if (const auto status = fetch_node_status(
            deployment, *deployment.find_node(get_replica(group, index)), kStatusTimeout);
        status && status->is_healthy) {
      return get_commit_position(*status, group.role);
    }
  }
  return 0;
}

}  // namespace

std::optional<LogEnd> fetch_log_end(const Deployment& deployment, NodeId group) {
  const char* const backlog_name =
      group.role == Role::kEngine ? "replication_unsynced_bytes" : "trade_journal_lag_events";
  std::optional<LogEnd> end;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    const auto status = fetch_node_status(
        deployment, *deployment.find_node(get_replica(group, index)), kLogEndTimeout);
    if (status && status->metrics.contains(backlog_name)) {
      const LogEnd own{get_commit_position(*status, group.role),
                       status->metrics.at(backlog_name) == 0};
      if (!end || std::tie(own.position, own.is_stored) > std::tie(end->position, end->is_stored)) {
        end = own;
      }
    }
  }
  return end;
}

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
