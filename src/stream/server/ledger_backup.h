#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "storage/disk.h"
#include "stream/client/ledger_transfer.h"

namespace kestrel {

/// A sequencer replica's stored copy of the account services' ledgers. The journal is trimmed only
/// up to it, so the two together rebuild a shard that has lost every disk.
class LedgerBackup {
 public:
  struct JournalState {
    Sequence required_sequence{};  // The journal is trimmed through this, or is about to be.
    Sequence synced_sequence{};
    bool is_serving = false;  // The replica's group works.
  };

  LedgerBackup(const NodeContext& context, Disk& disk);

  /// Only a service whose position the log contains is a source.
  void on_service_position(NodeId service, PositionCheck check);
  /// Handles a kSnapshotReply.
  void on_reply(const Datagram& datagram, MonotonicTime now);
  /// Handles a kLedgerTransfer. Returns false if it is malformed.
  [[nodiscard]] bool on_request(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now, const JournalState& journal);

  /// Returns the sequence through which the journal may be trimmed. That has no limit while the
  /// copy cannot be stored or the group is down, because a full disk can cause both.
  [[nodiscard]] Sequence get_trim_limit() const {
    return has_write_failed_ || is_group_down_ ? kMaxSequence : sequence_;
  }
  /// Returns when on_poll is due.
  [[nodiscard]] MonotonicTime get_poll_time() const { return poll_time_; }
  [[nodiscard]] bool is_idle() const { return !transfer_ && copies_.empty() && !task_result_; }

 private:
  struct Content {
    Sequence sequence{};  // LedgerCopy::first_sequence of every shard is at least this.
    std::vector<std::vector<AccountLedger>> shards;  // Empty unless a service has asked.
  };

  void start_task(std::function<Result<Content>()> task);
  void start_read(bool should_keep_ledgers);
  void start_write();
  void complete_task(MonotonicTime now);

  NodeContext context_;
  Disk& disk_;
  AccountShards shards_;
  Sequence sequence_;  // Of the stored copy, or of the genesis.
  bool is_sequence_read_ = false;
  std::set<NodeId> verified_services_;
  std::optional<LedgerTransfer> transfer_;
  std::vector<LedgerCopy> copies_;  // Of the first shards, until all are stored.
  DiskOperation operation_;
  std::shared_ptr<Result<Content>> task_result_;  // Set until the task is collected.
  bool is_writing_ = false;
  bool has_write_failed_ = false;
  bool is_group_down_ = false;
  std::vector<std::vector<AccountLedger>> served_shards_;
  MonotonicTime served_expiry_time_;
  MonotonicTime read_retry_time_;
  MonotonicTime write_retry_time_;
  std::optional<MonotonicTime> down_start_time_;
  MonotonicTime poll_time_;
  Metric& sequence_gauge_;
};

}  // namespace kestrel
