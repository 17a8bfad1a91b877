#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "stream/client/execution_loader.h"
#include "stream/client/ledger_loader.h"
#include "stream/client/reference_loader.h"
#include "stream/client/stream_listener.h"
#include "stream/client/stream_receiver.h"
#include "stream/reference_data.h"

namespace kestrel {

/// A gateway's whole view of the trade stream. It joins the live stream, repairs gaps, and rejoins
/// by itself when a gap is unfillable or too long.
class StreamSubscriber {
 public:
  /// Beyond this lag a gateway rejoins. With the default retention that is 600 ms at the opening
  /// rate: orders have long been refused, and the gap is about to leave the replicas' memory.
  [[nodiscard]] static std::uint64_t get_max_repair_count(const StreamConfig& config) {
    return 3 * std::max(config.retention_event_count, StreamConfig{}.retention_event_count);
  }

  StreamSubscriber(const NodeContext& context, StreamListener& listener);
  StreamSubscriber(const StreamSubscriber&) = delete;
  StreamSubscriber& operator=(const StreamSubscriber&) = delete;

  /// Takes every datagram other than kChannel.
  void on_datagram(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);

  /// Returns whether the reference data has been loaded once.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  /// Returns false during silence, a backlog after a pause or a rejoin.
  [[nodiscard]] bool is_live(MonotonicTime now) const {
    return is_joined_ && receiver_.is_live(now);
  }
  /// Returns the newest sequence that is known to exist.
  [[nodiscard]] Sequence get_known_sequence() const {
    return receiver_.get_fetcher().get_last_sequence();
  }
  [[nodiscard]] Sequence get_applied_sequence() const { return partition_.applied_sequence; }
  [[nodiscard]] const ReferenceData& get_reference_data() const { return reference_data_; }

  /// Leads to one on_ledger_loaded, at an applied sequence of at least `min_sequence`: the grant's,
  /// or 0 without one. Retries until it succeeds, and replaces the account's load in progress.
  /// To reconcile an account, load it again and compare the result with the live ledger.
  void load_ledger(AccountId account_id, Sequence min_sequence = {}) {
    ledger_loader_.start_load(account_id, min_sequence);
  }
  /// See LedgerLoader::start_optional_load.
  void try_load_ledger(AccountId account_id) { ledger_loader_.start_optional_load(account_id); }
  void cancel_ledger_load(AccountId account_id) { ledger_loader_.cancel_load(account_id); }

  /// Leads to one on_executions_loaded. `chain_head` is the `last_sequence` of the account's loaded
  /// ledger. Waits for matches that have yet to reach the stream, so cancel it if the account
  /// moves.
  void load_executions(std::uint64_t tag, AccountId account_id, Sequence chain_head,
                       std::span<const ExecutionRange> ranges) {
    execution_loader_.start_load(tag, account_id, chain_head, ranges);
  }
  void cancel_execution_load(std::uint64_t tag, AccountId account_id) {
    execution_loader_.cancel_load(tag, account_id);
  }

 private:
  void dispatch_events(EventSpan events, Sequence last);
  void flush_reports();
  void deliver_events(EventSpan events);
  [[nodiscard]] bool needs_join() const;
  void complete_join(const ReferenceSnapshot& snapshot);
  void report_reset(EventSpan reference_events);

  StreamListener& listener_;
  GatewayId gateway_id_;
  std::uint64_t max_repair_count_;
  bool is_ready_ = false;
  bool is_joined_ = false;
  StreamReceiver receiver_;
  PartitionState partition_;
  ReferenceData reference_data_;
  EventRing retention_;
  ReferenceLoader reference_loader_;
  ChainWalker walker_;
  LedgerLoader ledger_loader_;
  ExecutionLoader execution_loader_;
  std::vector<StreamEvent> reports_;  // Of this partition, not delivered yet.
  Metric& reset_count_;
};

}  // namespace kestrel
