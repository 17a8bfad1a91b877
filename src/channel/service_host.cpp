#include "channel/service_host.h"

#include <algorithm>
#include <utility>

namespace kestrel {

ServiceHost::ServiceHost(const NodeContext& context, Disk& disk, ChannelTable& channels,
                         Service& service)
    : config_{context.config.channel},
      channels_{channels},
      service_{service},
      closed_count_{context.metrics.add_counter(
          "channel_sessions_closed_total",
          "Channel sessions ended by a restart, a timeout or an overflow")},
      replica_{context, disk, *this} {}

void ServiceHost::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind == MessageKind::kReplication) {
    replica_.on_datagram(datagram, now);
  } else if (datagram.kind == MessageKind::kChannel && replica_.is_leader()) {
    on_channel_datagram(datagram, now);
  }
}

void ServiceHost::on_poll(ClockReading now) {
  replica_.on_poll(now);
  if (replica_.is_leader() && announced_view_ != get_leadership().view) {
    announce_leadership();
  }
  if (now.monotonic >= timer_time_ + kTimerInterval) {
    run_timers(now);
  }
}

void ServiceHost::on_flush(ClockReading now) {
  channels_.drain_dirty_channels([&](Channel& channel) { flush_channel(channel, now); });
}

void ServiceHost::on_channel_datagram(const Datagram& datagram, ClockReading now) {
  Bytes messages = datagram.payload;
  const auto header = consume_value<ChannelDatagramHeader>(messages);
  const NodeId peer = kestrel::get_replica(datagram.source, 0);
  if (!header || !ChannelTable::is_valid_peer(peer) || header->segment.type > SegmentType::kOpen) {
    return;
  }
  if (Channel* channel = channels_.find_channel(peer)) {
    channel->silent_duration = {};
    channel->sender.on_datagram_header(*header, channel->state);
  }
  // A refused proposal is a lost datagram: the peer's next segment or probe repairs it.
  std::ignore = replica_.propose(to_bytes(CommandHeader{header->segment, peer}), messages, now);
}

void ServiceHost::apply_command(Bytes command, WallTime time) {
  const auto header = load_value<CommandHeader>(command);
  Channel& channel = channels_.get_channel(header.peer);
  const std::uint32_t session = channel.state.session;
  const bool was_open = channel.state.is_open();
  const Bytes messages =
      channel.state.apply_segment(header.segment, command.subspan(sizeof(header)));
  channels_.mark_dirty(channel);
  if (channel.state.session != session) {
    on_session_changed(channel, was_open);
  }
  if (channel.state.session != header.segment.session) {
    channel.is_session_reply_due = true;
    return;
  }
  channel.sender.on_segment_applied(header.segment, channel.state);
  service_.on_messages(header.peer, messages, time);
}

void ServiceHost::on_session_changed(Channel& channel, bool was_open) {
  channel.sender.reset_offsets();
  if (was_open) {
    closed_count_.add();
    service_.on_channel_closed(channel.peer);
  }
}

void ServiceHost::save_state(ByteBuffer& checkpoint) const {
  channels_.save_state(checkpoint);
  service_.save_state(checkpoint);
}

void ServiceHost::load_state(Bytes checkpoint) {
  channels_.load_state(checkpoint);
  service_.load_state(checkpoint);
  KESTREL_ASSERT(checkpoint.empty(), "{} checkpoint bytes are unread", checkpoint.size());
}

// The probes redirect each peer, and their answers show what the previous leader left unsent.
void ServiceHost::announce_leadership() {
  announced_view_ = get_leadership().view;
  for (auto& [peer, channel] : channels_.get_channels()) {
    channel.silent_duration = {};
    channel.sender.request_probe();
    channels_.mark_dirty(channel);
  }
}

void ServiceHost::run_timers(ClockReading now) {
  // Time for which this process was stalled does not count against its peers.
  const Duration elapsed = std::min(now.monotonic - timer_time_, config_.heartbeat_interval);
  timer_time_ = now.monotonic;
  if (!replica_.is_leader()) {
    return;
  }
  for (auto& [peer, channel] : channels_.get_channels()) {
    channels_.mark_dirty(channel);
    if (channel.state.is_open() && !is_replicated(peer.role)) {
      close_if_unresponsive(channel, elapsed, now);
    }
  }
}

void ServiceHost::close_if_unresponsive(Channel& channel, Duration elapsed, ClockReading now) {
  channel.silent_duration += elapsed;
  if (channel.silent_duration < config_.timeout &&
      channel.state.outbound.get_size() <= config_.max_unconfirmed_bytes) {
    return;
  }
  const CommandHeader header{{.type = SegmentType::kClose, .session = channel.state.session},
                             channel.peer};
  if (replica_.propose(to_bytes(header), {}, now)) {
    channel.silent_duration = {};
  }
}

void ServiceHost::flush_channel(Channel& channel, ClockReading now) {
  const ChannelState& state = channel.state;
  const bool is_session_reply_due = std::exchange(channel.is_session_reply_due, false);
  if (!replica_.is_leader()) {
    channel.sender.skip_to_end(state);
    return;
  }
  if (is_session_reply_due) {
    channel.sender.send_handshake(
        {.type = SegmentType::kSession, .session = state.session, .offset = state.nonce},
        get_leadership());
  }
  if (state.is_open()) {
    channel.sender.flush(state, get_leadership(), now);
  }
}

Leadership ServiceHost::get_leadership() const {
  return {static_cast<std::uint32_t>(replica_.get_view() + 1), replica_.get_leader_index()};
}

}  // namespace kestrel
