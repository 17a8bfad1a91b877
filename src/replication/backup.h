#pragma once

#include <optional>

#include "core/pacer.h"
#include "replication/applier.h"
#include "replication/reorder_buffer.h"

namespace kestrel::replication {

/// A backup's work in one view: makes the log equal to the leader's, acknowledges and commits it.
class Backup {
 public:
  Backup(GroupContext& group, ReplicatedLog& log, Applier& applier, std::uint64_t view)
      : group_{group}, log_{log}, applier_{applier}, view_{view} {}

  /// `message` is a whole datagram of this view that starts with the named header.
  void on_prepare(Bytes message);
  void on_chunk(Bytes message);
  /// Sends one ack for all messages since the last call, then advances the commit index.
  /// `can_lead`: this replica is healthy and has applied every entry that it knows is committed.
  void poll(bool can_lead);
  void on_entries_applied();

  [[nodiscard]] std::uint64_t get_view() const { return view_; }
  /// Returns whether the state machine has reached the leader's commit index in this view.
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }

 private:
  struct Transfer {
    LogPosition checkpoint;
    std::uint64_t size = 0;
    std::uint64_t chunk_count = 0;
    ByteBuffer bytes;  // Empty again once the Applier has them.
    ReorderBuffer chunks;
  };

  [[nodiscard]] std::uint64_t get_matched_index() const;
  void append_entries(Bytes message);
  [[nodiscard]] bool store_entry(const LogEntry& entry, std::uint64_t index);
  void append_chunk(Bytes message);
  void advance_transfer();
  Ack& schedule_ack(Duration send_time, std::uint64_t checkpoint_index);
  void send_ack(std::uint64_t quorum_index, bool can_lead);

  GroupContext& group_;
  ReplicatedLog& log_;
  Applier& applier_;
  std::uint64_t view_;
  std::uint64_t verified_index_ = 0;  // The log was compared with the leader's through this index.
  std::uint64_t leader_commit_index_ = 0;
  std::uint64_t leader_quorum_index_ = 0;
  std::uint64_t acknowledged_quorum_index_ = 0;
  bool has_caught_up_ = false;
  ReorderBuffer prepares_;
  std::optional<Transfer> transfer_;
  Pacer ack_pacer_{group_.node.config.pacing.replication_interval, group_.replica_index};
  std::optional<Ack> pending_ack_;
};

}  // namespace kestrel::replication
