#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>

#include "replication/digest_checker.h"
#include "replication/replicated_log.h"
#include "replication/spare_buffer.h"
#include "replication/state_machine.h"
#include "storage/checkpoint_store.h"

namespace kestrel::replication {

struct CheckpointHeader {
  LogPosition position;
  std::uint64_t interval_bytes = 0;  // Applied since the last scheduled checkpoint.
};

/// A checkpoint in memory, shared with the thread that stores it and with transfers to backups.
struct CheckpointImage {
  ByteBuffer bytes;        // A CheckpointHeader, then the result of StateMachine::save_state.
  std::uint64_t hash = 0;  // Written by the thread that stores it.

  [[nodiscard]] LogPosition get_position() const {
    return load_value<CheckpointHeader>(bytes).position;
  }
};

/// Drives the StateMachine: applies committed entries, and takes, stores and installs checkpoints.
class Applier {
 public:
  Applier(GroupContext& group, Disk& disk, ReplicatedLog& log, DigestChecker& digests,
          StateMachine& state_machine);

  /// Loads the newest intact checkpoint, if any, and returns its position. Blocks.
  [[nodiscard]] Result<LogPosition> load_checkpoint();
  /// Applies a bounded amount of the log through the committed `last_index`, and advances a
  /// checkpoint in progress.
  void poll(std::uint64_t last_index);

  [[nodiscard]] std::uint64_t get_applied_index() const { return applied_position_.index; }
  [[nodiscard]] std::uint64_t get_applied_view() const { return applied_position_.view; }

  [[nodiscard]] bool is_checkpoint_in_progress() const { return phase_ != Phase::kIdle; }
  [[nodiscard]] bool can_install_checkpoint(Bytes bytes) {
    return state_machine_.is_checkpoint_installable(bytes.subspan(sizeof(CheckpointHeader))) &&
           !is_checkpoint_in_progress();
  }
  /// Stores a checkpoint from the leader, then loads it. Requires can_install_checkpoint.
  void install_checkpoint(ByteBuffer bytes);
  /// Returns a checkpoint at or after the log's base index, if that is not 0.
  [[nodiscard]] std::shared_ptr<const CheckpointImage> get_checkpoint() const { return image_; }

  /// Makes trim_log release committed entry `index`, with an extra checkpoint if necessary.
  void replace_log_prefix(std::uint64_t index) {
    unusable_index_ = std::max(unusable_index_, index);
  }
  /// Trims the log to the older of the two stored checkpoints. Entries after `needed_index` are
  /// kept for a bounded number of further checkpoints.
  void trim_log(std::uint64_t needed_index);

 private:
  enum class Phase : std::uint8_t { kIdle, kCopying, kAwaitingRelease, kStoring, kInstalling };

  void apply_entry(const LogEntry& entry);
  [[nodiscard]] std::size_t estimate_checkpoint_size() const;
  [[nodiscard]] bool is_buffer_ready();
  void prepare_buffer();
  void take_checkpoint();
  void copy_state(std::size_t applied_bytes);
  void advance_checkpoint();
  void store_image(const std::shared_ptr<CheckpointImage>& image, Phase phase);
  void finish_installation();
  void load_image();

  GroupContext& group_;
  ReplicatedLog& log_;
  DigestChecker& digests_;
  StateMachine& state_machine_;
  CheckpointStore store_;
  LogPosition applied_position_;
  std::uint64_t interval_bytes_ = 0;
  std::uint64_t unusable_index_ = 0;
  Phase phase_ = Phase::kIdle;
  std::shared_ptr<CheckpointImage> image_;
  std::shared_ptr<CheckpointImage> received_image_;
  std::optional<CheckpointWriter> writer_;  // Set in Phase::kCopying.
  Duration last_copy_time_{};
  SpareBuffer spare_buffer_;
  Duration next_prepare_time_{};
  boost::circular_buffer<std::uint64_t> stored_indexes_;  // Of the last checkpoints; always full.
};

}  // namespace kestrel::replication
