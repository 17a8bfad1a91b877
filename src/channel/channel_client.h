#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "channel/channel_receiver.h"
#include "channel/channel_sender.h"
#include "core/node_context.h"

namespace kestrel {

/// Gives the time at which the group had committed and applied each message of a delivery.
class CommitTimeReader {
 public:
  /// The messages from byte `offset` of the delivery on have `time`.
  struct Change {
    std::size_t offset = 0;
    WallTime time;
  };

  CommitTimeReader() = default;
  CommitTimeReader(Bytes messages, WallTime first_time, std::span<const Change> changes)
      : first_message_{messages.data()}, time_{first_time}, changes_{changes} {}

  /// `message` points into the delivery, and not before that of the previous call.
  [[nodiscard]] WallTime get_commit_time(Bytes message) {
    while (!changes_.empty() && first_message_ + changes_.front().offset <= message.data()) {
      time_ = changes_.front().time;
      changes_ = changes_.subspan(1);
    }
    return time_;
  }

 private:
  const std::byte* first_message_ = nullptr;
  WallTime time_;
  std::span<const Change> changes_;
};

/// An unreplicated node's end of an ordered, exactly-once channel to a replica group.
class ChannelClient {
 public:
  /// Valid as long as the datagram, and until the next call of on_datagram.
  struct Delivery {
    Bytes messages;                 // New whole messages, in order.
    CommitTimeReader commit_times;  // They never decrease on one channel.
    /// The group closed the session. Unanswered messages are in doubt and were dropped, and so
    /// were the group's. The channel opens a new session by itself.
    bool is_reset = false;
  };

  ChannelClient(const NodeContext& context, NodeId group);

  /// Always queues `message`. The caller applies back-pressure with get_unconfirmed_bytes.
  template <WireValue Message>
  void send_message(const Message& message) {
    end_->state.outbound.push_message(message);
    deadline_ = {};
  }

  [[nodiscard]] Delivery on_datagram(const Datagram& datagram, MonotonicTime now);

  /// Sends what is queued or due.
  void on_poll(ClockReading now) {
    if (now.monotonic >= deadline_) {
      flush(now);
    }
  }
  [[nodiscard]] bool has_deferred_work() const { return deadline_ == MonotonicTime{}; }
  [[nodiscard]] MonotonicTime get_next_deadline() const { return deadline_; }

  [[nodiscard]] bool is_open() const { return end_->state.is_open(); }
  /// False once the group has not answered, or has committed nothing that was sent, for a second.
  [[nodiscard]] bool is_answering() const {
    return is_open() && !is_group_stalled_ && end_->sender.is_peer_answering();
  }
  /// Returns the newest reading of the group's log clock, which arrives with every ack.
  [[nodiscard]] LogTime get_log_time() const { return log_time_; }
  [[nodiscard]] std::size_t get_unconfirmed_bytes() const {
    return end_->state.outbound.get_size();
  }
  /// Returns whether more is queued than the channel may have in flight, and not just for a burst.
  [[nodiscard]] bool is_overloaded() const { return is_saturated_ && has_backlog(); }

  /// For inspection by the simulator.
  [[nodiscard]] const ChannelState& get_state() const { return end_->state; }
  [[nodiscard]] Bytes get_last_messages() const { return last_messages_; }

 private:
  /// These refer to each other, so they stay in place when the client moves.
  struct End {
    End(const NodeContext& context, NodeId group)
        : router{context},
          sender{context, router, group, state},
          receiver{context, router, state} {}

    ChannelState state;
    SegmentRouter router;
    ChannelSender sender;
    ChannelReceiver receiver;
  };

  [[nodiscard]] bool has_backlog() const { return get_unconfirmed_bytes() > window_bytes_; }
  void flush(ClockReading now);
  void update_saturation(MonotonicTime now);
  Delivery on_data(const Segment& segment, MonotonicTime now);
  void copy_batch(const MessageBatch& batch);
  /// Returns whether the open session has ended.
  bool on_ack(const Segment& segment, MonotonicTime now);

  MonotonicTime deadline_;
  std::unique_ptr<End> end_;
  NodeId group_;
  std::uint64_t nonce_;  // Of the session that is open or being opened.
  std::uint64_t log_time_view_ = 0;
  bool is_group_stalled_ = false;  // An idle channel cannot tell by its own progress.
  LogTime log_time_;

  WallTime commit_time_;  // Of the newest delivered message.
  Bytes last_messages_;
  ByteBuffer copied_messages_;
  std::vector<CommitTimeReader::Change> time_changes_;

  std::size_t window_bytes_;
  Duration overload_timeout_;
  bool had_backlog_ = false;
  bool is_saturated_ = false;
  MonotonicTime backlog_change_time_;
};

}  // namespace kestrel
