#pragma once

#include "engine/engine.h"
#include "replication/replica.h"

namespace kestrel {

/// Moves an engine's feed records to a FeedSink, after the responses have been sent. It never waits
/// for the sink: one that falls too far behind loses its backlog, and gets an image instead.
class FeedOutput {
 public:
  static constexpr std::size_t kDefaultMaxBacklogSize = 128 << 20;

  /// Create it before the replica's first poll.
  FeedOutput(Engine& engine, const Replica& replica, FeedSink& sink, Metrics& metrics,
             std::size_t max_backlog_size);
  FeedOutput(const FeedOutput&) = delete;
  FeedOutput& operator=(const FeedOutput&) = delete;

  void flush(MonotonicTime now) {
    now_ = now;
    const std::size_t size = writer_.get_records().size();
    if (size >= min_batch_size_ || now >= deadline_ || (size > 0 && get_role() != role_)) {
      write_records();
    }
  }
  [[nodiscard]] MonotonicTime get_deadline() const {
    return writer_.get_records().empty() ? MonotonicTime::max() : deadline_;
  }

 private:
  [[nodiscard]] ReplicaRole get_role() const {
    if (replica_.is_responder()) {
      return ReplicaRole::kResponder;
    }
    return replica_.is_serving() ? ReplicaRole::kOther : ReplicaRole::kUnavailable;
  }
  void write_records();
  /// A restart repeats only the messages after its checkpoint, so the earlier ones are synced
  /// first.
  [[nodiscard]] bool is_checkpoint_releasable();

  Engine& engine_;
  FeedWriter& writer_;
  const Replica& replica_;
  FeedSink& sink_;
  std::size_t max_backlog_size_;
  ReplicaRole role_ = ReplicaRole::kUnavailable;  // As the sink knows it.
  std::size_t min_batch_size_ = 1;
  MonotonicTime now_;
  MonotonicTime deadline_;
  std::optional<FeedPosition> syncing_position_;
  MonotonicTime sync_deadline_;
  Metric& overflow_count_;
};

}  // namespace kestrel
