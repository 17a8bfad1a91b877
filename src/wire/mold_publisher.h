#pragma once

#include <functional>

#include "core/node_context.h"
#include "wire/feed_packets.h"

namespace kestrel {

/// Packs a replica's records into MoldUDP64 packets while it is live, and adds heartbeats.
class MoldPublisher {
 public:
  using PacketSender = std::function<void(Bytes packet)>;

  MoldPublisher(const NodeContext& context, PacketSender send_packet,
                std::size_t max_packet_size = kMaxFeedPacketSize);

  /// Makes it live. `records` holds whole blocks. Sends each packet that becomes full.
  void add_records(Bytes records);
  /// It sends nothing more until add_records, whose messages start at `next`. A day number of 0
  /// makes it wait for a marker.
  void skip_records(FeedPosition next);
  /// Sends the last packet, or a heartbeat if one is due. Repeats an End of Session for over 1 s.
  void flush(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_deadline() const;

 private:
  void on_marker(const FeedMarker& marker);
  void send_messages();
  void repeat_end_of_session(MonotonicTime now);
  void send_header(std::uint16_t count);
  [[nodiscard]] FeedSession get_session();
  [[nodiscard]] bool can_send() const { return is_live_ && !is_in_image_ && next_.day_number != 0; }

  std::uint8_t generation_;
  EngineId engine_id_;
  PacketSender send_packet_;
  std::size_t max_packet_size_;
  FeedPosition next_;
  FeedSession session_{};
  std::uint64_t session_day_number_ = 0;  // Of `session_`.
  bool is_live_ = false;
  bool is_in_image_ = true;
  ByteBuffer packet_;  // Room for the header, and then `count_` blocks.
  std::uint16_t count_ = 0;
  bool has_sent_messages_ = false;  // Since the last flush.
  Duration heartbeat_interval_{};
  MonotonicTime heartbeat_time_;
  MoldHeader end_of_session_;  // Of the previous session.
  Duration end_interval_{};    // Doubles with each repetition of it.
  MonotonicTime end_time_ = MonotonicTime::max();
};

}  // namespace kestrel
