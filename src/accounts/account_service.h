#pragma once

#include <map>
#include <optional>
#include <vector>

#include "accounts/ledger_table.h"
#include "accounts/position_cache.h"
#include "core/node_context.h"
#include "storage/checkpoint_store.h"
#include "stream/client/ledger_transfer.h"
#include "stream/client/stream_receiver.h"
#include "stream/load_scale.h"

namespace kestrel {

/// Derives the ledgers of one shard's accounts from the trade stream, and serves snapshots of them
/// and of limited accounts' positions.
class AccountService final : public Node {
 public:
  /// Loads the newest intact checkpoint, if there is one.
  AccountService(const NodeContext& context, Disk& disk);
  AccountService(const AccountService&) = delete;
  AccountService& operator=(const AccountService&) = delete;

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  void on_poll(ClockReading now) override;
  void on_stop() override;
  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const override;

  /// Returns whether the service has caught up since it started. Until then it answers no request.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] Sequence get_applied_sequence() const {
    return receiver_.get_fetcher().get_delivered_sequence();
  }
  /// While is_ready(), these are exact at the applied sequence.
  [[nodiscard]] const LedgerTable& get_ledger_table() const { return table_; }

 private:
  void load_checkpoint();
  [[nodiscard]] const LedgerCopy& load_other_shard(std::uint32_t shard, MonotonicTime now);
  void install_ledgers(const LedgerCopy& copy);
  void save_checkpoint();
  void update_state(MonotonicTime now);
  void run_transfer(MonotonicTime now);
  void on_transfer_reply(const Datagram& datagram, MonotonicTime now);
  // These return false if the request is malformed.
  bool send_snapshots(NodeId destination, Bytes payload);
  bool send_page(NodeId destination, Bytes payload, MonotonicTime now);

  NodeContext context_;
  Disk& disk_;
  LedgerTable table_;
  StreamReceiver receiver_;
  PositionCache positions_;
  CheckpointStore checkpoints_;
  LoadScale load_;
  /// Reused, because page faults would take longer than the copy.
  std::shared_ptr<ByteBuffer> checkpoint_buffer_ = std::make_shared<ByteBuffer>();
  std::optional<LedgerTransfer> transfer_;
  std::map<std::uint32_t, LedgerCopy> other_shards_;  // By shard, while their services ask.
  MonotonicTime other_shards_expiry_time_;
  bool is_ready_ = false;
  bool has_initial_state_ = false;          // From a checkpoint or a transfer.
  std::optional<Sequence> ready_sequence_;  // The stream's end when it was first live.
  Sequence consistent_sequence_{};          // Below this, some transferred ledgers are ahead.
  Sequence saved_sequence_;
  bool has_unsaved_transfer_ = false;  // The journal may not reach back to the last checkpoint.
  bool should_repeat_load_ = false;    // A checkpoint may have been unreadable.
  MonotonicTime load_retry_time_;
  bool has_disk_error_ = false;
  MonotonicTime retry_time_;  // Of a failed checkpoint.
  std::vector<AccountId> request_account_ids_;
  std::vector<AccountLedger> reply_ledgers_;
  Metric& snapshot_count_;
  Metric& checkpoint_count_;
  Metric& transfer_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel
