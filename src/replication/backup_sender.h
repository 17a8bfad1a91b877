#pragma once

#include <memory>

#include "replication/applier.h"
#include "replication/send_window.h"

namespace kestrel::replication {

/// The leader's flow-controlled, paced stream to one backup. It carries log entries, or the chunks
/// of a checkpoint while the backup needs trimmed entries. A "number" is an index or chunk number.
class BackupSender {
 public:
  BackupSender(GroupContext& group, ReplicatedLog& log, Applier& applier, std::uint64_t view,
               std::uint8_t peer_index);

  /// Retransmits `gaps` at once.
  void on_ack(const Ack& ack, Bytes gaps);
  /// Sends what the window and the pacing allow. Pacing protects the latency of commits, so
  /// its limit is higher if `is_urgent`, which means that they may be waiting for this backup.
  void poll(bool is_urgent);
  void on_entry_appended(std::size_t size);

  /// Returns whether the last poll left data unsent.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  [[nodiscard]] std::uint64_t get_quorum_index() const { return peer_quorum_index_; }
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }
  /// Returns the index after which the backup needs the log, or UINT64_MAX if it is silent.
  [[nodiscard]] std::uint64_t get_needed_index() const;

 private:
  struct SentDatagram {
    std::uint64_t last_number = 0;
    std::size_t size = 0;  // 0 if the log could not be read.
  };

  [[nodiscard]] bool is_responsive() const;
  [[nodiscard]] std::size_t get_chunk_size() const;
  [[nodiscard]] std::uint64_t get_last_number() const;
  void restart_stream(std::shared_ptr<const CheckpointImage> checkpoint);
  void select_stream();
  void acknowledge_through(std::uint64_t number);
  void reset_probe_timer();
  void retransmit_gaps(Bytes gaps);
  void add_catch_up_credit(bool is_urgent);
  void send_new_data();
  void send_probe_if_due();

  /// Sends one datagram with as much of `range` as fits.
  SentDatagram send_range(Gap range);
  SentDatagram send_entries(Gap range);
  [[nodiscard]] Bytes read_entry_bytes(std::uint64_t index);
  void send_prepare(std::uint64_t previous_index, std::uint32_t entry_count, Bytes entries);
  void send_chunk(std::uint64_t previous_number, Bytes chunk);

  GroupContext& group_;
  ReplicatedLog& log_;
  Applier& applier_;
  std::uint64_t view_;
  std::uint8_t peer_index_;

  std::uint64_t peer_nonce_ = 0;  // 0 until the first ack.
  std::uint64_t matched_index_ = 0;
  std::uint64_t peer_quorum_index_ = 0;
  std::uint64_t announced_quorum_index_ = 0;

  std::shared_ptr<const CheckpointImage> checkpoint_;  // Set during a transfer.
  std::uint64_t sent_number_;
  std::uint64_t acknowledged_number_ = 0;
  SendWindow window_{kWindowBytes};
  std::int64_t credit_bytes_ = 0;
  bool has_new_entries_ = false;
  bool has_backlog_ = false;
  ByteBuffer packed_entries_;

  Duration round_trip_time_ = 1ms;
  Duration probe_timeout_{};
  Duration probe_time_{};  // When to probe if the window is still not empty.
  Duration last_ack_time_{};
  Duration newest_echoed_time_{};
  Duration last_send_time_{};
  Duration last_poll_time_;
  Duration last_probe_repair_time_{};
};

}  // namespace kestrel::replication
