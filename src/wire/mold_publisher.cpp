#include "wire/mold_publisher.h"

#include <algorithm>

namespace kestrel {
namespace {

/// The interval doubles, so the loss of a burst's last packet shows soon, and idling costs little.
constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kMaxHeartbeatInterval = 1s;

}  // namespace

MoldPublisher::MoldPublisher(const NodeContext& context, PacketSender send_packet,
                             std::size_t max_packet_size)
    : generation_{context.genesis.generation},
      engine_id_{static_cast<EngineId>(context.node_id.index)},
      send_packet_{std::move(send_packet)},
      max_packet_size_{max_packet_size},
      packet_(sizeof(MoldHeader)) {}

void MoldPublisher::add_records(Bytes records) {
  if (!std::exchange(is_live_, true)) {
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

void MoldPublisher::skip_records(FeedPosition next) {
  send_messages();
  is_live_ = false;
  is_in_image_ = false;
  next_ = next;
}

void MoldPublisher::flush(MonotonicTime now) {
  send_messages();
  if (now >= end_time_ && can_send()) [[unlikely]] {
    repeat_end_of_session(now);
  }
  if (std::exchange(has_sent_messages_, false)) {
    heartbeat_interval_ = kMinHeartbeatInterval;
  } else if (can_send() && now >= heartbeat_time_) {
    send_header(0);
    heartbeat_interval_ = std::min(2 * heartbeat_interval_, kMaxHeartbeatInterval);
  } else {
    return;
  }
  heartbeat_time_ = now + heartbeat_interval_;
}

MonotonicTime MoldPublisher::get_deadline() const {
  return can_send() ? std::min(heartbeat_time_, end_time_) : MonotonicTime::max();
}

/// The first call follows the original packet, and only starts the timer.
void MoldPublisher::repeat_end_of_session(MonotonicTime now) {
  if (end_interval_ > Duration{}) {
    send_packet_(to_bytes(end_of_session_));
  }
  end_interval_ = std::max(2 * end_interval_, kMinHeartbeatInterval);
  end_time_ = end_interval_ <= kMaxHeartbeatInterval ? now + end_interval_ : MonotonicTime::max();
}

void MoldPublisher::on_marker(const FeedMarker& marker) {
  if (marker.kind == FeedMarker::Kind::kSync) {
    return;
  }
  send_messages();
  if (marker.kind == FeedMarker::Kind::kSessionStart && can_send()) {
    end_of_session_ = {get_session(), next_.message_number, MoldHeader::kEndOfSession};
    send_packet_(to_bytes(end_of_session_));
    end_interval_ = {};
    end_time_ = {};
  }
  is_in_image_ = marker.kind == FeedMarker::Kind::kImageStart;
  next_ = marker.position;
}

FeedSession MoldPublisher::get_session() {
  if (std::exchange(session_day_number_, next_.day_number) != next_.day_number) [[unlikely]] {
    session_ = make_feed_session(generation_, next_.day_number, engine_id_);
  }
  return session_;
}

void MoldPublisher::send_messages() {
  if (count_ == 0) {
    return;
  }
  new (packet_.data()) MoldHeader{get_session(), next_.message_number - count_, count_};
  send_packet_(packet_);
  packet_.resize(sizeof(MoldHeader));
  count_ = 0;
  has_sent_messages_ = true;
}

void MoldPublisher::send_header(std::uint16_t count) {
  send_packet_(to_bytes(MoldHeader{get_session(), next_.message_number, count}));
}

}  // namespace kestrel
