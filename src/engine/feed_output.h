#pragma once

#include "config/feed_config.h"
#include "engine/engine.h"
#include "replication/replica.h"
#include "wire/mold_publisher.h"

namespace kestrel {

/// Moves an engine's feed records to a FeedSink, after the responses have been sent. It never waits
/// for the sink: one that falls too far behind loses its backlog, and gets an image instead.
///
/// No order waits for the standby, the backup that is not the responder, so it publishes from its
/// event loop. Without a standby, the leader's sink publishes.
class FeedOutput {
 public:
  static constexpr std::size_t kDefaultMaxBacklogSize = 128 << 20;

  /// Create it before the replica's first poll.
  FeedOutput(Engine& engine, const Replica& replica, FeedSink& sink, const NodeContext& context,
             const FeedConfig& config, std::size_t max_backlog_size);
  FeedOutput(const FeedOutput&) = delete;
  FeedOutput& operator=(const FeedOutput&) = delete;

  void flush(ClockReading now) {
    now_ = now.monotonic;
    const std::size_t size = writer_.get_records().size();
    if (size >= full_batch_size_ || now_ >= (size > 0 ? batch_time_ : idle_time_)) {
      write_records(now);
    }
  }
  [[nodiscard]] MonotonicTime get_deadline() const {
    return writer_.get_records().empty() ? publisher_.get_deadline() : batch_time_;
  }

 private:
  void write_records(ClockReading now);
  void publish_records(bool is_standby);
  /// Returns whether the sink has taken all.
  [[nodiscard]] bool store_records(FeedRole role);
  /// A restart repeats only the messages after its checkpoint, so the earlier ones are synced
  /// first.
  [[nodiscard]] bool is_checkpoint_releasable();

  Engine& engine_;
  FeedWriter& writer_;
  const Replica& replica_;
  FeedSink& sink_;
  std::size_t max_backlog_size_;
  Duration packet_interval_;
  bool do_all_publish_;
  MoldPublisher publisher_;
  FeedRole role_;  // As the sink knows it.
  MonotonicTime now_;
  MonotonicTime current_end_time_;  // Until then, its feed counts as current.
  // The records are written at this size or time, and without any at `idle_time_`.
  std::size_t full_batch_size_ = 1;
  MonotonicTime batch_time_;
  MonotonicTime idle_time_;
  std::optional<FeedPosition> syncing_position_;
  MonotonicTime sync_deadline_;
  Metric& overflow_count_;
};

}  // namespace kestrel
