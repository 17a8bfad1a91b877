#pragma once

#include <optional>

#include "replication/applier.h"
#include "replication/wall_clock_vote.h"

namespace kestrel::replication {

/// Appends a leader's entries: commands, and the context entries that carry the view, the clocks,
/// the commit index, the responder and the checkpoint marks.
class EntryWriter {
 public:
  EntryWriter(GroupContext& group, ReplicatedLog& log, const Applier& applier, std::uint64_t view);

  /// Returns false while the disk is behind, and until a backup has reported its clock.
  [[nodiscard]] bool append_command(CommandTag tag, Bytes header, Bytes body);
  /// Appends a context entry if one is due.
  void poll(std::uint8_t responder_index);
  /// `ack` from backup `backup_number` answers a heartbeat.
  void add_clock_sample(std::size_t backup_number, const Ack& ack);

  /// The next context entry activates `version`, which every node supports.
  void propose_rule_version(RuleVersion version) { proposed_version_ = version; }

  [[nodiscard]] const LogPosition& get_view_start() const { return view_start_; }
  /// Returns for how long the log has refused appends.
  [[nodiscard]] Duration get_stall_time() const {
    return group_.active_time - stall_start_time_.value_or(group_.active_time);
  }

 private:
  [[nodiscard]] Duration get_clock_difference() const {
    return group_.now.wall.time_since_epoch() - group_.now.monotonic.time_since_epoch();
  }
  [[nodiscard]] std::uint64_t get_interval_bytes() const;
  [[nodiscard]] RuleVersion select_rule_version() const;
  bool append_context(std::uint8_t responder_index);
  void set_wall_time(LogContext& context);
  void follow_clock_step();
  bool record_append(bool is_appended);

  GroupContext& group_;
  ReplicatedLog& log_;
  const Applier& applier_;
  LogPosition view_start_;
  WallClockVote vote_;
  Duration clock_difference_;  // When the last context was appended or a step was noticed.
  Duration max_time_offset_ = -1ns;
  RuleVersion proposed_version_{};
  bool has_commands_ = false;
  bool has_reported_skew_ = false;
  std::uint64_t context_offset_;  // The end of the last context entry.
  std::uint64_t last_command_index_;
  std::optional<Duration> stall_start_time_;
};

}  // namespace kestrel::replication
