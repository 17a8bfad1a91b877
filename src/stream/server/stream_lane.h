#pragma once

#include <atomic>
#include <vector>

#include "core/cluster_config.h"
#include "core/metrics.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Selects, packs and sends the partitioned stream for the subscribers of one send lane. Except
/// where noted, only that lane's tasks call it; see Transport::run_send_task.
class StreamLane {
 public:
  StreamLane(const ClusterConfig& config, std::size_t lane_index);

  [[nodiscard]] static std::size_t get_lane_index(GatewayId gateway_id) {
    return to_underlying(gateway_id) % kSendLaneCount;
  }

  /// Owning an account that has an event also adds a gateway.
  void add_gateway(GatewayId gateway_id);
  /// Discards the unsent events. The next packets start after `after`.
  void restart_partitions(Sequence after);
  /// Queues each event for the gateways for which is_in_partition holds, and sends full bursts.
  void route_events(Transport& transport, EventSpan events);
  /// For the event loop. Returns the number for the next flush_partitions.
  [[nodiscard]] std::uint64_t request_flush() { return ++requested_flush_number_; }
  /// Sends the queued events on each link that is ready, unless a later flush has been requested.
  /// A heartbeat goes to every gateway. All events through `last` have been routed.
  void flush_partitions(Transport& transport, std::uint64_t flush_number, Sequence last,
                        bool is_heartbeat);
  /// Sends an account service those of `events`, which fill `range`, that `accounts` selects.
  void push_events(Transport& transport, NodeId service, AccountFilter accounts,
                   SequenceRange range, EventSpan events);

  // For any thread.
  /// Returns whether the last flush found a link that was not ready.
  [[nodiscard]] bool needs_flush() const { return needs_flush_; }
  [[nodiscard]] std::uint64_t get_packet_count() const { return packet_count_.get_value(); }

 private:
  struct Partition {
    bool is_active = false;
    Sequence sent_sequence{};
    std::vector<StreamEvent> events;  // Not sent yet.
  };

  void route_control_event(Transport& transport, const StreamEvent& event);
  void queue_event(Transport& transport, GatewayId gateway_id, const StreamEvent& event);
  void send_partition(Transport& transport, GatewayId gateway_id, Sequence last);

  std::size_t lane_index_;
  std::size_t max_payload_size_;
  std::size_t burst_event_count_;
  std::vector<Partition> partitions_;  // By gateway.
  std::vector<GatewayId> active_gateway_ids_;
  std::vector<StreamEvent> selected_events_;
  ByteBuffer packet_;
  alignas(128) std::atomic<std::uint64_t> requested_flush_number_ = 0;
  std::atomic<bool> needs_flush_ = false;
  Metric packet_count_{MetricType::kCounter, ""};
};

/// Returns the events with which a partition or a push leaves although its link is not ready.
[[nodiscard]] std::size_t compute_live_burst_count(const ClusterConfig& config);

}  // namespace kestrel
