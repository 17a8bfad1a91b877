#include "stream/server/stream_publisher.h"

#include <algorithm>
#include <utility>

#include "stream/send_array.h"
#include "stream/server/event_selection.h"
#include "stream/server/send_range.h"
#include "wire/mold.h"

namespace kestrel {
namespace {

// At a small MTU, the datagrams of a burst leave in one system call.
constexpr std::size_t kPartitionBurstEventCount = 512;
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
      partition_capacity_{compute_burst_event_count(context.config, kPartitionBurstEventCount)},
      partitions_(kMaxGatewayCount),
      pushed_sequences_(is_partitioned_ ? context.config.account_service_count : 0, kMaxSequence),
      shards_{context.config},
      packet_count_{context.metrics.add_counter("stream_published_packets_total",
                                                "Live stream packets or bursts, with heartbeats")},
      lag_gauge_{context.metrics.add_gauge("stream_unpublished_events",
                                           "Events that the leader has applied but not sent")} {}

void StreamPublisher::on_status_request(NodeId source, const StatusRequest& request) {
  const SequenceRange recent_range = store_.get_recent_range();
  if (awaited_subscribers_.erase(source) > 0 && request.known_sequence >= recent_range.after &&
      request.known_sequence + store_.scale_count(kMaxRepeatedEventCount) >= recent_range.last) {
    sent_sequence_ = std::min(sent_sequence_, request.known_sequence);
  }
  if (source.role == Role::kGateway) {
    add_gateway(GatewayId{source.index});
  } else if (source.index < pushed_sequences_.size()) {
    Sequence& pushed_sequence = pushed_sequences_[source.index];
    const Sequence sent_sequence = pushed_sequence == kMaxSequence ? Sequence{} : pushed_sequence;
    pushed_sequence =
        request.needs_push ? std::max(sent_sequence, request.known_sequence) : kMaxSequence;
    // This follows the pushes, so it exposes the loss of the last one.
    if (request.needs_push && request.known_sequence < sent_sequence) {
      send_range(context_, source, MessageKind::kStream, {.range = {sent_sequence, sent_sequence}},
                 {}, packet_);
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
      (std::exchange(view_, view) != view || sent_sequence_ + store_.scale_count(kMaxResumedEventCount) < last)) {
    ask_subscribers(now);
  }
  if (!is_leader ||
      (answer_deadline_ && now < *answer_deadline_ && !awaited_subscribers_.empty())) {
    return;
  }
  const Sequence memory_start = store_.get_recent_range().after;
  if (!awaited_subscribers_.empty()) [[unlikely]] {
    const std::uint64_t count = last - std::min(last, inherited_sequence_) + store_.scale_count(kMaxUnpublishedCount);
    sent_sequence_ = std::min(
        sent_sequence_, last - std::min({count, store_.scale_count(kMaxRepeatedEventCount), last - memory_start}));
  }
  if (answer_deadline_ || sent_sequence_ < memory_start) [[unlikely]] {
    restart_stream(std::max(sent_sequence_, memory_start));
  }
  const Sequence step_end = std::min(last, sent_sequence_ + max_count);
  if (is_partitioned_) {
    route_events(step_end);
    flush_partitions(now);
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
  for (Partition& partition : partitions_) {
    partition = {.is_active = partition.is_active, .sent_sequence = after};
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
    if (events.size() >= partition_capacity_ ||
        context_.transport.is_link_ready(service, Urgency::kBackground)) {
      const SequenceRange range{pushed_sequence, pushed_sequence + events.size()};
      const EventFilter filter{.accounts = shards_.get_filter(service)};
      send_range(context_, service, MessageKind::kStream, {.range = range},
                 filter_events(events, filter, shard_events_), packet_);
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

/// Owning an account that has an event also includes a gateway in the partitioned fan-out.
void StreamPublisher::add_gateway(GatewayId gateway_id) {
  const std::size_t index = to_underlying(gateway_id);
  if (index < partitions_.size() && !partitions_[index].is_active) {
    partitions_[index].is_active = true;
    active_gateway_ids_.push_back(gateway_id);
  }
}

void StreamPublisher::route_events(Sequence last) {
  while (sent_sequence_ < last) {
    const EventSpan events = find_events({sent_sequence_, last});
    for (const StreamEvent& event : events) {
      route_event(event);
    }
    sent_sequence_ = events.back().sequence;
  }
}

/// Queues `event` for each gateway for which is_in_partition holds.
[[gnu::always_inline]] inline void StreamPublisher::route_event(const StreamEvent& event) {
  if (is_reference_event(event)) [[unlikely]] {
    route_reference_event(event);
    return;
  }
  queue_event(event.owner, event);
  if (const GatewayId previous_owner = get_previous_owner(event); previous_owner != event.owner) {
    queue_event(previous_owner, event);
  }
}

void StreamPublisher::route_reference_event(const StreamEvent& event) {
  for (const GatewayId gateway_id : active_gateway_ids_) {
    queue_event(gateway_id, event);
  }
  for (Partition& partition : partitions_) {
    if (!partition.is_active) {
      partition.sent_sequence = event.sequence;  // Its first packet must not cover this event.
    }
  }
}

[[gnu::always_inline]] inline void StreamPublisher::queue_event(GatewayId gateway_id,
                                                                const StreamEvent& event) {
  if (to_underlying(gateway_id) >= kMaxGatewayCount) {
    return;
  }
  std::vector<StreamEvent>& events = partitions_[to_underlying(gateway_id)].events;
  if (events.empty()) [[unlikely]] {
    add_gateway(gateway_id);
  }
  events.push_back(event);
  // The hardware prefetcher cannot follow a hundred interleaved buffers.
  __builtin_prefetch(events.data() + std::min(events.size() + 2, events.capacity()), 1);
  if (events.size() == partition_capacity_) {
    send_partition(gateway_id, event.sequence);
  }
}

void StreamPublisher::flush_partitions(MonotonicTime now) {
  const bool is_heartbeat_due = now >= heartbeat_time_;
  for (const GatewayId gateway_id : active_gateway_ids_) {
    const Partition& partition = partitions_[to_underlying(gateway_id)];
    if (is_heartbeat_due ||
        (!partition.events.empty() &&
         context_.transport.is_link_ready(make_gateway_node(gateway_id), Urgency::kResponse))) {
      send_partition(gateway_id, sent_sequence_);
    }
    has_deferred_work_ = has_deferred_work_ || !partition.events.empty();
  }
}

void StreamPublisher::send_partition(GatewayId gateway_id, Sequence last) {
  Partition& partition = partitions_[to_underlying(gateway_id)];
  const RangeHeader header{.range = {partition.sent_sequence, last}, .last_sequence = last};
  send_range(context_, make_gateway_node(gateway_id), MessageKind::kStream, header,
             partition.events, packet_);
  partition.events.clear();
  partition.sent_sequence = last;
  packet_count_.add();
}

}  // namespace kestrel
