#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/pacer.h"
#include "replication/backup_sender.h"
#include "replication/handover_timer.h"

namespace kestrel::replication {

/// A refused proposal makes its channel resend a whole window, which wastes the leader's link when
/// that is already the limit. So the channels' windows, not this, normally bound the backlog.
[[nodiscard]] inline std::size_t get_max_uncommitted_bytes(const ClusterConfig& config) {
  return std::clamp<std::size_t>(32 * config.channel.window_bytes, kWindowBytes, 64 << 20);
}

/// The leader's work in one view: batches proposals into entries, sends and commits them.
class Leader {
 public:
  Leader(GroupContext& group, ReplicatedLog& log, Applier& applier, std::uint64_t view);

  /// Returns false if the uncommitted log is at its limit, the disk is behind or a handover
  /// is in progress.
  [[nodiscard]] bool propose(Bytes header, Bytes body, WallTime time);
  void on_ack(std::uint8_t peer_index, const Ack& ack, Bytes gaps);
  /// Appends and sends the proposals.
  void poll(WallTime time);
  void update_commit_index();

  /// Returns which of GroupContext::peer_indexes gets each entry at once: the leader's successor,
  /// unless it lags. The other gets paced batches.
  [[nodiscard]] std::size_t get_first_sender_index() const { return first_sender_index_; }
  /// Returns the index after which a backup still needs the log.
  [[nodiscard]] std::uint64_t get_needed_index() const;
  /// Returns whether the journal has refused appends for so long that a peer should lead.
  [[nodiscard]] bool is_disk_stalled() const;

 private:
  void start_entry(WallTime time);
  bool append_open_entry();
  void select_first_sender();

  GroupContext& group_;
  ReplicatedLog& log_;
  std::uint64_t view_;
  std::array<BackupSender, 2> senders_;  // In the order of GroupContext::peer_indexes.
  SendWindow uncommitted_entries_{get_max_uncommitted_bytes(group_.node.config)};
  ByteBuffer open_entry_;  // Empty, or the entry that proposals are added to.
  /// The last entry with commands, until a later entry's header records that it is committed.
  std::optional<std::uint64_t> unrecorded_index_;
  Pacer second_backup_pacer_;
  HandoverTimer handover_{group_.config.leader_timeout};
  std::uint64_t lag_threshold_index_;  // A backup lags if it has not acknowledged this entry.
  std::uint64_t next_lag_threshold_index_ = 0;
  Duration lag_threshold_deadline_{};
  std::size_t first_sender_index_ = 0;
  Duration successor_lag_time_{};  // When the successor last lagged.
  Duration last_append_time_{};
  Duration last_commit_time_{};
  std::optional<Duration> stall_start_time_;
};

}  // namespace kestrel::replication
