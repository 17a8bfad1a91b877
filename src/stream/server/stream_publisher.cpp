#include "stream/server/stream_publisher.h"

#include <algorithm>

#include "stream/server/send_range.h"
#include "wire/mold.h"

namespace kestrel {
namespace {

// Lengthens publish_interval for a large fleet, to 50,000 partly filled datagrams a second.
constexpr Duration kMinIntervalPerGateway = 20us;
// Each announcement causes a request, of which an account service has only 32 in flight.
constexpr Duration kMinAnnouncementInterval = 2ms;
// At a small MTU, the datagrams of a burst leave in one system call.
constexpr std::size_t kPartitionBurstEventCount = 512;

}  // namespace

StreamPublisher::StreamPublisher(const NodeContext& context, TradeStore& store)
    : context_{context},
      store_{store},
      mold_capacity_{get_mold_capacity(context_.config.get_max_payload_size())},
      partition_capacity_{compute_burst_event_count(context.config, kPartitionBurstEventCount)},
      partitions_(kMaxGatewayCount),
      packet_count_{context.metrics.add_counter(
          "stream_published_packets_total", "Live stream packets or bursts, with heartbeats")} {}

void StreamPublisher::add_gateway(GatewayId gateway_id) {
  const std::size_t index = to_underlying(gateway_id);
  if (index < partitions_.size() && !partitions_[index].is_active) {
    partitions_[index].is_active = true;
    active_gateway_ids_.push_back(gateway_id);
  }
}

void StreamPublisher::on_poll(MonotonicTime now, bool is_leader) {
  const bool was_leader = std::exchange(is_leader_, is_leader);
  if (!is_leader) {
    return;
  }
  if (!was_leader) {
    restart_stream();
  }
  if (context_.config.stream.fanout == StreamFanout::kPartitioned) {
    route_events(now);
    flush_partitions(now);
    announce_last_sequence(now);
  } else {
    publish_whole_stream(now);
  }
}

void StreamPublisher::restart_stream() {
  sent_sequence_ = store_.get_last_sequence();
  routed_sequence_ = sent_sequence_;
  heartbeat_time_ = {};
  for (Partition& partition : partitions_) {
    partition = {.is_active = partition.is_active, .sent_sequence = sent_sequence_};
  }
}

/// Only a failed disk makes unsent events unreadable. Subscribers then get them from a backup.
EventSpan StreamPublisher::read_unsent_events(SequenceRange range) {
  const EventSpan events = store_.read_events(range);
  if (events.empty()) [[unlikely]] {
    restart_stream();
  }
  return events;
}

void StreamPublisher::publish_whole_stream(MonotonicTime now) {
  const Sequence last = store_.get_last_sequence();
  const std::size_t min_count = now >= flush_time_ ? 1 : mold_capacity_;
  while (last - sent_sequence_ >= min_count) {
    const SequenceRange range{sent_sequence_, std::min(last, sent_sequence_ + mold_capacity_)};
    send_mold_packet(read_unsent_events(range), now);
    flush_time_ = now + context_.config.stream.publish_interval;
  }
  if (now >= heartbeat_time_) {
    send_heartbeat(now);
  }
}

/// Account services need every event. They fetch them from the backups, which halves the bytes that
/// the leader sends.
void StreamPublisher::announce_last_sequence(MonotonicTime now) {
  if (now >= (sent_sequence_ < routed_sequence_ ? flush_time_ : heartbeat_time_)) {
    sent_sequence_ = routed_sequence_;
    flush_time_ = now + std::max(context_.config.stream.publish_interval, kMinAnnouncementInterval);
    send_heartbeat(now);
  }
}

/// Repeats the last event, because only a message can carry the transport's trailer.
void StreamPublisher::send_heartbeat(MonotonicTime now) {
  const EventSpan events = store_.read_events({sent_sequence_ - 1, sent_sequence_});
  sent_sequence_ = sent_sequence_ - events.size();
  send_mold_packet(events, now);
}

void StreamPublisher::send_mold_packet(EventSpan events, MonotonicTime now) {
  encode_mold_packet(sent_sequence_, events, context_.config.get_max_payload_size(), packet_);
  if (context_.config.stream.fanout == StreamFanout::kPartitioned) {
    for (std::size_t index = 0; index < context_.config.account_service_count; ++index) {
      context_.transport.send(make_account_service_node(index), MessageKind::kStream, {}, packet_);
    }
  } else {
    context_.transport.send(kAllSubscribers, MessageKind::kStream, {}, packet_);
  }
  sent_sequence_ = sent_sequence_ + events.size();
  heartbeat_time_ = now + context_.config.stream.heartbeat_interval;
  packet_count_.add();
}

void StreamPublisher::route_events(MonotonicTime now) {
  const Sequence last = store_.get_last_sequence();
  while (routed_sequence_ < last) {
    const EventSpan events = read_unsent_events({routed_sequence_, last});
    for (const StreamEvent& event : events) {
      route_event(event, now);
    }
    routed_sequence_ = routed_sequence_ + events.size();
  }
}

/// Queues `event` for each gateway for which is_in_partition holds.
[[gnu::always_inline]] inline void StreamPublisher::route_event(const StreamEvent& event,
                                                                MonotonicTime now) {
  if (is_reference_event(event)) [[unlikely]] {
    route_reference_event(event, now);
    return;
  }
  queue_event(event.owner, event, now);
  if (const GatewayId previous_owner = get_previous_owner(event); previous_owner != event.owner) {
    queue_event(previous_owner, event, now);
  }
}

void StreamPublisher::route_reference_event(const StreamEvent& event, MonotonicTime now) {
  for (const GatewayId gateway_id : active_gateway_ids_) {
    queue_event(gateway_id, event, now);
  }
  for (Partition& partition : partitions_) {
    if (!partition.is_active) {
      partition.sent_sequence = event.sequence;  // Its first packet must not cover this event.
    }
  }
}

[[gnu::always_inline]] inline void StreamPublisher::queue_event(GatewayId gateway_id,
                                                                const StreamEvent& event,
                                                                MonotonicTime now) {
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
    send_partition(gateway_id, event.sequence, now);
  }
}

void StreamPublisher::flush_partitions(MonotonicTime now) {
  if (now < partition_flush_time_) {
    return;
  }
  const Duration min_interval = kMinIntervalPerGateway * std::ssize(active_gateway_ids_);
  partition_flush_time_ = now + std::max(context_.config.stream.publish_interval, min_interval);
  for (const GatewayId gateway_id : active_gateway_ids_) {
    const Partition& partition = partitions_[to_underlying(gateway_id)];
    if (!partition.events.empty() || now >= partition.heartbeat_time) {
      send_partition(gateway_id, routed_sequence_, now);
    }
  }
}

void StreamPublisher::send_partition(GatewayId gateway_id, Sequence last, MonotonicTime now) {
  Partition& partition = partitions_[to_underlying(gateway_id)];
  const RangeHeader header{.range = {partition.sent_sequence, last}, .last_sequence = last};
  send_range(context_, make_gateway_node(gateway_id), MessageKind::kStream, header,
             partition.events);
  partition.events.clear();
  partition.sent_sequence = last;
  partition.heartbeat_time = now + context_.config.stream.heartbeat_interval;
  packet_count_.add();
}

}  // namespace kestrel
