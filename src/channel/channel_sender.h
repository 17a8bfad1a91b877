#pragma once

#include <cstdint>
#include <optional>

#include "channel/channel_state.h"
#include "channel/commit_times.h"
#include "core/congestion_window.h"
#include "core/node_context.h"
#include "core/pacer.h"

namespace kestrel {

/// How long a sender waits for a confirmation before it probes. A probe carries no messages, so an
/// early one is cheap and the value need not adapt to the round trip.
inline constexpr Duration kProbeInterval = 6ms;

/// How often an idle channel is flushed to run its timers.
inline constexpr Duration kTimerInterval = 500us;

/// A group's view and leader, as a replica announces them. Announced views start at 1.
struct Leadership {
  std::uint32_t view = 0;
  std::uint8_t leader_index = 0;
};

/// Transmits one end of a channel: flow control, go-back-N repair, confirmations and leader
/// discovery. Its state is local and affects only progress, never what is delivered.
class ChannelSender {
 public:
  ChannelSender(const NodeContext& context, NodeId peer);

  /// Redirects the channel, and resends what is unconfirmed, if the peer has another leader.
  void set_peer_leader(std::uint8_t leader_index, const ChannelState& state);

  /// Schedules the answer to a data or probe segment that `state` has just applied.
  void on_segment_applied(const SegmentHeader& segment, const ChannelState& state);

  /// Sends new messages and whatever confirmation, probe or heartbeat is due. Returns false if
  /// pacing holds messages back, in which case the caller flushes again at its next poll.
  [[nodiscard]] bool flush(const ChannelState& state, Leadership leadership, ClockReading now);

  /// Sends a kOpen or kSession segment. For a group, every replica gets it.
  void send_handshake(const SegmentHeader& segment, Leadership leadership);

  /// Treats everything in `state` as sent, because another replica sends it.
  void skip_to_end(const ChannelState& state);

  /// Takes over from another replica: the next flush resends what is unconfirmed, and probes.
  void resume_sending(const ChannelState& state);

  /// Restarts at offset 0, for a new session.
  void reset_offsets();

  [[nodiscard]] std::uint64_t get_window_bytes() const { return window_bytes_; }

 private:
  void rewind_to(std::uint64_t offset);
  void send_messages(const ChannelState& state, ChannelDatagramHeader& header, MonotonicTime now);
  void update_deadlines(const ChannelState& state, MonotonicTime now);
  void send_to_leader(ChannelDatagramHeader header, Bytes messages, MonotonicTime now);
  void send_to_backups(const ChannelDatagramHeader& header);

  Transport& transport_;
  Metric& rewind_count_;
  NodeId peer_;  // For a group, its leader.
  std::size_t max_messages_size_;
  std::size_t max_payload_size_;
  std::uint64_t window_bytes_;
  CongestionWindow congestion_window_;
  Duration heartbeat_interval_;
  Pacer pacer_;
  CommitTimeLog commit_times_;
  ByteBuffer header_buffer_;

  std::uint64_t sent_offset_ = 0;
  std::uint64_t progress_offset_ = 0;   // Confirmed by the peer when probe_deadline_ was last set.
  std::uint64_t announced_offset_ = 0;  // The newest confirmation sent.
  std::uint8_t round_ = 0;
  std::optional<std::uint8_t> gap_round_;
  MonotonicTime probe_deadline_ = MonotonicTime::max();
  MonotonicTime confirmation_deadline_ = MonotonicTime::max();
  MonotonicTime heartbeat_deadline_;
};

}  // namespace kestrel
