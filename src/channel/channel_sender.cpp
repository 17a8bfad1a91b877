#include "channel/channel_sender.h"

#include <algorithm>

#include "replication/replica.h"

namespace kestrel {
namespace {

// A batch of this size already amortizes its system call.
constexpr std::uint64_t kMaxPacedBytes = 28 << 10;

// Responses are about twice the size of their requests, and both windows reopen through the same
// log. With equal windows, a backlog of requests would grow an unbounded one of responses.
constexpr std::uint64_t kResponseWindowFactor = 2;

// A confirmation without messages costs a group one log entry, so it waits for some to carry it.
constexpr Duration kConfirmationDelay = 2ms;

// Space reserved for commit marks. Without them, a full datagram is still padded to the MTU for
// GSO.
constexpr std::size_t kMinMarkCount = 24;

std::size_t get_max_messages_size(const ClusterConfig& config) {
  return std::min(Replica::get_max_command_size(config) - sizeof(CommandHeader),
                  config.get_max_payload_size() - sizeof(ChannelDatagramHeader) -
                      kMinMarkCount * sizeof(CommitMark));
}

Pacer make_pacer(const NodeContext& context, NodeId peer) {
  const PacingConfig& pacing = context.config.pacing;
  if (is_replicated(context.node_id.role)) {
    return {pacing.response_interval, peer.index};
  }
  return {pacing.order_interval, context.node_id.index};
}

}  // namespace

ChannelSender::ChannelSender(const NodeContext& context, NodeId peer)
    : transport_{context.transport},
      rewind_count_{context.metrics.add_counter(
          "channel_rewinds_total", "Times that a channel resent unconfirmed messages")},
      peer_{peer},
      max_messages_size_{get_max_messages_size(context.config)},
      max_payload_size_{context.config.get_max_payload_size()},
      window_bytes_{context.config.channel.window_bytes},
      congestion_window_{(peer.role == Role::kGateway ? kResponseWindowFactor : 1) * window_bytes_},
      heartbeat_interval_{context.config.channel.heartbeat_interval},
      pacer_{make_pacer(context, peer)} {}

void ChannelSender::set_peer_leader(std::uint8_t leader_index, const ChannelState& state) {
  if (leader_index != peer_.replica_index && leader_index < kReplicaCount) {
    peer_.replica_index = leader_index;
    rewind_to(state.outbound.get_begin_offset());
  }
}

void ChannelSender::on_segment_applied(const SegmentHeader& segment, const ChannelState& state) {
  // Segments of an earlier round that were already in flight report the same gap again.
  if (segment.has_gap && segment.gap_round == round_) {
    congestion_window_.on_loss();
    rewind_to(segment.confirmed_offset);
  }
  if (segment.offset > state.received_offset) {
    gap_round_ = segment.round;
  }
  if (gap_round_ || segment.type == SegmentType::kProbe ||
      state.received_offset >= announced_offset_ + window_bytes_ / 4) {
    confirmation_deadline_ = MonotonicTime::min();
  }
}

bool ChannelSender::flush(const ChannelState& state, Leadership leadership, ClockReading now) {
  sent_offset_ = std::max(sent_offset_, state.outbound.get_begin_offset());
  const std::uint64_t unsent_size = state.outbound.get_end_offset() - sent_offset_;
  if (unsent_size > 0 && unsent_size < kMaxPacedBytes && !pacer_.try_send(now.monotonic)) {
    if (leadership.view != 0) {
      commit_times_.record_time(state.outbound.get_end_offset(), now.wall);
    }
    return false;
  }
  ChannelDatagramHeader header{.segment = {.round = round_,
                                           .has_gap = gap_round_.has_value(),
                                           .gap_round = gap_round_.value_or(0),
                                           .session = state.session,
                                           .offset = sent_offset_,
                                           .confirmed_offset = state.received_offset},
                               .send_time = now.wall,
                               .view = leadership.view,
                               .leader_index = leadership.leader_index};
  send_messages(state, header, now.monotonic);
  update_deadlines(state, now.monotonic);
  if (now.monotonic >= std::min(probe_deadline_, heartbeat_deadline_)) {
    header.segment.type = SegmentType::kProbe;
    send_to_leader(header, {}, now.monotonic);
    send_to_backups(header);
    probe_deadline_ = now.monotonic + kProbeInterval;
  } else if (now.monotonic >= confirmation_deadline_) {
    send_to_leader(header, {}, now.monotonic);
  }
  return true;
}

void ChannelSender::send_handshake(const SegmentHeader& segment, Leadership leadership) {
  const ChannelDatagramHeader header{
      .segment = segment, .view = leadership.view, .leader_index = leadership.leader_index};
  transport_.send(peer_, MessageKind::kChannel, to_bytes(header), {});
  send_to_backups(header);
}

void ChannelSender::resume_sending(const ChannelState& state) {
  rewind_to(state.outbound.get_begin_offset());
  probe_deadline_ = MonotonicTime::min();
}

void ChannelSender::skip_to_end(const ChannelState& state) {
  commit_times_.clear();
  sent_offset_ = state.outbound.get_end_offset();
  announced_offset_ = state.received_offset;
  confirmation_deadline_ = MonotonicTime::max();
  gap_round_.reset();
}

void ChannelSender::reset_offsets() { skip_to_end({}); }

void ChannelSender::rewind_to(std::uint64_t offset) {
  if (offset < sent_offset_) {
    sent_offset_ = offset;
    ++round_;
    rewind_count_.add();
  }
}

void ChannelSender::send_messages(const ChannelState& state, ChannelDatagramHeader& header,
                                  MonotonicTime now) {
  const MessageQueue& queue = state.outbound;
  const std::uint64_t limit =
      std::min(queue.get_end_offset(), queue.get_begin_offset() + congestion_window_.get_bytes());
  while (sent_offset_ < limit) {
    const Bytes messages = queue.get_messages(sent_offset_, max_messages_size_);
    send_to_leader(header, messages, now);
    sent_offset_ += messages.size();
    congestion_window_.on_progress(messages.size());
    header.segment.offset = sent_offset_;
  }
  commit_times_.clear();
}

void ChannelSender::update_deadlines(const ChannelState& state, MonotonicTime now) {
  if (state.received_offset > announced_offset_) {
    confirmation_deadline_ = std::min(confirmation_deadline_, now + kConfirmationDelay);
  }
  if (probe_deadline_ == MonotonicTime::min()) {
    return;
  }
  if (state.outbound.get_size() == 0) {
    probe_deadline_ = MonotonicTime::max();
  } else if (probe_deadline_ == MonotonicTime::max() ||
             progress_offset_ != state.outbound.get_begin_offset()) {
    progress_offset_ = state.outbound.get_begin_offset();
    probe_deadline_ = now + kProbeInterval;
  }
}

void ChannelSender::send_to_leader(ChannelDatagramHeader header, Bytes messages,
                                   MonotonicTime now) {
  const std::size_t free_size = max_payload_size_ - sizeof(header) - messages.size();
  header_buffer_.resize(sizeof(header));
  header.mark_count =
      commit_times_.append_marks(header_buffer_, header, free_size / sizeof(CommitMark));
  std::ranges::copy(to_bytes(header), header_buffer_.begin());
  transport_.send(peer_, MessageKind::kChannel, header_buffer_, messages);
  announced_offset_ = header.segment.confirmed_offset;
  confirmation_deadline_ = MonotonicTime::max();
  heartbeat_deadline_ = now + heartbeat_interval_;
  gap_round_.reset();
}

// One of them may have become the leader.
void ChannelSender::send_to_backups(const ChannelDatagramHeader& header) {
  if (!is_replicated(peer_.role)) {
    return;
  }
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    if (index != peer_.replica_index) {
      transport_.send(get_replica(peer_, index), MessageKind::kChannel, to_bytes(header), {});
    }
  }
}

}  // namespace kestrel
