#pragma once

#include "core/checkpoint_writer.h"
#include "core/time.h"

namespace kestrel {

/// The deterministic state that a replica group keeps.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  /// Applies a committed command. Every replica applies the same commands, in the same order, with
  /// the same `time`. `command` is valid only during the call.
  virtual void apply_command(Bytes command, EntryTime time) = 0;

  /// While this is true, the last command is unfinished: no other command or checkpoint starts.
  [[nodiscard]] virtual bool has_unfinished_command() const { return false; }
  /// Runs one bounded step of the unfinished command.
  virtual void resume_command() {}

  /// Appends the whole state to `checkpoint`. Replicas that have applied the same commands produce
  /// the same bytes, so a hash of them is the state digest. Large tables belong in a
  /// SnapshotVector, which is copied while later commands are applied.
  virtual void save_state(CheckpointWriter& checkpoint) const = 0;

  /// Returns roughly the size of save_state's output, so that its buffer is paged in beforehand.
  /// Called every 10 ms.
  [[nodiscard]] virtual std::size_t estimate_state_size() const { return 0; }

  /// Polled after save_state: the checkpoint is stored, and the journal before it is trimmed, only
  /// once this returns true. An implementation syncs what a replay could otherwise have rebuilt.
  [[nodiscard]] virtual bool is_checkpoint_releasable() { return true; }

  /// Polled with a peer's result of save_state. Installing it discards this replica's log, so an
  /// implementation returns true only once two replicas hold what that log could have rebuilt.
  [[nodiscard]] virtual bool is_checkpoint_installable(Bytes /*checkpoint*/) { return true; }

  /// Returns whether data outside the checkpoint is still being copied from the peers. The replica
  /// votes meanwhile, but does not report itself healthy.
  virtual bool is_backfilling() const { return false; }

  /// Replaces the whole state with a checksum-verified result of save_state.
  virtual void load_state(Bytes checkpoint) = 0;
};

}  // namespace kestrel
