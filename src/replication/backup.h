#pragma once

#include <algorithm>
#include <optional>

#include "replication/applier.h"
#include "replication/link_probe.h"
#include "replication/reorder_buffer.h"

namespace kestrel::replication {

/// A backup's work in one view: makes the log equal to the leader's, acknowledges and commits it.
class Backup {
 public:
  Backup(GroupContext& group, ReplicatedLog& log, Applier& applier, std::uint64_t view)
      : group_{group}, log_{log}, applier_{applier}, view_{view} {}

  /// `message` is a whole datagram from the view's leader that starts with the named header.
  /// on_append returns whether it belongs to this view; the others require that.
  [[nodiscard]] bool on_append(Bytes message);
  void on_prepare(Bytes message);
  void on_heartbeat(const Heartbeat& heartbeat);
  void on_chunk(Bytes message);
  void on_ping(const Ping& ping) { link_probe_.on_ping(ping); }

  void update_commit_index();
  /// Runs after the replica's disk or readiness may have changed.
  void poll(Readiness readiness);
  [[nodiscard]] bool has_pending_ack() const { return is_ack_pending_; }
  /// Sends one ack for all messages since the last, unless that was sent microseconds ago.
  void flush_ack(ClockReading now);

  [[nodiscard]] std::uint64_t get_view() const { return view_; }
  /// Returns Heartbeat::is_unanswered of the last heartbeat.
  [[nodiscard]] bool is_leader_unanswered() const { return is_leader_unanswered_; }
  /// Likewise, for Heartbeat::is_blocked.
  [[nodiscard]] bool is_leader_blocked() const { return is_leader_blocked_; }
  /// Returns whether the state machine has ever reached the leader's commit index in this view.
  [[nodiscard]] bool check_caught_up();
  /// Returns whether the state machine needs over kLagTimeoutCount leader timeouts for what the
  /// leader has committed.
  [[nodiscard]] bool is_lagging() const { return is_lagging_ || transfer_; }
  /// Returns whether the log has every entry that the leader is known to have committed.
  [[nodiscard]] bool has_current_log() const {
    return history_id_ && get_matched_index() >= leader_commit_index_;
  }
  /// Returns a lower bound, on this replica's clock, of when the leader sent its newest heartbeat.
  /// The leader's timestamp alone would lag by all that this clock has ever gained on the leader's.
  [[nodiscard]] LogTime get_leader_send_time() const {
    return std::max(ack_.echoed_send_time, confirmed_ack_time_);
  }

 private:
  static constexpr int kLagTimeoutCount = 10;

  struct Transfer {
    LogPosition checkpoint;
    std::uint64_t size = 0;
    std::uint32_t chunk_count = 0;
    CheckpointImage image;  // Empty again once the Applier has it.
    ReorderBuffer chunks;
  };

  /// The content of an Append or a Prepare.
  struct EntryBatch {
    LogPosition previous;
    Bytes entries;
    bool is_leader_durable = false;
  };

  [[nodiscard]] std::uint64_t get_matched_index() const;
  [[nodiscard]] EntryBatch decode_batch(Bytes message) const;
  [[nodiscard]] bool receive_batch(Bytes message);
  [[nodiscard]] bool buffer_batch(const EntryBatch& batch, Bytes message);
  bool append_batch(EntryBatch batch);
  [[nodiscard]] bool store_entry(const StoredEntry& entry, const LogPosition& position);
  [[nodiscard]] bool check_history(const LogPosition& position);
  void append_chunk(Bytes message);
  void advance_transfer();
  void measure_lag();
  void report_stalls();
  void on_leader_time(LogTime send_time);

  GroupContext& group_;
  ReplicatedLog& log_;
  Applier& applier_;
  std::uint64_t view_;
  std::optional<HistoryId> history_id_;  // The leader's.
  std::uint64_t verified_index_ = 0;  // The log was compared with the leader's through this index.
  std::uint64_t leader_commit_index_ = 0;
  std::uint64_t leader_quorum_index_ = 0;
  std::uint64_t lag_sample_index_ = 0;  // The leader's commit index `lag_sample_age_` ago.
  Duration lag_sample_age_{};
  Duration lag_poll_time_ = group_.active_time;
  bool is_lagging_ = false;
  bool has_caught_up_ = false;
  bool is_leader_unanswered_ = false;
  bool is_leader_blocked_ = false;
  bool is_stall_report_accepted_ = false;
  std::size_t reported_period_count_ = 0;  // Of the StallMeter.
  ReorderBuffer batches_;
  std::optional<Transfer> transfer_;

  Ack ack_;                     // The last one, with what has been decided for the next.
  LogTime confirmed_ack_time_;  // Send time of the newest ack that a heartbeat has echoed.
  bool is_ack_pending_ = false;
  MonotonicTime next_ack_time_;
  LinkProbe link_probe_{group_, view_};
};

}  // namespace kestrel::replication
