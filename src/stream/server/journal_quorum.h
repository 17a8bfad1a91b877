#pragma once

#include <array>

#include "core/node_context.h"
#include "stream/server/trade_store.h"

namespace kestrel {

/// Finds out whether two replicas' trade journals durably hold the events from this replica's last
/// checkpoint through a sequence.
class JournalQuorum {
 public:
  JournalQuorum(const NodeContext& context, TradeStore& store);

  /// Poll it until it returns true. Meanwhile this replica asks its peers and also copies the
  /// events itself, so one reachable peer that has them suffices.
  [[nodiscard]] bool is_durable_through(Sequence sequence);

  /// Handles a kJournalStatus.
  void on_status(const Datagram& datagram);
  void on_poll(MonotonicTime now);

 private:
  void send_status(NodeId peer, Sequence required_sequence);

  NodeId node_id_;
  Transport& transport_;
  TradeStore& store_;
  Sequence required_sequence_{};
  bool is_waiting_ = false;
  MonotonicTime request_time_;
  std::array<SequenceRange, kReplicaCount> synced_ranges_{};  // Since `required_sequence_` was set.
  Metric& malformed_count_;
};

}  // namespace kestrel
