#pragma once

#include <vector>

#include "stream/server/trade_store.h"

namespace kestrel {

/// Sends the live trade stream while this replica leads. A full datagram leaves at once, a partly
/// filled one at most once per publish_interval, and a heartbeat after heartbeat_interval.
class StreamPublisher {
 public:
  StreamPublisher(const NodeContext& context, TradeStore& store);

  /// Includes a gateway in the partitioned fan-out. Owning an account that has an event does too.
  void add_gateway(GatewayId gateway_id);
  void on_poll(MonotonicTime now, bool is_leader);
  /// Continues after the store's last event. Subscribers repair what they have missed.
  void restart_stream();

 private:
  struct Partition {
    bool is_active = false;
    Sequence sent_sequence{};
    MonotonicTime heartbeat_time;
    std::vector<StreamEvent> events;  // Not sent yet.
  };

  EventSpan read_unsent_events(SequenceRange range);
  void publish_whole_stream(MonotonicTime now);
  void announce_last_sequence(MonotonicTime now);
  void send_heartbeat(MonotonicTime now);
  void send_mold_packet(EventSpan events, MonotonicTime now);
  void route_events(MonotonicTime now);
  void route_event(const StreamEvent& event, MonotonicTime now);
  void route_reference_event(const StreamEvent& event, MonotonicTime now);
  void queue_event(GatewayId gateway_id, const StreamEvent& event, MonotonicTime now);
  void flush_partitions(MonotonicTime now);
  void send_partition(GatewayId gateway_id, Sequence last, MonotonicTime now);

  NodeContext context_;
  TradeStore& store_;
  std::size_t mold_capacity_;
  std::size_t partition_capacity_;
  bool is_leader_ = false;
  Sequence sent_sequence_{};
  MonotonicTime flush_time_;
  MonotonicTime heartbeat_time_;
  ByteBuffer packet_;
  Sequence routed_sequence_{};
  MonotonicTime partition_flush_time_;
  std::vector<Partition> partitions_;  // By gateway.
  std::vector<GatewayId> active_gateway_ids_;
  Metric& packet_count_;
};

}  // namespace kestrel
