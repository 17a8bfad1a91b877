#pragma once

#include <memory>

#include "replication/ack_loss_meter.h"
#include "replication/applier.h"
#include "replication/send_window.h"

namespace kestrel::replication {

/// The leader's flow-controlled stream to one backup. It carries log entries, or the chunks of a
/// checkpoint while the backup needs trimmed entries. A "number" is an index or chunk number.
class BackupSender {
 public:
  /// As in Heartbeat.
  struct LeaderFlags {
    bool requests_ping = false;
    bool is_unanswered = false;
    bool is_blocked = false;
    bool is_only_backup = false;
  };

  BackupSender(GroupContext& group, ReplicatedLog& log, Applier& applier, LogPosition view_start,
               std::uint8_t peer_index);

  /// Retransmits `gaps` at once. Returns false if the ack is stale or from another history.
  [[nodiscard]] bool on_ack(const Ack& ack, Bytes gaps);
  /// The backup's process has stopped or crashed.
  void on_peer_stopped() { stop_time_ = group_.get_log_time(); }
  void on_stall_report(const StallReport& report) {
    stall_share_ = report.share;
    stall_report_expiry_time_ = group_.active_time + kStallReportLifetime;
  }
  /// Sends what the window allows. Returns false if the link is not ready for it.
  [[nodiscard]] bool send_new_data(Urgency urgency);
  /// Tells the backup at once of a sync or a commit that it waits for.
  void announce_progress();
  /// Makes the first poll at a later time send a heartbeat.
  void request_heartbeat() {
    heartbeat_time_ = std::min(heartbeat_time_, group_.active_time + 1ns);
  }
  /// Runs the timers. A backup that lags is sent data at a limited rate, which protects the latency
  /// of commits, so the limit is higher if `is_urgent`: they may be waiting for this backup.
  void poll(bool is_urgent, LeaderFlags flags);

  /// Returns when poll is next needed, in active time.
  [[nodiscard]] Duration get_deadline() const;
  [[nodiscard]] const Ack& get_last_ack() const { return last_ack_; }
  [[nodiscard]] Readiness get_readiness() const {
    return last_ack_.echoed_send_time > stop_time_ ? last_ack_.readiness : Readiness{};
  }
  /// Returns the send time of the newest heartbeat that the backup has answered as a voter. Any
  /// other backup may have forgotten a later view.
  [[nodiscard]] LogTime get_confirmed_time() const { return confirmed_time_; }
  [[nodiscard]] std::uint64_t get_quorum_index() const { return peer_quorum_index_; }
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }
  /// Returns for how long the backup has been silent, or has lacked a committed entry.
  [[nodiscard]] Duration get_lag_time() const {
    return group_.active_time - std::min(last_ack_time_, lag_start_time_);
  }
  [[nodiscard]] Duration get_silence_time() const { return group_.active_time - last_ack_time_; }
  [[nodiscard]] bool are_acks_lost() const { return ack_loss_.is_lossy(); }
  /// Without a recent report, as in an idle group or from release 0.3, the result is not starved,
  /// and no replica is starved beside it.
  [[nodiscard]] StallShare get_stall_share() const {
    return group_.active_time < stall_report_expiry_time_ ? stall_share_ : StallShare{0, 100};
  }
  [[nodiscard]] LogDemand get_demand() const;

 private:
  static constexpr Duration kStallReportLifetime = 5 * StallMeter::kPeriod;

  struct SentDatagram {
    std::uint64_t last_number = 0;
    std::size_t size = 0;  // 0 if the log could not be read.
  };

  [[nodiscard]] bool is_responsive() const;
  [[nodiscard]] bool is_catching_up() const;
  [[nodiscard]] std::size_t get_chunk_size() const;
  [[nodiscard]] std::uint64_t get_last_number() const;
  [[nodiscard]] bool check_history(HistoryPosition matched);
  void restart_stream(std::shared_ptr<const CheckpointImage> checkpoint);
  void select_stream();
  void acknowledge_through(std::uint64_t number);
  void reset_probe_timer();
  void retransmit_gaps(Bytes gaps);
  void add_catch_up_credit(bool is_urgent);
  void send_heartbeat_if_due();

  /// Sends one datagram with as much of `range` as fits. `iterator` is then after it.
  SentDatagram send_range(Gap range, LogIterator& iterator);
  SentDatagram send_entries(Gap range, LogIterator& iterator);
  [[nodiscard]] bool replace_committed_entry(std::uint64_t index);
  void send_heartbeat(std::uint64_t last_sent_index);
  void send_chunk(std::uint64_t previous_number, Bytes chunk);

  GroupContext& group_;
  ReplicatedLog& log_;
  Applier& applier_;
  LogPosition view_start_;
  std::uint8_t peer_index_;
  AckLossMeter ack_loss_;

  Ack last_ack_;  // Its nonce is 0 until the first.
  std::uint64_t matched_index_ = 0;
  std::uint64_t peer_quorum_index_ = 0;
  Heartbeat last_heartbeat_;

  std::shared_ptr<const CheckpointImage> checkpoint_;  // Set during a transfer.
  LeaderFlags flags_;
  bool is_rebuilding_ = false;  // From a transfer's first ack until the backup has caught up.
  std::uint64_t rebuild_start_offset_ = 0;
  std::uint64_t sent_number_;
  std::uint64_t acknowledged_number_ = 0;
  LogIterator iterator_;
  LogIterator repair_iterator_;
  SendWindow window_{kWindowBytes};
  std::int64_t credit_bytes_ = 0;
  std::uint64_t credited_offset_;
  bool is_waiting_locally_ = false;  // The last send stopped for its interval or a file read.

  Duration round_trip_time_ = 1ms;
  Duration last_round_trip_time_{};
  Duration probe_timeout_{};
  Duration probe_time_{};  // When to probe if the window is still not empty.
  Duration heartbeat_time_{};
  Duration last_ack_time_{};
  Duration last_progress_time_{};
  Duration last_poll_time_;
  LogTime last_probe_repair_time_;
  LogTime stop_time_;
  LogTime confirmed_time_;
  std::uint64_t lag_index_;  // Committed at `lag_start_time_`, and not acknowledged yet.
  Duration lag_start_time_{};
  Duration stall_report_expiry_time_{};
  StallShare stall_share_;
};

}  // namespace kestrel::replication
