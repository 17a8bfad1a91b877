#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "accounts/ledger_table.h"
#include "stream/client/position_tracker.h"

namespace kestrel {

/// The positions of the accounts that gateways have subscribed, which are those with a position
/// limit. None is stored: a service that starts copies them from a peer, or else from the journal.
class PositionCache {
 public:
  PositionCache(const NodeContext& context, const LedgerTable& ledgers, ReplicaSelector& selector);

  /// Follows LedgerTable::apply_events.
  void apply_events(EventSpan events) {
    if (!trackers_.empty()) {
      update_trackers(events);
    }
  }
  /// The ledgers have skipped events.
  void clear();

  /// Returns false if `datagram` is of another kind.
  [[nodiscard]] bool on_datagram(const Datagram& datagram, MonotonicTime now);
  /// Asks the peers which accounts they keep, until one answers or all have timed out. The service
  /// has heard the sequencer, and so knows the rule version.
  void request_list(MonotonicTime now);
  /// The ledgers are exact at `applied_sequence`.
  void on_poll(Sequence applied_sequence, MonotonicTime now);
  [[nodiscard]] bool is_idle() const;
  /// Returns whether the service has yet to get what a peer had at its start. Stopping that peer
  /// now would leave both with the journal.
  [[nodiscard]] bool is_copying() const {
    return is_copying_ &&
           (!has_list_ || !queued_account_ids_.empty() || snapshots_.has_prompt_queries());
  }

 private:
  void update_trackers(EventSpan events);
  // These return false if the message is malformed.
  bool send_positions(NodeId destination, Bytes payload);
  bool on_subscription(NodeId source, Bytes payload);
  void send_list(NodeId destination);
  void start_loads();

  NodeContext context_;
  const LedgerTable& ledgers_;
  EventRing retention_{1};
  ChainWalker walker_;
  AccountFetcher journal_;
  PositionFetcher snapshots_;
  boost::unordered_flat_map<AccountId, std::unique_ptr<PositionTracker>> trackers_;
  std::deque<AccountId> queued_account_ids_;  // Their trackers are unloaded.
  Sequence day_start_{};                      // The newest that a subscription has named.
  bool is_copying_ = true;
  bool has_list_ = false;
  std::size_t list_attempt_count_ = 0;
  MonotonicTime list_request_time_;  // Of the next.
  Metric& account_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel
