#pragma once

#include <cstdint>
#include <optional>

#include "channel/channel_state.h"
#include "core/node_context.h"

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

  /// Takes the leader announcement and the rewind request of a datagram from the peer.
  void on_datagram_header(const ChannelDatagramHeader& header, const ChannelState& state);

  /// Schedules the answer to a data or probe segment that `state` has just applied.
  void on_segment_applied(const SegmentHeader& segment, const ChannelState& state);

  /// Sends new messages and whatever confirmation, probe or heartbeat is due.
  void flush(const ChannelState& state, Leadership leadership, ClockReading now);

  /// Sends a kOpen or kSession segment. For a group, every replica gets it.
  void send_handshake(const SegmentHeader& segment, Leadership leadership);

  /// Treats everything in `state` as sent, because another replica sends it.
  void skip_to_end(const ChannelState& state);

  /// Makes the next flush probe the peer.
  void request_probe() { probe_deadline_ = MonotonicTime::min(); }

  /// Restarts at offset 0, for a new session.
  void reset_offsets();

 private:
  void rewind_to(std::uint64_t offset);
  void send_messages(const ChannelState& state, ChannelDatagramHeader& header, MonotonicTime now);
  void update_deadlines(const ChannelState& state, MonotonicTime now);
  void send_to_leader(const ChannelDatagramHeader& header, Bytes messages, MonotonicTime now);
  void send_to_backups(const ChannelDatagramHeader& header);

  Transport& transport_;
  Metric& rewind_count_;
  NodeId peer_;  // For a group, its leader.
  std::uint32_t peer_view_ = 0;
  std::size_t max_messages_size_;
  Duration heartbeat_interval_;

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
