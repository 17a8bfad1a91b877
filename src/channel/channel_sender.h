#pragma once

#include <cstdint>

#include "channel/channel_state.h"
#include "channel/path_selector.h"
#include "core/congestion_window.h"

namespace kestrel {

/// Transmits the messages of one end of a channel: flow control and selective repair. A client has
/// one, and a group's responder has one for each peer. It affects only progress, never what is
/// delivered.
class ChannelSender {
 public:
  /// Starts at the first unconfirmed message of `state`, and again when its session changes.
  ChannelSender(const NodeContext& context, SegmentRouter& router, NodeId peer,
                const ChannelState& state);

  static Metric& add_resent_counter(Metrics& metrics);

  /// Sends what the window allows of the first `sendable_count` messages. Returns false if some of
  /// that remains for the next call.
  [[nodiscard]] bool send_messages(std::uint64_t sendable_count, MonotonicTime now);

  /// Sends the probe or the confirmation that is due. Call it after send_messages.
  void run_timers(std::uint64_t opening_nonce, HistoryPosition own_position, MonotonicTime now) {
    if (now >= get_deadline()) {
      send_probe(opening_nonce, own_position, now);
    }
  }
  [[nodiscard]] MonotonicTime get_deadline() const {
    return std::min(paths_.get_probe_deadline(), confirmation_deadline_);
  }

  /// Resends the requested gaps. Returns false if `segment` is from a replaced leader.
  bool on_ack(const Segment& segment, MonotonicTime now);

  [[nodiscard]] bool is_peer_answering() const { return paths_.is_peer_answering(); }

 private:
  void restart_session();
  void send_probe(std::uint64_t opening_nonce, HistoryPosition own_position, MonotonicTime now);
  void repair_gaps(Bytes gaps);
  [[nodiscard]] std::uint64_t get_window_end() const;
  /// Sends one segment of the messages in (`previous_count`, `last_count`]. Returns its last count.
  std::uint64_t send_segment(std::uint64_t previous_count, std::uint64_t last_count);
  /// As send_segment. Returns `previous_count` if too few of the next messages are trades.
  std::uint64_t send_packed_trades(std::uint64_t previous_count, std::uint64_t last_count);
  [[nodiscard]] DataHeader make_header(std::uint64_t previous_count, WallTime time) const;
  /// Appends marks to buffer_, and returns how many messages of `run` fit beside them.
  std::size_t append_time_marks(const MessageRun& run);

  SegmentRouter& router_;
  const ChannelState& state_;
  PathSelector paths_;
  Urgency urgency_;
  bool has_time_marks_;
  bool sends_trades_;
  std::size_t max_body_size_;
  CongestionWindow window_;
  Metric& resent_count_;
  ByteBuffer buffer_;

  std::uint32_t session_ = 0;
  std::uint64_t nonce_ = 0;
  std::uint64_t acked_count_ = 0;  // Can exceed the queue's end after another responder was faster.
  std::uint64_t sent_count_ = 0;
  std::uint64_t loss_count_ = 0;           // sent_count_ when a loss last reduced the window.
  std::uint64_t repair_probe_number_ = 0;  // Later probes follow the newest repair.
  std::uint64_t confirmed_count_ = 0;      // Of received messages, in the newest probe.
  MonotonicTime confirmation_deadline_ = MonotonicTime::max();
};

}  // namespace kestrel
