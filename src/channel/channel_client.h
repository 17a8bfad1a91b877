#pragma once

#include "channel/channel_sender.h"
#include "channel/channel_state.h"
#include "core/node_context.h"

namespace kestrel {

/// An unreplicated node's end of an ordered, exactly-once channel to a replica group.
class ChannelClient {
 public:
  struct Delivery {
    Bytes messages;  // New whole messages, in order. Points into the datagram.
    CommitTimeReader
        commit_times;  // The sending replica's clock after it committed and applied them.
    /// The group closed the session. Unanswered messages are in doubt and were dropped, and so
    /// were the group's. The channel opens a new session by itself.
    bool is_reset = false;
  };

  ChannelClient(const NodeContext& context, NodeId group);

  /// Always queues `message`. The caller applies back-pressure with get_unconfirmed_bytes.
  template <WireValue Message>
  void send_message(const Message& message) {
    state_.outbound.push_message(message);
    flush_deadline_ = {};
  }

  [[nodiscard]] std::size_t get_unconfirmed_bytes() const { return state_.outbound.get_size(); }
  /// Returns whether more is queued than the channel may have in flight, and not just for a burst.
  [[nodiscard]] bool is_overloaded() const { return is_saturated_ && has_backlog(); }
  [[nodiscard]] bool is_open() const { return state_.is_open(); }
  [[nodiscard]] const ChannelState& get_state() const { return state_; }

  [[nodiscard]] Delivery on_datagram(const Datagram& datagram, MonotonicTime now);

  void on_poll(ClockReading now) {
    if (now.monotonic >= flush_deadline_) {
      flush(now);
    }
  }

 private:
  [[nodiscard]] bool has_backlog() const {
    return get_unconfirmed_bytes() > sender_.get_window_bytes();
  }
  void flush(ClockReading now);
  void update_saturation(MonotonicTime now);
  Delivery on_session(const SegmentHeader& segment, MonotonicTime now);

  MonotonicTime flush_deadline_;
  bool is_saturated_ = false;
  ChannelState state_;
  ChannelSender sender_;
  std::uint64_t nonce_;  // Of the session that is open or being opened.
  std::uint32_t group_view_ = 0;
  MonotonicTime open_deadline_;
  Duration overload_timeout_;
  MonotonicTime saturation_deadline_;
};

}  // namespace kestrel
