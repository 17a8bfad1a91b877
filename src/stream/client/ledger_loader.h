#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "stream/account_shards.h"
#include "stream/client/chain_walker.h"
#include "stream/client/partition_state.h"
#include "stream/client/stream_listener.h"

namespace kestrel {

/// Rebuilds ledgers from an account service's snapshot and the account's later events.
class LedgerLoader {
 public:
  /// A load holds at most this many events. It walks the newer ones a second time.
  static constexpr std::size_t kMaxBufferedCount = 1 << 19;

  LedgerLoader(const NodeContext& context, const PartitionState& partition, ChainWalker& walker,
               StreamListener& listener);

  void start_load(AccountId account_id, Sequence min_sequence);
  /// Ends without a callback unless the snapshot's later events are all in retention. Background
  /// work must not query the replicas while an account service needs them to catch up.
  void start_optional_load(AccountId account_id);
  /// Takes `ledger`, which is exact at `sequence`, as the snapshot of its account's load, so that
  /// the load needs no account service. Ignores one from before a skipped part of the stream.
  void reuse_ledger(const AccountLedger& ledger, Sequence sequence);
  void cancel_load(AccountId account_id);

  /// Handles a kSnapshotReply.
  void on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);
  [[nodiscard]] bool is_idle() const { return loads_.empty(); }

 private:
  /// A load is in `queued_account_ids_`, then in `requests_`, then in `waiting_loads_`, then has a
  /// walk. While it replays onto a stale snapshot, it is in `requests_` too.
  struct Load {
    Sequence min_sequence{};  // The replay waits for the stream to reach this.
    bool is_queued = true;
    bool is_optional = false;
    bool is_replaying = false;
    Sequence snapshot_sequence{};
    AccountLedger ledger;
    ChainWalker::WalkId walk_id;
    /// Consecutive in the chain, newest first. They survive a failed walk and a newer snapshot.
    std::deque<StreamEvent> events;
    std::vector<Sequence> chain_heads;      // Of the runs that were dropped from `events`.
    std::optional<std::size_t> copy_index;  // Of the service of the last attempt.
  };

  void admit_loads(std::size_t max_count);
  void send_requests(MonotonicTime now, std::size_t max_count);
  [[nodiscard]] std::uint64_t get_lag(Sequence snapshot_sequence) const {
    return partition_.applied_sequence - std::min(snapshot_sequence, partition_.applied_sequence);
  }
  void on_snapshot(const AccountLedger& ledger, Sequence snapshot_sequence);
  void continue_replay(AccountId account_id);
  bool replay_events(Load& load);
  void start_walk(AccountId account_id, Sequence chain_head);
  void on_walk_completion(AccountId account_id, bool is_complete);
  void request_newer_snapshot(AccountId account_id);

  Transport& transport_;
  const PartitionState& partition_;
  ChainWalker& walker_;
  StreamListener& listener_;
  std::uint8_t generation_;
  AccountShards shards_;
  std::uint64_t max_fresh_lag_;  // The later events of such a snapshot are in retention.
  std::vector<std::size_t> preferred_copy_indexes_;  // By shard.
  std::unordered_map<AccountId, Load> loads_;
  /// Keeps a login storm out of the ordered containers below. Can name canceled loads.
  std::deque<AccountId> queued_account_ids_;
  RequestWindow<AccountId> requests_{2048};
  std::set<std::pair<Sequence, AccountId>> waiting_loads_;  // By Load::min_sequence.
  PollBudget budget_{5us};                                  // For each load.
  RetryTimer timer_{5ms};
  MonotonicTime poll_time_;
  std::vector<AccountLedger> reply_ledgers_;
  Metric& request_count_;
  Metric& ahead_count_;
  Metric& discard_count_;
  Metric& replayed_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel
