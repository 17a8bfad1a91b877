#pragma once

#include <vector>

#include "stream/journal/account_lookup.h"
#include "stream/server/event_selection.h"
#include "stream/server/journal_read_queue.h"
#include "stream/server/journal_repairer.h"
#include "stream/server/replay_queue.h"
#include "stream/server/stream_state.h"
#include "stream/server/trade_store.h"

namespace kestrel {

/// Answers retransmit, history, reference and account requests from any node. The event loop serves
/// what is in memory, in bounded steps, and leaves older events to the JournalReadQueue.
class ReplayServer {
 public:
  ReplayServer(const NodeContext& context, TradeStore& store, JournalReadQueue& reads,
               JournalRepairer& repairer, const StreamState& state);

  void on_request(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now) {
    poll_time_ = now;
    queue_.serve_requests(store_.get_last_sequence(), now);
  }
  [[nodiscard]] bool is_idle() const { return queue_.is_empty(); }

 private:
  /// The part of a history request that is still to be answered.
  struct HistoryTask {
    NodeId source;
    MonotonicTime request_time;
    MonotonicTime arrival_time;
    std::vector<HistoryQuery> queries;
  };

  // These return false if the request is malformed.
  bool queue_retransmit(NodeId source, Bytes payload, MonotonicTime now);
  bool queue_history(NodeId source, Bytes payload, MonotonicTime now);
  bool queue_reference(NodeId source, Bytes payload, MonotonicTime now);
  bool read_account(NodeId source, Bytes payload, MonotonicTime now);
  // These return their cost.
  std::size_t send_retransmit(NodeId destination, RangeHeader header, EventFilter filter);
  std::size_t send_history(HistoryTask task);
  std::size_t send_reference(NodeId destination, const ReferenceRequest& request);

  void queue_history_task(const HistoryTask& task);
  void read_journaled_range(NodeId destination, RangeHeader header, EventFilter filter);
  void read_journaled_chains(HistoryTask task);
  void send_account_reply(NodeId destination, const AccountRequest& request,
                          const AccountLookup& lookup);
  [[nodiscard]] RangeStatus get_refusal_status(Sequence sequence) const;
  /// Returns the end of the trimming or the lost range that contains `sequence`.
  [[nodiscard]] std::optional<Sequence> find_final_refusal_end(Sequence sequence) const;
  [[nodiscard]] bool is_retained(Sequence sequence) const;
  void refuse_range(NodeId destination, RangeHeader header);
  void refuse_queries(const HistoryTask& task);
  void send_history_events(const HistoryTask& task, const std::vector<StreamEvent>& events);
  [[nodiscard]] std::optional<GatewayId> get_partition(NodeId destination) const;
  void send_range(NodeId destination, MessageKind kind, RangeHeader header, EventSpan events);

  NodeContext context_;
  const TradeStore& store_;
  const JournalCatalog& catalog_;
  JournalReadQueue& reads_;
  JournalRepairer& repairer_;
  const StreamState& state_;
  ReplayQueue queue_;
  MonotonicTime poll_time_;
  std::vector<StreamEvent> events_;  // Of the reply in progress.
  std::vector<StreamEvent> selected_events_;
  ByteBuffer packet_;
  Metric& retransmitted_count_;
  Metric& history_count_;
  Metric& refusal_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel
