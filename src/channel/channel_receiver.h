#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "channel/channel_state.h"
#include "channel/segment_router.h"
#include "replication/reorder_buffer.h"
#include "wire/message_type.h"

namespace kestrel {

/// Converts `channel.window_bytes` to a number of messages.
inline constexpr std::size_t kNominalMessageSize = 48;

/// How long an ack waits for more messages to cover. Well below kProbeInterval.
inline constexpr Duration kAckDelay = 3ms;

/// A data segment that continues the messages accepted so far.
struct MessageBatch {
  WallTime time;
  Bytes marks;
  Bytes messages;                  // At the sequencer, they can be packed trades.
  std::size_t duplicate_size = 0;  // Of the prefix of `messages` that was accepted earlier.
  std::uint64_t previous_count = 0;
  std::uint64_t last_count = 0;

  [[nodiscard]] Bytes get_new_messages() const { return messages.subspan(duplicate_size); }
};

/// Puts the messages of one direction of a channel in order, and acks them. It keeps segments that
/// follow a gap, and requests only the gap. A client has one, and a leader has one for each peer.
class ChannelReceiver {
 public:
  /// Continues after the messages that `state` has received. It drops a segment that has a message
  /// outside `accepted_sizes`, so that a leader commits nothing on which its replicas would stop.
  ChannelReceiver(const NodeContext& context, SegmentRouter& router, const ChannelState& state,
                  const MessageSizes& accepted_sizes = kMessageSizes);

  [[nodiscard]] static Metric& add_unknown_counter(Metrics& metrics);

  /// Call when the session of the state has changed.
  void restart_session();

  /// Calls `accept` with a MessageBatch if `segment` has the next messages. Keeps the segment if
  /// it is early, or if `accept` returns false.
  void on_data(const Segment& segment, auto accept) {
    if (const auto batch = decode_batch(segment.bytes, segment.path.sender)) [[likely]] {
      path_ = segment.path;
      offer_batch(*batch, segment.bytes, accept);
    }
  }

  /// Like on_data, for the next of the kept segments. Returns whether that was consumed.
  bool take_kept_segment(auto accept) {
    if (!has_kept_segments_) [[likely]] {
      return false;
    }
    const auto bytes = reorder_buffer_.take_ready_message(accepted_count_);
    has_kept_segments_ = bytes || accepted_count_ < last_kept_count_;
    const auto batch = bytes ? decode_batch(*bytes, path_.sender) : std::nullopt;
    return batch ? offer_batch(*batch, *bytes, accept) : bytes.has_value();
  }

  /// May also be true just after the last one was taken.
  [[nodiscard]] bool has_kept_segments() const { return has_kept_segments_; }

  /// Answers `probe`, which arrived on `path`, with all gaps. A group sets its own fields in `ack`.
  void answer_probe(const Path& path, const Probe& probe, Ack ack);

  /// Returns whether to call send_ack. Call it after the state or the gaps have changed, and at
  /// get_deadline().
  [[nodiscard]] bool is_ack_due(MonotonicTime now) {
    if (state_.received_count > acked_count_) {
      ack_deadline_ = std::min(ack_deadline_, now + kAckDelay);
    }
    return now >= ack_deadline_ || state_.received_count >= acked_count_ + max_unacked_count_ ||
           !reorder_buffer_.get_requested_gaps().empty();
  }
  [[nodiscard]] MonotonicTime get_deadline() const { return ack_deadline_; }
  /// Acks along the path of the newest data.
  void send_ack(const Ack& ack);
  /// Sends an unrequested ack, which leaves the gaps and the deadline as they are.
  void announce_state(const Path& path, const Ack& ack) { send_ack_on_path(path, ack, {}); }

  /// At a leader, this includes messages that are proposed and not yet applied.
  [[nodiscard]] std::uint64_t get_accepted_count() const { return accepted_count_; }

 private:
  /// Returns std::nullopt if the segment is malformed, a duplicate or of another session.
  [[nodiscard]] std::optional<MessageBatch> decode_batch(Bytes segment, NodeId sender);
  /// Returns false unless `batch` has packed trades that this receiver accepts.
  bool count_packed_trades(MessageBatch& batch);
  void report_unknown_message(Bytes messages, NodeId sender);

  bool offer_batch(const MessageBatch& batch, Bytes segment, auto accept) {
    if (batch.previous_count <= accepted_count_ && accept(batch)) [[likely]] {
      accepted_count_ = batch.last_count;
      return true;
    }
    has_kept_segments_ = true;
    last_kept_count_ = std::max(last_kept_count_, batch.last_count);
    reorder_buffer_.insert_message(accepted_count_, batch.previous_count, batch.last_count,
                                   segment);
    return false;
  }

  void send_ack_on_path(Path path, Ack ack, Bytes gaps);

  SegmentRouter& router_;
  const ChannelState& state_;
  const MessageSizes& accepted_sizes_;
  bool accepts_trades_;
  Metric& unknown_count_;
  std::size_t max_messages_size_;
  std::uint64_t max_unacked_count_;
  Path path_;
  std::uint64_t accepted_count_ = 0;
  std::uint64_t acked_count_ = 0;
  std::uint64_t last_kept_count_ = 0;
  bool has_kept_segments_ = false;
  bool has_logged_unknown_message_ = false;  // In this session.
  MonotonicTime ack_deadline_ = MonotonicTime::max();
  replication::ReorderBuffer reorder_buffer_;
  ByteBuffer new_trades_;  // Of a packed segment that starts with duplicates.
};

}  // namespace kestrel
