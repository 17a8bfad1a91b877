#include "channel/service_host.h"

#include <algorithm>

namespace kestrel {

ServiceHost::ServiceHost(const NodeContext& context, Disk& disk, ChannelTable& channels,
                         Service& service)
    : ServiceMachine{context, channels, service},
      replica_{context, disk, *this},
      host_{context, channels, replica_, service, get_accepted_messages()},
      commit_timer_{context.metrics, OrderStage::kCommit} {}

void ServiceHost::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind == MessageKind::kReplication) {
    replica_.on_datagram(datagram, now);
  } else if (datagram.kind == MessageKind::kChannel) {
    on_channel_datagram(datagram, now);
  } else if (datagram.kind == MessageKind::kCrashHint &&
             datagram.payload.size() == sizeof(CrashHint)) {
    const auto hint = load_value<CrashHint>(datagram.payload);
    replica_.on_peer_crashed(hint.node_id, hint.nonce);
  } else if (datagram.kind == kVerifiedPositionKind) {
    on_verified_position(datagram);
  }
}

void ServiceHost::on_flush(ClockReading now) {
  update_verification(now.monotonic);
  update_roles();
  GroupInput* const input = find_input();
  if (output_) {
    output_->run_timers(now.monotonic);
  }
  if (host_.channels.has_dirty_channels()) {
    update_commit_time(now);
    host_.channels.drain_dirty_channels([&](Channel& channel) {
      channel.state.outbound.stamp_messages(commit_time_);
      if (channel.peer.role == Role::kAdmin) [[unlikely]] {
        time_replies_.flush_channel(channel, replica_.is_serving());
      }
      const bool is_flushed = !output_ || output_->flush_channel(channel, now.monotonic);
      if (input != nullptr) {
        input->flush_channel(channel, now.monotonic);
      }
      return is_flushed;
    });
    commit_timer_.finish_batch(now.wall);
  }
  if (input != nullptr) {
    input->flush(now);
  }
  replica_.on_flush(now);
}

MonotonicTime ServiceHost::get_next_deadline(MonotonicTime /*now*/) const {
  return std::min({replica_.get_next_deadline(),
                   input_ && replica_.is_leader() ? input_->get_deadline() : MonotonicTime::max(),
                   output_ ? output_->get_deadline() : MonotonicTime::max()});
}

Result<> ServiceHost::apply_command(const Command& command, EntryTime time) {
  entry_time_ = time;
  if (get_command_type(command.tag) != CommandType::kConfirmation) {
    host_.position = replica_.get_history_position();
  }
  Result<> result = ServiceMachine::apply_command(command, time);
  if (output_ && result && get_command_type(command.tag) == CommandType::kMessages) {
    commit_timer_.add_item(time.wall, command.body.size());
    // Only the sender's channel has an accept. The other channels, and the output of the last
    // command, get the time of the flush.
    if (read_clock_ && replica_.has_unapplied_entries()) {
      update_commit_time(read_clock_());
      host_.channels.get_channel(get_command_peer(command.tag))
          .state.outbound.stamp_messages(commit_time_);
    }
  }
  return result;
}

void ServiceHost::on_history_started(HistoryId id) {
  host_.position = replica_.get_history_position();
  ServiceMachine::on_history_started(id);
}

bool ServiceHost::has_history_position(HistoryPosition position) const {
  return replica_.check_history(position) == HistoryCheck::kContained;
}

void ServiceHost::on_channel_datagram(const Datagram& datagram, ClockReading now) {
  const auto segment = host_.router.route_datagram(datagram, replica_.get_leader_index());
  if (!segment) {
    return;
  }
  GroupInput* const input = find_input();
  if (segment->type == SegmentType::kData && input != nullptr) [[likely]] {
    input->on_data(*segment, now);
  } else if (segment->type == SegmentType::kProbe && input != nullptr) {
    input->on_probe(*segment, now);
  } else if (segment->type == SegmentType::kAck && output_) {
    output_->on_ack(*segment, now.monotonic);
  }
}

// An older copy of the log, or a foreign one, lacks the position.
void ServiceHost::on_verified_position(const Datagram& datagram) {
  Bytes payload = datagram.payload;
  const auto message = consume_value<VerifiedPosition>(payload);
  GroupInput* const input = find_input();
  if (message && input != nullptr && message->view == input->get_view() &&
      kestrel::get_replica(datagram.source, 0) == kestrel::get_replica(host_.node.node_id, 0) &&
      has_history_position(message->position)) {
    input->on_checked_by_backup();
  }
}

// A replica serves only in a view whose leader is running, so a replay verifies nothing.
void ServiceHost::update_verification(MonotonicTime now) {
  if (!replica_.is_serving()) {
    return;
  }
  if (get_verified_view() == replica_.get_view() + 1) [[likely]] {
    host_.is_verified = true;
    verified_position_.record_position(host_, now);
  } else if (!replica_.is_leader()) {
    verified_position_.send_position(host_, now);
  }
}

void ServiceHost::update_roles() {
  const std::uint64_t view = replica_.get_view() + 1;
  if (input_ && input_->get_view() != view) {
    input_.reset();
  }
  if (!input_ && replica_.is_leader()) {
    input_.emplace(host_, host_.is_verified);
  }
  if (!replica_.is_responder()) {
    output_.reset();
  } else if (!output_) {
    output_.emplace(host_);
  }
}

GroupInput* ServiceHost::find_input() {
  const bool is_current =
      input_ && replica_.is_leader() && input_->get_view() == replica_.get_view() + 1;
  return is_current ? &*input_ : nullptr;
}

/// Output gets its commit time when it has been applied, not when it is sent or resent. A replay
/// keeps the times of its entries. So does a host whose wall clock disagrees with the one that the
/// group has chosen.
void ServiceHost::update_commit_time(ClockReading now) {
  const auto is_clock_right = [&] {
    const WallTime group_time = entry_time_.wall + (replica_.get_log_time(now) - entry_time_.log);
    return abs(now.wall - group_time) <= replication::WallClockVote::kTolerance;
  };
  const WallTime time = replica_.is_serving() && is_clock_right() ? now.wall : entry_time_.wall;
  commit_time_ = std::max({commit_time_, entry_time_.wall, time});
}

}  // namespace kestrel
