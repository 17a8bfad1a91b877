#include "stream/server/stream_publisher.h"

#include <algorithm>
#include <utility>

#include "stream/send_array.h"
#include "wire/mold.h"

namespace kestrel {
namespace {

// A poll sends the events that are new, and this many of a backlog.
constexpr std::size_t kMaxBacklogCountPerPoll = 4096;
// Current subscribers get nothing new while a new leader repeats events, so one that is further
// behind than this repairs its gap by itself.
constexpr std::uint64_t kMaxRepeatedEventCount = 1 << 16;
// After a longer interruption, the subscribers have fetched the events from the backups.
constexpr std::uint64_t kMaxResumedEventCount = 1 << 18;
// A leader publishes a round trip after its backups apply. This is 7 ms at the opening rate.
constexpr std::uint64_t kMaxUnpublishedCount = 1 << 13;

}  // namespace

StreamPublisher::StreamPublisher(const NodeContext& context, const TradeStore& store,
                                 const SubscriberTable& subscribers)
    : context_{context},
      store_{store},
      subscribers_{subscribers},
      is_partitioned_{context.config.stream.fanout == StreamFanout::kPartitioned},
      mold_capacity_{get_mold_capacity(context_.config.get_max_payload_size())},
      burst_event_count_{compute_live_burst_count(context.config)},
      pushed_sequences_(is_partitioned_ ? context.config.account_service_count : 0, kMaxSequence),
      shards_{context.config},
      packet_count_{context.metrics.add_counter("stream_published_packets_total",
                                                "Live stream packets or bursts, with heartbeats")},
      lag_gauge_{context.metrics.add_gauge("stream_unpublished_events",
                                           "Events that the leader has applied but not sent")} {
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    lanes_[index] = std::make_shared<StreamLane>(context.config, index);
  }
}

void StreamPublisher::run_in_lane(std::size_t lane_index, auto task) {
  if (!context_.transport.has_send_lanes()) {
    return task(*lanes_[lane_index], context_.transport);  // A SendTask would allocate.
  }
  context_.transport.run_send_task(
      lane_index, [lane = lanes_[lane_index], task = std::move(task)](Transport& transport) {
        task(*lane, transport);
      });
}

void StreamPublisher::on_status_request(NodeId source, const StatusRequest& request) {
  const SequenceRange recent_range = store_.get_recent_range();
  if (awaited_subscribers_.erase(source) > 0 && request.known_sequence >= recent_range.after &&
      request.known_sequence + store_.scale_count(kMaxRepeatedEventCount) >= recent_range.last) {
    sent_sequence_ = std::min(sent_sequence_, request.known_sequence);
  }
  if (source.role == Role::kGateway) {
    const GatewayId gateway_id{source.index};
    if (is_partitioned_ && added_gateway_ids_.insert(gateway_id).second) {
      run_in_lane(StreamLane::get_lane_index(gateway_id),
                  [=](StreamLane& lane, Transport&) { lane.add_gateway(gateway_id); });
    }
  } else if (source.index < pushed_sequences_.size()) {
    Sequence& pushed_sequence = pushed_sequences_[source.index];
    const Sequence sent_sequence = pushed_sequence == kMaxSequence ? Sequence{} : pushed_sequence;
    pushed_sequence =
        request.needs_push ? std::max(sent_sequence, request.known_sequence) : kMaxSequence;
    // This follows the pushes, so it exposes the loss of the last one.
    if (request.needs_push && request.known_sequence < sent_sequence) {
      push_range(source, {sent_sequence, sent_sequence}, {});
    }
  }
}

