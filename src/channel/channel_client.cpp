#include "channel/channel_client.h"

#include <algorithm>
#include <utility>

namespace kestrel {

ChannelClient::ChannelClient(const NodeContext& context, NodeId group)
    : end_{std::make_unique<End>(context, group)},
      group_{get_replica(group, 0)},
      nonce_{context.nonce},
      window_bytes_{context.config.channel.window_bytes},
      overload_timeout_{context.config.gateway.overload_timeout} {}

ChannelClient::Delivery ChannelClient::on_datagram(const Datagram& datagram, MonotonicTime now) {
  const auto segment = end_->router.route_datagram(datagram, 0);
  if (!segment || get_replica(segment->get_origin(), 0) != group_) [[unlikely]] {
    return {};
  }
  if (segment->type == SegmentType::kData) [[likely]] {
    return on_data(*segment, now);
  }
  deadline_ = {};
  if (segment->type == SegmentType::kAck) {
    return {.is_reset = on_ack(*segment, now)};
  }
  const auto probe = load_value<Probe>(segment->bytes);
  end_->state.update_seen_position(probe.confirmation.own_position);
  end_->receiver.answer_probe(segment->path, probe, {});
  return {};
}

void ChannelClient::flush(ClockReading now) {
  update_saturation(now.monotonic);
  end_->state.outbound.stamp_messages(now.wall);
  const bool is_flushed = end_->sender.send_messages(
      is_open() ? end_->state.outbound.get_end_count() : 0, now.monotonic);
  end_->sender.run_timers(is_open() ? 0 : nonce_, {}, now.monotonic);
  if (end_->receiver.is_ack_due(now.monotonic)) {
    end_->receiver.send_ack({});
  }
  deadline_ = is_flushed ? std::min(end_->sender.get_deadline(), end_->receiver.get_deadline())
                         : MonotonicTime{};
}

// Saturation starts when a backlog has lasted for the timeout, and ends when there has been none
// for as long. Ending it at once would let the queue grow to its limit again and again.
void ChannelClient::update_saturation(MonotonicTime now) {
  if (now - backlog_change_time_ > overload_timeout_) {
    is_saturated_ = had_backlog_;
  }
  if (std::exchange(had_backlog_, has_backlog()) != has_backlog()) {
    backlog_change_time_ = now;
  }
}

/// A segment with one time is delivered in place, unless it fills a gap.
ChannelClient::Delivery ChannelClient::on_data(const Segment& segment, MonotonicTime now) {
  Bytes messages;
  copied_messages_.clear();
  time_changes_.clear();
  end_->receiver.on_data(segment, [&](const MessageBatch& batch) {
    if (batch.marks.empty()) {
      commit_time_ = std::max(commit_time_, batch.time);
      messages = batch.get_new_messages();
    } else {
      copy_batch(batch);
    }
    return true;
  });
  const WallTime first_time = commit_time_;
  const auto copy_kept_batch = [&](const MessageBatch& batch) {
    append_bytes(copied_messages_, std::exchange(messages, {}));
    copy_batch(batch);
    return true;
  };
  while (end_->receiver.take_kept_segment(copy_kept_batch)) {
  }
  last_messages_ = copied_messages_.empty() ? messages : copied_messages_;
  end_->state.received_count = end_->receiver.get_accepted_count();
  const bool is_flush_due = end_->receiver.is_ack_due(now);
  deadline_ = is_flush_due ? MonotonicTime{} : std::min(deadline_, end_->receiver.get_deadline());
  return {last_messages_, {last_messages_, first_time, time_changes_}};
}

void ChannelClient::copy_batch(const MessageBatch& batch) {
  Bytes marks = batch.marks;
  for (std::optional mark = TimeMark{}; mark; mark = consume_value<TimeMark>(marks)) {
    const std::size_t offset =
        std::clamp<std::size_t>(mark->offset, batch.duplicate_size, batch.messages.size());
    // The minimum keeps a malformed time from overflowing.
    const WallTime time = std::min(batch.time, WallTime::max() - 5s) + Duration{mark->delay_ns};
    commit_time_ = std::max(commit_time_, time);
    time_changes_.push_back(
        {copied_messages_.size() + offset - batch.duplicate_size, commit_time_});
  }
  append_bytes(copied_messages_, batch.get_new_messages());
}

bool ChannelClient::on_ack(const Segment& segment, MonotonicTime now) {
  ChannelState& state = end_->state;
  const auto ack = load_value<Ack>(segment.bytes);
  const bool is_own_session = is_open() && ack.session == state.session && ack.nonce == nonce_;
  if ((is_own_session && ack.received_count > state.outbound.get_end_count()) ||
      !end_->sender.on_ack(segment, now)) {
    return false;
  }
  // A group that has restarted may have a lower reading than its previous leader had.
  const bool is_same_view = std::exchange(log_time_view_, ack.view) == ack.view;
  log_time_ = is_same_view ? std::max(log_time_, ack.log_time) : ack.log_time;
  is_group_stalled_ = ack.is_stalled;
  state.update_seen_position(ack.own_position);
  if (is_own_session) {
    state.outbound.confirm_messages(ack.received_count);
  }
  if (ack.session <= state.session) {
    return false;
  }
  if (!is_open()) {  // Queued messages wait for the session.
    state.session = ack.session;
    state.nonce = ack.nonce == nonce_ ? nonce_ : 0;
    return false;
  }
  state.start_session(ack.session, 0);
  end_->receiver.restart_session();
  nonce_ = nonce_ % UINT64_MAX + 1;  // The next non-zero value.
  return true;
}

}  // namespace kestrel
