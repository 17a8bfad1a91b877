#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "channel/channel_receiver.h"
#include "channel/host_context.h"
#include "channel/pending_clock_readings.h"

namespace kestrel {

/// The leader's side of a group's channels, for one view. It decides what enters the log: each
/// message once and in order, new confirmations, and the start and end of sessions.
class GroupInput {
 public:
  /// `is_verified` says that this process has already served, or followed a leader that did.
  /// Otherwise the log may be an older copy, and clients wait until the peer groups have checked
  /// it.
  GroupInput(HostContext& host, bool is_verified);

  void on_data(const Segment& segment, ClockReading now);
  void on_probe(const Segment& segment, ClockReading now);
  /// This log has the last entry that a running backup applied in a verified view.
  void on_checked_by_backup() { is_checked_by_backup_ = true; }
  /// Call for each channel whose state has changed.
  void flush_channel(const Channel& channel, MonotonicTime now);
  /// Proposes messages that had to wait, and runs the timers.
  void flush(ClockReading now) {
    if (now.monotonic >= deadline_ || !waiting_peers_.empty()) {
      run_deferred_work(now);
    }
    if (now.wall >= host_.channels.get_timer_time()) [[unlikely]] {
      propose_timer(now);
    }
  }

  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }
  [[nodiscard]] std::uint64_t get_view() const { return view_; }
  [[nodiscard]] PendingClockReadings& get_clock_readings() { return clock_readings_; }

 private:
  using ProposalKind = replication::ProposalKind;

  /// What a client's probes of this session say about the messages that it sends.
  struct InputProgress {
    std::uint64_t sent_count = 0;
    std::uint64_t discarded_count = 0;  // It has received the ack of these.
    Duration stalled_duration{};

    void on_probe(std::uint64_t new_sent_count, std::uint64_t new_discarded_count) {
      sent_count = std::max(sent_count, new_sent_count);
      if (new_discarded_count > discarded_count) {
        discarded_count = new_discarded_count;
        stalled_duration = {};
      }
    }
  };

  struct Peer {
    Peer(HostContext& host, NodeId node_id)
        : channel{host.channels.get_channel(node_id)},
          receiver{host.node, host.router, channel.state,
                   *host.accepted_messages[to_underlying(node_id.role)]},
          session{channel.state.session} {}

    void on_contact() {
      silent_duration = {};
      is_silence_logged = false;
    }

    const Channel& channel;
    ChannelReceiver receiver;
    std::uint32_t session;
    /// An open or a close is proposed. Commands name no session, so nothing may follow it yet.
    bool is_session_ending = false;
    bool is_waiting = false;
    bool is_throttled =
        false;  // Input that an output backlog delayed enters one segment at a time.
    bool is_silence_logged = false;
    std::uint64_t unapplied_count = 0;  // Its share of unapplied_count_.
    /// The newest proposed in this view and session. Messages follow the first, which checks them.
    std::optional<Confirmation> confirmation;
    Duration silent_duration{};
    Duration stalled_duration{};  // For which it has confirmed none of the queued messages.
    InputProgress input{};
  };

  Peer& get_peer(NodeId node_id) { return peers_.get_value(node_id, host_, node_id); }
  void restart_session(Peer& peer, MonotonicTime now);
  bool propose_command(CommandType type, NodeId peer, Bytes body, ClockReading now,
                       ProposalKind kind = ProposalKind::kControl) {
    return host_.replica.propose(make_command_tag(type, peer), {}, body, now, kind);
  }
  [[nodiscard]] ProposalKind classify_messages(const Peer& peer, Bytes messages) const;
  bool propose_messages(Peer& peer, const MessageBatch& batch, ClockReading now);
  bool propose_confirmation(Peer& peer, const Confirmation& confirmation, ClockReading now);
  [[nodiscard]] bool is_admissible(const Peer& peer) const;
  [[nodiscard]] bool has_output_backlog(const Peer& peer) const;
  void count_unapplied_messages(Peer& peer);
  void propose_kept_messages(Peer& peer, ClockReading now);

  void run_deferred_work(ClockReading now);
  void propose_timer(ClockReading now);
  void run_tick(ClockReading now);
  void check_client(Peer& peer, Duration elapsed, ClockReading now);
  [[nodiscard]] Duration measure_connected_time();
  void verify_history(ClockReading now);
  void send_due_ack(Peer& peer, MonotonicTime now);
  void announce_state(Peer& peer, MonotonicTime now);
  [[nodiscard]] bool is_confirmation_late(MonotonicTime now) const;
  [[nodiscard]] Ack make_ack(const Peer& peer, MonotonicTime now) const;

  HostContext& host_;
  const ChannelConfig& config_;
  std::uint64_t view_;  // Plus one, so that it exceeds a client's 0.
  bool is_verified_;
  bool is_checked_by_backup_ = false;
  bool is_verification_logged_ = false;
  Duration unverified_duration_{};
  std::uint64_t applied_index_ = 0;  // As of the last tick.
  std::uint64_t timer_count_ = 0;  // ChannelTable::get_timer_count, once its newest one is applied.
  std::optional<MonotonicTime>
      timer_start_time_;  // Of that entry, until `next_timer_time_` is set.
  MonotonicTime next_timer_time_;
  Duration stalled_duration_{};
  std::uint64_t unconfirmed_tick_count_ = 0;  // Consecutive ticks with is_confirmation_late.
  LogTime confirmed_time_;                    // As of the last tick.
  Duration uncounted_time_{};                 // By which confirmed_time_ is ahead of the ticks.
  std::uint64_t unapplied_count_ = 0;         // The gateways' proposed messages.
  std::uint64_t gateway_count_ = 0;
  std::deque<Peer*> waiting_peers_;  // They may have kept segments that follow no gap.
  MonotonicTime deadline_;
  MonotonicTime tick_deadline_;
  PeerMap<Peer> peers_;
  PendingClockReadings clock_readings_;
};

}  // namespace kestrel
