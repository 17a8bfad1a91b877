#include "channel/channel_client.h"

namespace kestrel {

ChannelClient::ChannelClient(const NodeContext& context, NodeId group)
    : sender_{context, group},
      nonce_{context.nonce},
      overload_timeout_{context.config.gateway.overload_timeout} {}

ChannelClient::Delivery ChannelClient::on_datagram(const Datagram& datagram, MonotonicTime now) {
  const auto decoded = decode_channel_datagram(datagram.payload);
  if (!decoded) {
    return {};
  }
  flush_deadline_ = {};
  if (decoded->header.view > group_view_) {
    group_view_ = decoded->header.view;
    sender_.set_peer_leader(decoded->header.leader_index, state_);
  }
  const SegmentHeader& segment = decoded->header.segment;
  if (segment.type == SegmentType::kSession) {
    return on_session(segment, now);
  }
  if (!state_.is_open() || segment.session != state_.session) {
    return {};
  }
  const Bytes messages = state_.apply_segment(segment, decoded->messages);
  sender_.on_segment_applied(segment, state_);
  return {.messages = messages, .commit_times = CommitTimeReader{*decoded}};
}

void ChannelClient::flush(ClockReading now) {
  flush_deadline_ = now.monotonic + kTimerInterval;
  update_saturation(now.monotonic);
  if (state_.is_open() && !sender_.flush(state_, {}, now)) {
    flush_deadline_ = now.monotonic;
  } else if (!state_.is_open() && now.monotonic >= open_deadline_) {
    sender_.send_handshake(
        {.type = SegmentType::kOpen, .session = state_.session, .offset = nonce_}, {});
    open_deadline_ = now.monotonic + kProbeInterval;
  }
}

// Saturation starts when a backlog has lasted for the timeout, and ends when there has been none
// for as long. Ending it at once would let the queue grow to its limit again and again.
void ChannelClient::update_saturation(MonotonicTime now) {
  if (now > saturation_deadline_) {
    is_saturated_ = has_backlog();
  }
  if (is_saturated_ == has_backlog()) {
    saturation_deadline_ = now + overload_timeout_;
  }
}

ChannelClient::Delivery ChannelClient::on_session(const SegmentHeader& segment, MonotonicTime now) {
  if (segment.session <= state_.session) {
    return {};
  }
  open_deadline_ = now;
  if (state_.is_open()) {
    state_ = {.session = segment.session};
    nonce_ = nonce_ % UINT64_MAX + 1;  // The next non-zero value.
    return {.is_reset = true};
  }
  state_.session = segment.session;
  if (segment.offset == nonce_) {
    state_.nonce = nonce_;
    sender_.reset_offsets();
  }
  return {};
}

}  // namespace kestrel