void StreamPublisher::on_poll(MonotonicTime now, bool is_leader, std::uint64_t view) {
  const Sequence last = store_.get_last_sequence();
  const std::size_t max_count =
      last - std::min(std::exchange(polled_sequence_, last), last) + kMaxBacklogCountPerPoll;
  poll_time_ = now;
  has_deferred_work_ = false;
  push_to_services(max_count);
  if (view == 0 && !is_leader) {
    inherited_sequence_ = last;
  }
  // In one view nobody else publishes, so a leader that a stall left unconfirmed continues.
  if (std::exchange(is_leader_, is_leader) != is_leader && is_leader &&
      (std::exchange(view_, view) != view ||
       sent_sequence_ + store_.scale_count(kMaxResumedEventCount) < last)) {
    ask_subscribers(now);
  }
  if (!is_leader ||
      (answer_deadline_ && now < *answer_deadline_ && !awaited_subscribers_.empty())) {
    return;
  }
  const Sequence memory_start = store_.get_recent_range().after;
  if (!awaited_subscribers_.empty()) [[unlikely]] {
    const std::uint64_t count =
        last - std::min(last, inherited_sequence_) + store_.scale_count(kMaxUnpublishedCount);
    sent_sequence_ = std::min(
        sent_sequence_,
        last - std::min({count, store_.scale_count(kMaxRepeatedEventCount), last - memory_start}));
  }
  if (answer_deadline_ || sent_sequence_ < memory_start) [[unlikely]] {
    restart_stream(std::max(sent_sequence_, memory_start));
  }
  const Sequence step_end = std::min(last, sent_sequence_ + max_count);
  if (is_partitioned_) {
    publish_partitions(step_end, now);
  } else {
    publish_whole_stream(step_end, now);
  }
  if (now >= heartbeat_time_) {
    send_heartbeat(now);
  }
  has_deferred_work_ = has_deferred_work_ || sent_sequence_ < last;
  lag_gauge_.set(last - sent_sequence_);
}

void StreamPublisher::send_backlog() {
  if (store_.get_last_sequence() - polled_sequence_ >= store_.get_capacity() / 2) {
    on_poll(poll_time_, is_leader_, view_.value_or(0));
  }
}

/// Partitions get their heartbeats with the account services', so that an idle leader wakes once.
MonotonicTime StreamPublisher::get_next_deadline() const {
  return is_leader_ ? answer_deadline_.value_or(heartbeat_time_) : MonotonicTime::max();
}

void StreamPublisher::ask_subscribers(MonotonicTime now) {
  sent_sequence_ = store_.get_last_sequence();
  answer_deadline_ = now + kAnswerTimeout;
  awaited_subscribers_.clear();
  subscribers_.visit_subscribers([&](NodeId node_id) {
    if (!is_partitioned_ || node_id.role == Role::kGateway) {
      awaited_subscribers_.insert(node_id);
      context_.transport.send(node_id, MessageKind::kStatusReply,
                              to_bytes(StatusReply{.is_solicitation = true}), {});
    }
  });
}

void StreamPublisher::restart_stream(Sequence after) {
  answer_deadline_.reset();
  awaited_subscribers_.clear();
  sent_sequence_ = after;
  heartbeat_time_ = {};
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    run_in_lane(index, [=](StreamLane& lane, Transport&) { lane.restart_partitions(after); });
  }
}

/// Returns a prefix of `range`, which is in memory.
EventSpan StreamPublisher::find_events(SequenceRange range) const {
  EventSpan events = store_.find_recent_events(range.after + 1);
  return consume_prefix(events, range.get_count());
}

void StreamPublisher::publish_whole_stream(Sequence last, MonotonicTime now) {
  const bool is_ready = sent_sequence_ < last &&
                        context_.transport.is_link_ready(kAllSubscribers, Urgency::kResponse);
  while (last - sent_sequence_ >= (is_ready ? 1 : mold_capacity_)) {
    const EventSpan events =
        find_events({sent_sequence_, std::min(last, sent_sequence_ + mold_capacity_)});
    send_mold_packet(sent_sequence_, events, now);
    sent_sequence_ = events.back().sequence;
  }
}

