#pragma once

#include <array>
#include <optional>

#include "core/flag.h"
#include "replication/group_context.h"
#include "replication/messages.h"
#include "storage/disk.h"

namespace kestrel::replication {

/// A replica's view and integrity. They are kept in a synced file and in the tmpfs marker, and a
/// restart compares the two with the journal to find out what was lost.
class DurableState {
 public:
  DurableState(GroupContext& group, Disk& disk) : group_{group}, disk_{disk} {}

  /// Determines the integrity of a log that ends at `last_position`, and stores it. Blocks.
  [[nodiscard]] Result<> open(LogPosition last_position, bool is_log_corrupt);
  /// Collects a completed write.
  void poll();

  [[nodiscard]] std::uint64_t get_view() const { return record_.view; }
  [[nodiscard]] std::uint64_t get_voter_view() const { return record_.voter_view; }
  [[nodiscard]] Integrity get_integrity() const { return integrity_; }
  [[nodiscard]] bool is_voter() const { return integrity_ == Integrity::kIntact; }
  /// Returns whether the values above are on disk.
  [[nodiscard]] bool is_synced() const { return !write_operation_; }

  void enter_view(std::uint64_t view);
  void become_voter();
  /// Sets the position that the log must reach after a restart. Call it after an append and before
  /// a truncation.
  void mark_position(LogPosition position);

  /// Records that the log is synced through `last_position` and will not change. Blocks.
  [[nodiscard]] Result<> record_clean_stop(LogPosition last_position);
  /// Makes every later open of this disk fail. Blocks.
  [[nodiscard]] Result<> record_divergence();

 private:
  /// The content of both the file and the marker.
  struct Record {
    std::uint64_t journal_id = 0;
    std::uint64_t view = 0;
    std::uint64_t voter_view = 0;
    LogPosition position;  // The log ends here or later.
    NodeId node_id;
    std::uint8_t generation = 0;
    Integrity integrity = Integrity::kEmpty;  // In the file: the value if the marker is lost.
    Flag has_diverged = false;
    std::uint8_t version = kReplicationFormatVersion;
  };

  [[nodiscard]] Result<std::optional<Record>> read_file();
  [[nodiscard]] std::optional<Record> read_marker() const;
  [[nodiscard]] static Integrity assess_integrity(const std::optional<Record>& file,
                                                  const std::optional<Record>& marker,
                                                  LogPosition last_position, bool is_log_corrupt);
  void store_state();
  void write_file();
  [[nodiscard]] Result<> wait_for_write();

  GroupContext& group_;
  Disk& disk_;
  Record record_;
  Record marker_;
  Integrity integrity_ = Integrity::kEmpty;
  std::optional<DiskOperation> write_operation_;
};

}  // namespace kestrel::replication
