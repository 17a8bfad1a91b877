#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>

#include "replication/digest_checker.h"
#include "replication/replicated_log.h"
#include "replication/spare_buffer.h"
#include "replication/state_machine.h"

namespace kestrel::replication {

/// The entries that a leader's backups still need.
struct LogDemand {
  std::uint64_t needed_index = UINT64_MAX;   // Those after it are kept for a few checkpoints.
  std::uint64_t rebuild_index = UINT64_MAX;  // Those after it are kept however long it takes.
};

/// Drives the StateMachine: applies committed entries, and takes, stores and installs checkpoints.
class Applier {
 public:
  Applier(GroupContext& group, Disk& disk, ReplicatedLog& log, DigestChecker& digests,
          StateMachine& state_machine);

  /// Reads the newest intact checkpoint, and scans the log. Blocks, and may be repeated.
  [[nodiscard]] Result<> read_storage();
  /// Makes the last read final, and gives the checkpoint to the state machine. That precedes the
  /// log's recovery, because on a full disk the state tells which files can be removed.
  void accept_storage();
  /// Seeks the entry after that checkpoint, once the log's recovery has finished.
  [[nodiscard]] Result<> start();
  /// Applies committed entries, and steps of unfinished commands, until they reach `max_bytes`.
  /// Returns false if it waits for a file.
  bool apply_entries(std::size_t max_bytes);
  /// Advances a checkpoint in progress, or prepares the next.
  void poll();

  /// After the last applied entry.
  [[nodiscard]] const LogCursor& get_cursor() const { return iterator_.get_cursor(); }
  [[nodiscard]] bool has_work() const {
    return is_command_unfinished_ || get_cursor().index < log_.get_commit_index();
  }
  [[nodiscard]] bool is_command_unfinished() const { return is_command_unfinished_; }
  [[nodiscard]] std::uint64_t get_unapplied_bytes() const {
    return log_.get_tail().offset - get_cursor().offset;
  }
  /// Returns how much log justifies the next checkpoint.
  [[nodiscard]] std::uint64_t get_checkpoint_interval() const;

  [[nodiscard]] bool is_checkpoint_in_progress() const { return phase_ != Phase::kIdle; }
  [[nodiscard]] bool can_install_checkpoint(const CheckpointImage& image);
  /// Stores a checkpoint from the leader, then loads it. Requires can_install_checkpoint.
  void install_checkpoint(CheckpointImage image);
  /// Returns a checkpoint at or after the log's base index, if that is not 0.
  [[nodiscard]] std::shared_ptr<const CheckpointImage> get_checkpoint() const { return image_; }

  /// Makes trim_log release committed entry `index`, with an extra checkpoint if necessary.
  void replace_log_prefix(std::uint64_t index) {
    unusable_index_ = std::max(unusable_index_, index);
  }
  /// Trims the log to the older of the two stored checkpoints, or less far for a backup.
  void trim_log(LogDemand demand);

 private:
  enum class Phase : std::uint8_t { kIdle, kCopying, kAwaitingRelease, kStoring, kInstalling };

  [[nodiscard]] bool apply_batch(std::size_t max_bytes);
  void prefetch_entries(Bytes entries, std::size_t count);
  void apply_entry(const StoredEntry& entry);
  void apply_control(const StoredEntry& entry);
  [[nodiscard]] std::size_t estimate_checkpoint_size() const;
  [[nodiscard]] bool is_buffer_ready();
  void prepare_buffer();
  void take_checkpoint();
  void copy_state();
  void advance_checkpoint();
  void store_image(const std::shared_ptr<CheckpointImage>& image, Phase phase);
  void retry_checkpoint();
  [[nodiscard]] bool finish_installation();

  GroupContext& group_;
  ReplicatedLog& log_;
  DigestChecker& digests_;
  StateMachine& state_machine_;
  CheckpointStore store_;
  LogIterator iterator_;
  bool is_command_unfinished_ = false;
  std::uint64_t unusable_index_ = 0;
  Phase phase_ = Phase::kIdle;
  std::shared_ptr<CheckpointImage> image_;
  std::shared_ptr<CheckpointImage> received_image_;
  std::optional<CheckpointWriter> writer_;  // Set in Phase::kCopying.
  Duration last_copy_time_{};
  std::uint64_t last_copy_offset_ = 0;
  Duration retry_time_{};
  SpareBuffer spare_buffer_;
  Duration next_prepare_time_{};
  boost::circular_buffer<std::uint64_t> stored_indexes_;  // Of the last checkpoints; always full.
};

}  // namespace kestrel::replication