/// With partitions, each account service selects a backup to send it its shard. That spares
/// the leader two thirds of its bytes, and the service a round trip for each window of events.
void StreamPublisher::push_to_services(std::size_t max_count) {
  const SequenceRange recent_range = store_.get_recent_range();
  for (std::size_t index = 0; index < pushed_sequences_.size(); ++index) {
    Sequence& pushed_sequence = pushed_sequences_[index];
    const NodeId service = make_account_service_node(index);
    if (pushed_sequence >= recent_range.last) {
      continue;
    }
    if (!subscribers_.is_subscribed(service)) {
      pushed_sequence = kMaxSequence;
      continue;
    }
    pushed_sequence = pushed_sequence < recent_range.after ? recent_range.last : pushed_sequence;
    const EventSpan events = find_events({pushed_sequence, pushed_sequence + max_count});
    if (events.size() >= burst_event_count_ ||
        context_.transport.is_link_ready(service, Urgency::kBackground)) {
      const SequenceRange range{pushed_sequence, pushed_sequence + events.size()};
      push_range(service, range, events);
      pushed_sequence = range.last;
    }
    has_deferred_work_ = has_deferred_work_ || pushed_sequence < recent_range.last;
  }
}

/// Repeats the last event, because only a message can carry the transport's trailer.
void StreamPublisher::send_heartbeat(MonotonicTime now) {
  const EventSpan events = find_events({sent_sequence_ - 1, sent_sequence_});
  send_mold_packet(sent_sequence_ - events.size(), events, now);
}

void StreamPublisher::send_mold_packet(Sequence after, EventSpan events, MonotonicTime now) {
  encode_mold_packet(after, events, context_.config.get_max_payload_size(), packet_);
  if (is_partitioned_) {
    for (std::size_t index = 0; index < context_.config.account_service_count; ++index) {
      context_.transport.send(make_account_service_node(index), MessageKind::kStream, {}, packet_);
    }
  } else {
    context_.transport.send(kAllSubscribers, MessageKind::kStream, {}, packet_);
  }
  heartbeat_time_ = now + context_.config.stream.heartbeat_interval;
  packet_count_.add();
}

void StreamPublisher::push_range(NodeId service, SequenceRange range, EventSpan events) {
  const AccountFilter accounts = shards_.get_filter(service);
  const auto owner = events.empty() ? nullptr : store_.share_recent_events(range.last);
  run_in_lane(accounts.remainder % kSendLaneCount,
              [service, accounts, range, events, owner](StreamLane& lane, Transport& transport) {
                lane.push_events(transport, service, accounts, range, events);
              });
}

void StreamPublisher::publish_partitions(Sequence last, MonotonicTime now) {
  const bool has_new_events = sent_sequence_ < last;
  while (sent_sequence_ < last) {
    const EventSpan events = find_events({sent_sequence_, last});
    sent_sequence_ = sent_sequence_ + events.size();
    for (std::size_t index = 0; index < lanes_.size(); ++index) {
      run_in_lane(index, [events, owner = store_.share_recent_events(sent_sequence_)](
                             StreamLane& lane, Transport& transport) {
        lane.route_events(transport, events);
      });
    }
  }
  const bool is_heartbeat = now >= heartbeat_time_;
  std::uint64_t lane_packet_count = 0;
  for (std::size_t index = 0; index < lanes_.size(); ++index) {
    if (has_new_events || is_heartbeat || lanes_[index]->needs_flush()) {
      run_in_lane(index, [number = lanes_[index]->request_flush(), last = sent_sequence_,
                          is_heartbeat](StreamLane& lane, Transport& transport) {
        lane.flush_partitions(transport, number, last, is_heartbeat);
      });
    }
    has_deferred_work_ = has_deferred_work_ || lanes_[index]->needs_flush();
    lane_packet_count += lanes_[index]->get_packet_count();
  }
  packet_count_.add(lane_packet_count - std::exchange(lane_packet_count_, lane_packet_count));
}

}  // namespace kestrel
