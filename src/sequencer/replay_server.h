#pragma once

#include <vector>

#include "sequencer/reference_log.h"
#include "sequencer/replay_queue.h"
#include "sequencer/trade_store.h"

namespace kestrel {

/// Answers retransmit, history and reference requests from any node.
class ReplayServer {
 public:
  ReplayServer(const NodeContext& context, TradeStore& store, const ReferenceLog& reference_log);

  void on_request(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now) { queue_.serve_requests(store_.get_last_sequence(), now); }

 private:
  // These return false if the request is malformed.
  bool queue_retransmit(NodeId source, Bytes payload, MonotonicTime now);
  bool queue_history(NodeId source, Bytes payload, MonotonicTime now);
  bool queue_reference(NodeId source, Bytes payload, MonotonicTime now);
  // These return their cost.
  std::size_t send_retransmit(NodeId destination, const RetransmitRequest& request);
  std::size_t send_history(NodeId destination, MonotonicTime request_time,
                           const std::vector<HistoryQuery>& queries);
  std::size_t send_reference(NodeId destination, const ReferenceRequest& request);

  Sequence collect_range(NodeId destination, SequenceRange range);
  bool collect_chain(HistoryQuery& query);
  void send_range(NodeId destination, MessageKind kind, RangeHeader header, EventSpan events);

  const ClusterConfig& config_;
  Transport& transport_;
  TradeStore& store_;
  const ReferenceLog& reference_log_;
  ReplayQueue queue_;
  std::vector<StreamEvent> events_;  // Of the reply in progress.
  Metric& retransmitted_count_;
  Metric& history_count_;
  Metric& refusal_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel
