#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/node_context.h"
#include "stream/account_ledger.h"
#include "stream/account_shards.h"
#include "stream/client/request_window.h"
#include "stream/client/retry_timer.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// The ledgers of the accounts that existed at `first_sequence`. Each is exact at some sequence
/// from `first_sequence` through `last_sequence`, so replaying that range makes them one snapshot.
struct LedgerCopy {
  Sequence first_sequence{};
  Sequence last_sequence{};
  std::vector<AccountLedger> ledgers;
};

/// Sends `ledgers` in as many kSnapshotReply datagrams as they need, and at least one.
void send_ledgers(const NodeContext& context, NodeId destination, SnapshotReply header,
                  std::span<const AccountLedger> ledgers);
/// Answers `request` from a shard's `ledgers`. Returns the number of ledgers sent.
std::size_t send_ledger_page(const NodeContext& context, NodeId destination,
                             const LedgerPageRequest& request, Sequence sequence,
                             std::span<const AccountLedger> ledgers);

/// Pages once through the ledgers of one shard, whose account services keep applying events
/// meanwhile.
class LedgerTransfer {
 public:
  /// Asks each service of `shard` in turn, except `context.node_id`. One that is behind
  /// `min_sequence` counts as silent.
  LedgerTransfer(const NodeContext& context, std::uint32_t shard, Sequence min_sequence);

  /// Also asks the other shards' services, which answer from a checkpoint that precedes a split,
  /// and the sequencer's replicas, which answer from their LedgerBackup. The request then ends with
  /// the shard's number, which makes release 0.4.0 ignore it.
  void add_stored_sources();

  [[nodiscard]] bool is_source(NodeId node_id) const {
    return std::ranges::find(sources_, node_id) != sources_.end();
  }
  /// Handles a kSnapshotReply to this transfer's requests. Returns the copy, once, when complete.
  [[nodiscard]] std::optional<LedgerCopy> on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);

 private:
  void start_copy(const SnapshotReply& header);
  void request_next_page();

  Transport& transport_;
  AccountShards shards_;
  std::uint32_t shard_;
  Sequence min_sequence_;
  std::vector<NodeId> sources_;  // The first is in use.
  MonotonicTime source_deadline_;
  std::uint32_t page_size_;
  RequestWindow<std::uint32_t> requests_;  // By first index.
  RetryTimer timer_{5ms};
  std::optional<LedgerCopy> copy_;
  std::uint32_t account_count_ = 0;
  std::uint32_t next_index_ = 0;  // Of the first page that has no request yet.
};

}  // namespace kestrel
