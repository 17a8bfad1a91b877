#include "channel/service_host.h"

#include <algorithm>
#include <utility>

namespace kestrel {

ServiceHost::ServiceHost(const NodeContext& context, Disk& disk, ChannelTable& channels,
                         Service& service)
    : config_{context.config.channel},
      should_backup_respond_{context.config.pacing.respond_from_backup},
      replica_index_{context.node_id.replica_index},
      channels_{channels},
      service_{service},
      closed_count_{context.metrics.add_counter(
          "channel_sessions_closed_total",
          "Channel sessions ended by a restart, a timeout or an overflow")},
      transit_timer_{context.metrics, OrderStage::kTransit},
      commit_timer_{context.metrics, OrderStage::kCommit},
      replica_{context, disk, *this} {}

void ServiceHost::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind == MessageKind::kReplication) {
    replica_.on_datagram(datagram, now);
  } else if (datagram.kind == MessageKind::kChannel) {
    on_channel_datagram(datagram, now);
  }
}

void ServiceHost::on_poll(ClockReading now) {
  replica_.on_poll(now);
  if (replica_.is_leader() && announced_view_ != get_leadership().view) {
    // Responding until the first command of the view redirects every peer at once.
    announced_view_ = get_leadership().view;
    is_responder_ = false;
    set_responder(replica_index_);
  }
  if (now.monotonic >= timer_time_ + kTimerInterval) {
    run_timers(now);
  }
}

void ServiceHost::on_flush(ClockReading now) {
  commit_timer_.finish_batch(now.wall);
  channels_.drain_dirty_channels([&](Channel& channel) { return flush_channel(channel, now); });
}

void ServiceHost::on_channel_datagram(const Datagram& datagram, ClockReading now) {
  const auto decoded = decode_channel_datagram(datagram.payload);
  const NodeId peer = kestrel::get_replica(datagram.source, 0);
  if (!decoded || !ChannelTable::is_valid_peer(peer) ||
      decoded->header.segment.type > SegmentType::kOpen) {
    return;
  }
  const SegmentHeader& segment = decoded->header.segment;
  Channel* const channel = channels_.find_channel(peer);
  Bytes messages = decoded->messages;
  if (channel != nullptr) {
    channel->silent_duration = {};
    // Every replica would discard messages after a gap, so only their header is worth replicating.
    if (segment.offset > std::max(channel->proposed_offset, channel->state.received_offset)) {
      messages = {};
    }
  }
  if (peer.role == Role::kGateway) {
    transit_timer_.add_item(decoded->header.send_time, decoded->messages.size());
    transit_timer_.finish_batch(now.wall);
  }
  // A refused proposal is a lost datagram: the peer's next segment or probe repairs it.
  const CommandHeader header{
      .segment = segment, .peer = peer, .peer_leader_index = decoded->header.leader_index};
  if (propose_command(header, messages, now) && channel != nullptr && !messages.empty()) {
    channel->proposed_offset = std::max(channel->proposed_offset, segment.offset + messages.size());
  }
}

bool ServiceHost::propose_command(CommandHeader header, Bytes messages, ClockReading now) {
  if (!replica_.is_leader()) {
    return false;
  }
  header.responder_index =
      should_backup_respond_ ? replica_.get_first_backup_index() : replica_index_;
  return replica_.propose(to_bytes(header), messages, now);
}

void ServiceHost::apply_command(Bytes command, EntryTime time) {
  const auto header = load_value<CommandHeader>(command);
  KESTREL_ASSERT(ChannelTable::is_valid_peer(header.peer), "peer has role {} and index {}",
                 to_underlying(header.peer.role), header.peer.index);
  set_responder(header.responder_index);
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
  channel.sender.set_peer_leader(header.peer_leader_index, channel.state);
  channel.sender.on_segment_applied(header.segment, channel.state);
  service_.on_messages(header.peer, messages, time);
  if (is_responder_) {
    commit_timer_.add_item(time.wall, messages.size());
  }
}

void ServiceHost::on_session_changed(Channel& channel, bool was_open) {
  channel.sender.reset_offsets();
  channel.proposed_offset = 0;
  if (was_open) {
    closed_count_.add();
    service_.on_channel_closed(channel.peer);
  }
}

void ServiceHost::save_state(CheckpointWriter& checkpoint) const {
  channels_.save_state(checkpoint);
  service_.save_state(checkpoint);
}

void ServiceHost::load_state(Bytes checkpoint) {
  channels_.load_state(checkpoint);
  service_.load_state(checkpoint);
  KESTREL_ASSERT(checkpoint.empty(), "{} checkpoint bytes are unread", checkpoint.size());
}

void ServiceHost::set_responder(std::uint8_t replica_index) {
  const bool was_responder = std::exchange(is_responder_, replica_index == replica_index_);
  if (was_responder || !is_responder_) {
    return;
  }
  for (auto& [peer, channel] : channels_.get_channels()) {
    channel.silent_duration = {};
    channel.sender.resume_sending(channel.state);
    channels_.mark_dirty(channel);
  }
}

void ServiceHost::run_timers(ClockReading now) {
  // Time for which this process was stalled does not count against its peers.
  const Duration elapsed = std::min(now.monotonic - timer_time_, config_.heartbeat_interval);
  timer_time_ = now.monotonic;
  if (!is_responder_ && !replica_.is_leader()) {
    return;
  }
  for (auto& [peer, channel] : channels_.get_channels()) {
    channels_.mark_dirty(channel);
    if (replica_.is_leader() && channel.state.is_open() && !is_replicated(peer.role)) {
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
  const SegmentHeader segment{.type = SegmentType::kClose, .session = channel.state.session};
  if (propose_command({segment, channel.peer}, {}, now)) {
    channel.silent_duration = {};
  }
}

bool ServiceHost::flush_channel(Channel& channel, ClockReading now) {
  const ChannelState& state = channel.state;
  const bool is_session_reply_due = std::exchange(channel.is_session_reply_due, false);
  if (!is_responder_ || !replica_.is_serving()) {
    channel.sender.skip_to_end(state);
    return true;
  }
  if (is_session_reply_due) {
    channel.sender.send_handshake(
        {.type = SegmentType::kSession, .session = state.session, .offset = state.nonce},
        get_leadership());
  }
  return !state.is_open() || channel.sender.flush(state, get_leadership(), now);
}

Leadership ServiceHost::get_leadership() const {
  return {static_cast<std::uint32_t>(replica_.get_view() + 1), replica_.get_leader_index()};
}

}  // namespace kestrel
