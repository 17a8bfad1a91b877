#pragma once

#include <array>
#include <memory>
#include <optional>

#include "core/flag.h"
#include "replication/group_context.h"
#include "replication/marker.h"
#include "replication/messages.h"
#include "replication/witness.h"

namespace kestrel::replication {

/// A replica's identity, view and integrity. They are kept in a synced file and in the marker, and
/// a restart compares the two with the log to find out what was lost.
class DurableState {
 public:
  /// The content of both the file and the marker.
  struct Record {
    /// The high half is fixed when the directory is first used, and the low half changes with each
    /// process that votes. A marker with another id does not describe the directory's log.
    std::uint64_t log_id = 0;
    std::uint64_t view = 0;
    std::uint64_t voter_view = 0;
    std::uint64_t last_view = 0;  // With `last_index`: the log ends here or later.
    std::uint64_t last_index = 0;
    NodeId node_id;
    std::uint8_t generation = 0;
    Integrity integrity = Integrity::kEmpty;  // In the file: the value if the marker is lost.
    Flag has_diverged = false;
    std::uint8_t version = kReplicationFormatVersion;  // Of the directory's log.
    std::uint64_t genesis_id = 0;
  };

  // For tools that inspect a replica. They return std::nullopt for a missing or corrupt record.
  [[nodiscard]] static Result<std::optional<Record>> read_file_record(DiskReader& disk);
  [[nodiscard]] static std::optional<Record> read_marker_record(Bytes marker_header);
  /// Returns whether both records were written with one data directory, or with copies of it.
  [[nodiscard]] static bool is_same_directory(const Record& first, const Record& second);

  DurableState(GroupContext& group, Disk& disk, Marker& marker)
      : group_{group}, disk_{disk}, marker_{marker} {}

  /// These fail if the file belongs to another replica or cluster. They block.
  [[nodiscard]] Result<> check_file() const;
  [[nodiscard]] Result<> load_file();
  /// Returns whether the marker continues the loaded file: no process has voted with the directory
  /// since the marker's. Any other marker is evidence of a loss at most, and must not change the
  /// log.
  [[nodiscard]] bool has_current_marker() const;
  /// Returns whether the marker was written with another directory, or the directory is empty.
  [[nodiscard]] bool has_foreign_marker() const;
  /// Determines the integrity of a log that ends at `last_position`, and should end at
  /// `marked_position` or later. Writes nothing.
  void assess_log(LogPosition last_position, std::optional<LogPosition> marked_position,
                  bool is_log_corrupt);
  /// Stores the result in the marker, if that is current.
  void mark_assessment();
  /// Stores the result in the file. Precedes the calls below. Blocks.
  [[nodiscard]] Result<> replace_file();

  /// Collects a completed write, and repeats a failed one.
  void poll();

  [[nodiscard]] std::uint64_t get_view() const { return record_.view; }
  [[nodiscard]] std::uint64_t get_voter_view() const { return record_.voter_view; }
  [[nodiscard]] Integrity get_integrity() const { return integrity_; }
  [[nodiscard]] bool is_voter() const { return integrity_ == Integrity::kIntact; }
  [[nodiscard]] bool has_loaded_file() const { return loaded_file_.has_value(); }
  [[nodiscard]] bool has_lost_data() const {
    return integrity_ == Integrity::kDamaged || integrity_ == Integrity::kEmpty;
  }
  /// Set from a clean stop that named a witness until the replica votes again.
  [[nodiscard]] const std::optional<Witness>& get_witness() const { return witness_; }
  /// Returns whether the marker has outlasted that stop, so that the storage would be intact.
  [[nodiscard]] bool is_witness_marked() const { return witness_ && is_witness_marked_; }
  /// Returns whether the values above are on disk.
  [[nodiscard]] bool is_synced() const { return !write_result_; }
  /// The failure of the last write, until one succeeds.
  [[nodiscard]] const std::optional<Error>& get_write_error() const { return write_error_; }

  void enter_view(std::uint64_t view);
  void become_voter();

  /// Records that the log is synced through `last_position` and will not change. Blocks.
  [[nodiscard]] Result<> record_clean_stop(LogPosition last_position,
                                           std::optional<Witness> witness);
  /// Makes every later open of this disk fail. Blocks.
  [[nodiscard]] Result<> record_divergence();

 private:
  [[nodiscard]] static std::optional<Record> decode_record(Bytes bytes);
  [[nodiscard]] Result<> check_owner(const std::optional<Record>& file) const;
  [[nodiscard]] std::optional<Record> read_marker() const;
  [[nodiscard]] Result<> load_witness_file(DiskReader& disk);
  void assess_witness();
  [[nodiscard]] std::uint64_t get_voter_log_id() const;
  void update_record();
  void write_marker();
  void start_write();
  [[nodiscard]] Result<> write_and_wait();

  GroupContext& group_;
  Disk& disk_;
  Marker& marker_;
  std::optional<Record> loaded_file_;
  Record record_;
  Integrity integrity_ = Integrity::kEmpty;
  std::optional<Witness> witness_;
  bool is_witness_marked_ = false;
  bool is_marker_obsolete_ = false;  // It is not current, and replace_file has not discarded it.
  FilePointer file_;
  DiskOperation write_operation_;
  std::shared_ptr<Result<>> write_result_;  // Set until a write has succeeded.
  std::optional<Error> write_error_;
  Duration retry_time_{};
};

}  // namespace kestrel::replication
