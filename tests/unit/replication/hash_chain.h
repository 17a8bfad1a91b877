#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "core/serialization.h"
#include "replication/state_machine.h"
#include "storage/crc32c.h"

namespace kestrel {

/// Element i is the hash of the first i + 1 commands that any replica has ever applied.
using CommitHistory = std::vector<std::uint32_t>;

/// Checks each command against the group's history. A lost commit shows as a different command at
/// its index.
class HashChain final : public Application, public StateMachine {
 public:
  explicit HashChain(CommitHistory& history)
      : StateMachine{static_cast<Application&>(*this)}, history_{history} {}

  static constexpr CommandTag kLongCommandTag = 7;

  Result<> apply_command(const Command& command, EntryTime time) override {
    if (command.tag == unknown_tag) {
      return make_error("tag {} is unknown", command.tag);
    }
    EXPECT_FALSE(has_unfinished_command());
    EXPECT_GE(time.wall, last_time_.wall);
    EXPECT_GE(time.log, last_time_.log);
    hash_ = compute_crc32c(to_bytes(command.tag), compute_crc32c(to_bytes(time), hash_));
    hash_ = compute_crc32c(command.body, hash_);
    last_time_ = time;
    remaining_step_count = command.tag == kLongCommandTag ? long_command_step_count : 0;
    if (++command_count_ > history_.size() && is_checked) {
      history_.push_back(hash_);
    }
    check_hash();
    return {};
  }

  void save_state(CheckpointWriter& checkpoint) const override {
    EXPECT_FALSE(has_unfinished_command());
    ++save_count;
    save_field(checkpoint, command_count_);
    for (std::uint32_t index = 0; index < kCheckpointWordCount; ++index) {
      save_field(checkpoint, hash_ + index);
    }
    save_field(checkpoint, std::uint8_t{has_diverged});
  }

  bool has_unfinished_command() const override { return remaining_step_count > 0; }
  void resume_command() override { --remaining_step_count; }
  void on_history_started(HistoryId history_id) override { history_ids.push_back(history_id); }
  void on_log_time_skipped(std::uint32_t milliseconds) override {
    last_skipped_time = milliseconds * 1ms;
  }
  void on_view_started(const ViewGap& gap) override { last_view_gap = gap; }
  bool can_leader_defer_apply() const override { return can_defer_apply; }

  std::size_t estimate_state_size() const override { return estimated_size; }
  bool is_checkpoint_releasable() override { return is_releasable; }
  bool is_checkpoint_installable(Bytes /*checkpoint*/) override { return is_installable; }
  bool is_backfilling() const override { return has_pending_backfill; }

  void load_state(Bytes checkpoint) override {
    EXPECT_FALSE(has_unfinished_command());
    command_count_ = *consume_value<std::uint64_t>(checkpoint);
    hash_ = load_value<std::uint32_t>(checkpoint);
    for (std::uint32_t index = 0; index < kCheckpointWordCount; ++index) {
      ASSERT_EQ(consume_value<std::uint32_t>(checkpoint), hash_ + index);
    }
    check_hash();
  }

  [[nodiscard]] std::uint64_t get_command_count() const { return command_count_; }
  [[nodiscard]] EntryTime get_last_time() const { return last_time_; }

  std::optional<CommandTag> unknown_tag;
  std::size_t estimated_size = 0;
  mutable std::size_t save_count = 0;
  std::size_t long_command_step_count = 3;
  std::size_t remaining_step_count = 0;
  std::vector<HistoryId> history_ids;
  Duration last_skipped_time{};
  ViewGap last_view_gap;
  bool can_defer_apply = false;
  bool is_checked = true;
  bool is_installable = true;
  bool is_releasable = true;
  bool has_pending_backfill = false;
  bool has_diverged = false;

 private:
  static constexpr std::uint32_t kCheckpointWordCount = 2'000;  // Several chunks.

  void check_hash() const {
    if (is_checked && history_.at(command_count_ - 1) != hash_ && !testing::Test::HasFailure()) {
      ADD_FAILURE() << "command " << command_count_ << " differs from the committed one";
    }
  }

  CommitHistory& history_;
  std::uint64_t command_count_ = 0;
  std::uint32_t hash_ = 0;
  EntryTime last_time_;
};

}  // namespace kestrel
