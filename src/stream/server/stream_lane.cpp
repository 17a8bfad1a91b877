#include "stream/server/stream_lane.h"

#include <array>

#include "stream/client/range_fetcher.h"
#include "stream/send_array.h"
#include "stream/server/event_selection.h"
#include "stream/server/send_range.h"

namespace kestrel {

// At a small MTU, the datagrams of a burst leave in one system call.
std::size_t compute_live_burst_count(const ClusterConfig& config) {
  return compute_burst_event_count(config, 512);
}

StreamLane::StreamLane(const ClusterConfig& config, std::size_t lane_index)
    : lane_index_{lane_index},
      max_payload_size_{config.get_max_payload_size()},
      burst_event_count_{compute_live_burst_count(config)},
      partitions_(kMaxGatewayCount) {}

void StreamLane::add_gateway(GatewayId gateway_id) {
  const std::size_t index = to_underlying(gateway_id);
  if (index < partitions_.size() && !partitions_[index].is_active) {
    partitions_[index].is_active = true;
    active_gateway_ids_.push_back(gateway_id);
  }
}

void StreamLane::restart_partitions(Sequence after) {
  for (Partition& partition : partitions_) {
    partition = {.is_active = partition.is_active, .sent_sequence = after};
  }
}

void StreamLane::route_events(Transport& transport, EventSpan events) {
  // The selection has no branch, which would be unpredictable, so its cache misses overlap.
  std::array<const StreamEvent*, 128> selected_events;
  while (!events.empty()) {
    std::size_t count = 0;
    for (const StreamEvent& event : consume_prefix(events, selected_events.size())) {
      selected_events[count] = &event;
      count += std::size_t{get_lane_index(event.owner) == lane_index_} |
               std::size_t{event.type != EventType::kTradeReport};
    }
    for (const StreamEvent* event : std::span{selected_events}.first(count)) {
      if (event->type == EventType::kTradeReport) [[likely]] {
        queue_event(transport, event->owner, *event);
      } else {
        route_control_event(transport, *event);
      }
    }
  }
}

void StreamLane::route_control_event(Transport& transport, const StreamEvent& event) {
  if (!is_reference_event(event)) {
    const GatewayId previous_owner = get_previous_owner(event);
    if (get_lane_index(event.owner) == lane_index_) {
      queue_event(transport, event.owner, event);
    }
    if (previous_owner != event.owner && get_lane_index(previous_owner) == lane_index_) {
      queue_event(transport, previous_owner, event);
    }
    return;
  }
  for (const GatewayId gateway_id : active_gateway_ids_) {
    queue_event(transport, gateway_id, event);
  }
  for (Partition& partition : partitions_) {
    if (!partition.is_active) {
      partition.sent_sequence = event.sequence;  // Its first packet must not cover this event.
    }
  }
}

[[gnu::always_inline]] inline void StreamLane::queue_event(Transport& transport,
                                                           GatewayId gateway_id,
                                                           const StreamEvent& event) {
  if (to_underlying(gateway_id) >= kMaxGatewayCount) {
    return;
  }
  std::vector<StreamEvent>& events = partitions_[to_underlying(gateway_id)].events;
  if (events.empty()) [[unlikely]] {
    add_gateway(gateway_id);
  }
  events.push_back(event);
  // The hardware prefetcher cannot follow fifty interleaved buffers.
  __builtin_prefetch(events.data() + std::min(events.size() + 2, events.capacity()), 1);
  if (events.size() == burst_event_count_) {
    send_partition(transport, gateway_id, event.sequence);
  }
}

void StreamLane::flush_partitions(Transport& transport, std::uint64_t flush_number, Sequence last,
                                  bool is_heartbeat) {
  if (!is_heartbeat && flush_number < requested_flush_number_) {
    return;  // A lane that is behind catches up with larger packets.
  }
  bool has_unsent_events = false;
  for (const GatewayId gateway_id : active_gateway_ids_) {
    const Partition& partition = partitions_[to_underlying(gateway_id)];
    if (is_heartbeat ||
        (!partition.events.empty() &&
         transport.is_link_ready(make_gateway_node(gateway_id), Urgency::kResponse))) {
      send_partition(transport, gateway_id, last);
    }
    has_unsent_events = has_unsent_events || !partition.events.empty();
  }
  needs_flush_.store(has_unsent_events, std::memory_order_relaxed);
}

void StreamLane::push_events(Transport& transport, NodeId service, AccountFilter accounts,
                             SequenceRange range, EventSpan events) {
  send_range({transport, max_payload_size_, packet_}, service, MessageKind::kStream,
             {.range = range}, filter_events(events, {.accounts = accounts}, selected_events_));
}

void StreamLane::send_partition(Transport& transport, GatewayId gateway_id, Sequence last) {
  Partition& partition = partitions_[to_underlying(gateway_id)];
  const RangeHeader header{.range = {partition.sent_sequence, last}, .last_sequence = last};
  send_range({transport, max_payload_size_, packet_}, make_gateway_node(gateway_id),
             MessageKind::kStream, header, partition.events);
  partition.events.clear();
  partition.sent_sequence = last;
  packet_count_.add();
}

}  // namespace kestrel
