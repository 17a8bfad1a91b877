#include "feed/publisher.h"

#include <algorithm>

namespace kestrel::feed {
namespace {

/// The interval doubles, so the loss of a burst's last packet shows soon, and idling costs little.
constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kMaxHeartbeatInterval = 1s;

}  // namespace

Publisher::Publisher(const NodeContext& context, PacketSender send_packet,
                     std::size_t max_packet_size)
    : generation_{context.genesis.generation},
      engine_id_{static_cast<EngineId>(context.node_id.index)},
      send_packet_{std::move(send_packet)},
      max_packet_size_{max_packet_size},
      packet_(sizeof(MoldHeader)),
      packet_count_{context.metrics.add_counter("feed_packets_total", "Feed packets published")} {}

void Publisher::add_records(Bytes records, bool is_live) {
  if (is_live != is_live_) {
    send_messages();
    is_live_ = is_live;
    heartbeat_time_ = {};
    heartbeat_interval_ = kMinHeartbeatInterval;
  }
  while (!records.empty()) {
    const Bytes unread = records;
    const Bytes record = consume_block(records);
    KESTREL_ASSERT(!record.empty(), "{} bytes are no whole record", records.size());
    if (is_feed_marker(record)) [[unlikely]] {
      on_marker(load_value<FeedMarker>(record));
      continue;
    }
    if (can_send()) {
      const Bytes block = unread.first(kBlockLengthSize + record.size());
      if (packet_.size() + block.size() > max_packet_size_) {
        send_messages();
      }
      append_bytes(packet_, block);
      ++count_;
    }
    next_.message_number += is_in_image_ ? 0 : 1;
  }
}

void Publisher::flush(MonotonicTime now) {
  send_messages();
  if (std::exchange(has_sent_messages_, false)) {
    heartbeat_interval_ = kMinHeartbeatInterval;
  } else if (now >= get_deadline()) {
    send_header(0);
    heartbeat_interval_ = std::min(2 * heartbeat_interval_, kMaxHeartbeatInterval);
  } else {
    return;
  }
  heartbeat_time_ = now + heartbeat_interval_;
}

MonotonicTime Publisher::get_deadline() const {
  return can_send() ? heartbeat_time_ : MonotonicTime::max();
}

void Publisher::on_marker(const FeedMarker& marker) {
  if (marker.kind == FeedMarker::Kind::kSync) {
    return;
  }
  send_messages();
  if (marker.kind == FeedMarker::Kind::kSessionStart && can_send()) {
    send_header(MoldHeader::kEndOfSession);
  }
  is_in_image_ = marker.kind == FeedMarker::Kind::kImageStart;
  next_ = marker.position;
  session_ = make_feed_session(generation_, next_.day_number, engine_id_);
}

void Publisher::send_messages() {
  if (count_ == 0) {
    return;
  }
  new (packet_.data()) MoldHeader{session_, next_.message_number - count_, count_};
  send_packet_(packet_);
  packet_count_.add();
  packet_.resize(sizeof(MoldHeader));
  count_ = 0;
  has_sent_messages_ = true;
}

void Publisher::send_header(std::uint16_t count) {
  send_packet_(to_bytes(MoldHeader{session_, next_.message_number, count}));
  packet_count_.add();
}

}  // namespace kestrel::feed
