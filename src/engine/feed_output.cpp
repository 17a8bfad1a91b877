#include "engine/feed_output.h"

#include <spdlog/spdlog.h>

namespace kestrel {
namespace {

// A replica that does not publish collects its records up to either limit.
constexpr std::size_t kBatchSize = 8 << 10;
constexpr Duration kBatchInterval = 5ms;
constexpr Duration kRetryInterval = 200us;
constexpr Duration kSyncTimeout = 3s;

}  // namespace

FeedOutput::FeedOutput(Engine& engine, const Replica& replica, FeedSink& sink, Metrics& metrics,
                       std::size_t max_backlog_size)
    : engine_{engine},
      writer_{engine.get_feed()},
      replica_{replica},
      sink_{sink},
      max_backlog_size_{max_backlog_size},
      overflow_count_{metrics.add_counter("feed_overflows_total",
                                          "Backlogs of feed messages that were dropped")} {
  writer_.write_image(engine.list_displayed_orders());
  engine.set_checkpoint_condition([this] { return is_checkpoint_releasable(); });
}

void FeedOutput::write_records() {
  deadline_ = now_ + kBatchInterval;
  // Until then a checkpoint may replace the first image.
  if (!replica_.is_open()) {
    min_batch_size_ = SIZE_MAX;
    return;
  }
  if (const ReplicaRole role = get_role(); role != role_ || !writer_.get_records().empty()) {
    role_ = role;
    writer_.discard_records(sink_.write_records(writer_.get_records(), role));
  }
  min_batch_size_ = sink_.is_publishing(role_) ? 1 : kBatchSize;
  if (const std::size_t backlog_size = writer_.get_records().size(); backlog_size > 0)
      [[unlikely]] {
    deadline_ = now_ + kRetryInterval;
    min_batch_size_ = SIZE_MAX;
    if (backlog_size > max_backlog_size_ + writer_.get_image_size() &&
        !engine_.has_unfinished_command()) {
      spdlog::warn("dropping {} bytes of feed messages that the feed's threads have not taken",
                   backlog_size);
      overflow_count_.add();
      writer_.write_image(engine_.list_displayed_orders());
    }
  }
}

bool FeedOutput::is_checkpoint_releasable() {
  if (!syncing_position_) {
    syncing_position_ = writer_.get_next_position();
    sync_deadline_ = now_ + kSyncTimeout;
    writer_.request_sync();
    deadline_ = {};
  }
  if (sink_.get_synced_position() < *syncing_position_ && now_ < sync_deadline_) {
    return false;
  }
  syncing_position_.reset();
  return true;
}

}  // namespace kestrel
