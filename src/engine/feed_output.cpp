#include "engine/feed_output.h"

#include <spdlog/spdlog.h>

namespace kestrel {
namespace {

constexpr std::size_t kBatchSize = 8 << 10;
/// For a replica whose sink publishes, is full, or answers the queries of prices.
constexpr Duration kShortBatchInterval = 200us;
constexpr Duration kLongBatchInterval = 5ms;
/// A backup that has lagged or heard only late messages for so long is not current.
constexpr Duration kMaxContactAge = 1s;
constexpr Duration kSyncTimeout = 3s;

}  // namespace

FeedOutput::FeedOutput(Engine& engine, const Replica& replica, FeedSink& sink,
                       const NodeContext& context, const FeedConfig& config,
                       std::size_t max_backlog_size)
    : engine_{engine},
      writer_{engine.get_feed()},
      replica_{replica},
      sink_{sink},
      max_backlog_size_{max_backlog_size},
      packet_interval_{config.batch_interval},
      do_all_publish_{config.publisher == FeedPublisher::kAll},
      publisher_{context, std::bind_front(&FeedSink::send_packet, &sink),
                 sink.get_max_packet_size()},
      overflow_count_{context.metrics.add_counter("feed_overflows_total",
                                                  "Backlogs of feed messages that were dropped")} {
  writer_.write_image(engine.list_displayed_orders());
  engine.set_checkpoint_condition([this] { return is_checkpoint_releasable(); });
}

void FeedOutput::write_records(ClockReading now) {
  batch_time_ = idle_time_ = now_ + kLongBatchInterval;
  full_batch_size_ = SIZE_MAX;
  // Until then a checkpoint may replace the first image.
  if (!replica_.is_open()) {
    return;
  }
  const bool has_contact = replica_.has_recent_leader_contact(now);
  const bool is_standby = !replica_.is_responder() && has_contact;
  if (has_contact || replica_.is_leader()) {
    current_end_time_ = now_ + kMaxContactAge;
  }
  publish_records(is_standby);
  const FeedRole role{.is_serving = replica_.is_serving() && now_ < current_end_time_,
                      .is_responder = replica_.is_responder(),
                      .should_sink_publish = do_all_publish_
                                                 ? replica_.is_serving() && !is_standby
                                                 : replica_.is_leading_without_standby()};
  const bool had_records = !writer_.get_records().empty();
  const bool is_stored = store_records(role);
  full_batch_size_ = is_stored ? kBatchSize : SIZE_MAX;
  if (!had_records) {
    batch_time_ = now_;
  } else if (is_standby) {
    batch_time_ = now_ + packet_interval_;
  } else if (!is_stored || role.is_responder || role.should_sink_publish) {
    batch_time_ = now_ + kShortBatchInterval;
  }
  idle_time_ = std::min(idle_time_, publisher_.get_deadline());
}

void FeedOutput::publish_records(bool is_standby) {
  const Bytes records = writer_.take_new_records();
  if (is_standby) {
    publisher_.add_records(records);
    publisher_.flush(now_);
  } else {
    publisher_.skip_records(writer_.get_next_position());
  }
}

bool FeedOutput::store_records(FeedRole role) {
  if (std::exchange(role_, role) != role || !writer_.get_records().empty()) {
    writer_.discard_records(sink_.write_records(writer_.get_records(), role));
  }
  const std::size_t backlog_size = writer_.get_records().size();
  if (backlog_size > max_backlog_size_ + writer_.get_image_size() &&
      !engine_.has_unfinished_command()) [[unlikely]] {
    spdlog::warn("dropping {} bytes of feed messages that the feed's thread has not taken",
                 backlog_size);
    overflow_count_.add();
    writer_.write_image(engine_.list_displayed_orders());
  }
  return backlog_size == 0;
}

bool FeedOutput::is_checkpoint_releasable() {
  if (!syncing_position_) {
    syncing_position_ = writer_.get_next_position();
    sync_deadline_ = now_ + kSyncTimeout;
    writer_.request_sync();
    batch_time_ = {};
  }
  if (sink_.get_synced_position() < *syncing_position_ && now_ < sync_deadline_) {
    return false;
  }
  syncing_position_.reset();
  return true;
}

}  // namespace kestrel
