#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "core/serialization.h"
#include "replication/state_machine.h"
#include "storage/crc32c.h"

namespace kestrel {

/// Element i is the hash of the first i + 1 commands that any replica has ever applied.
using CommitHistory = std::vector<std::uint32_t>;

/// Checks each command against the group's history. A lost commit shows as a different command at
/// its index.
class HashChain final : public StateMachine {
 public:
  explicit HashChain(CommitHistory& history) : history_{history} {}

  void apply_command(Bytes command, EntryTime time) override {
    hash_ = compute_crc32c(command, compute_crc32c(to_bytes(time.wall), hash_));
    last_time_ = time.wall;
    if (++command_count_ > history_.size()) {
      history_.push_back(hash_);
    }
    check_hash();
  }

  void save_state(CheckpointWriter& checkpoint) const override {
    ++save_count;
    save_field(checkpoint, command_count_);
    for (std::uint32_t index = 0; index < kCheckpointWordCount; ++index) {
      save_field(checkpoint, hash_ + index);
    }
    save_field(checkpoint, std::uint8_t{has_diverged});
  }

  std::size_t estimate_state_size() const override { return estimated_size; }
  bool is_checkpoint_releasable() override { return is_releasable; }
  bool is_backfilling() const override { return has_pending_backfill; }

  void load_state(Bytes checkpoint) override {
    command_count_ = *consume_value<std::uint64_t>(checkpoint);
    hash_ = load_value<std::uint32_t>(checkpoint);
    for (std::uint32_t index = 0; index < kCheckpointWordCount; ++index) {
      ASSERT_EQ(consume_value<std::uint32_t>(checkpoint), hash_ + index);
    }
    check_hash();
  }

  [[nodiscard]] std::uint64_t get_command_count() const { return command_count_; }
  [[nodiscard]] WallTime get_last_time() const { return last_time_; }

  std::size_t estimated_size = 0;
  mutable std::size_t save_count = 0;
  bool is_releasable = true;
  bool has_pending_backfill = false;
  bool has_diverged = false;

 private:
  static constexpr std::uint32_t kCheckpointWordCount = 2'000;  // Several chunks.

  void check_hash() const {
    if (history_.at(command_count_ - 1) != hash_ && !testing::Test::HasFailure()) {
      ADD_FAILURE() << "command " << command_count_ << " differs from the committed one";
    }
  }

  CommitHistory& history_;
  std::uint64_t command_count_ = 0;
  std::uint32_t hash_ = 0;
  WallTime last_time_;
};

}  // namespace kestrel
