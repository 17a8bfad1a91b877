#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "core/checkpoint_writer.h"
#include "core/history_id.h"
#include "core/result.h"
#include "core/rule_version.h"
#include "core/time.h"

namespace kestrel {

/// Stored with a command in the entry's header. Its meaning is the state machine's.
using CommandTag = std::uint16_t;
inline constexpr CommandTag kFirstReservedTag = 0xFF00;

struct Command {
  CommandTag tag = 0;
  Bytes body;  // Unaligned; valid only during the call that receives it.
  RuleVersion rule_version{};
};

/// From the entry before a view to the view's first entry. The two log times are from different
/// clocks, so their difference need not be the time that has elapsed.
struct ViewGap {
  LogTime start_time;  // 0 at the start of a log.
  LogTime end_time;
  Duration min_elapsed{};
  Duration max_elapsed = Duration::max();
  WallTime end_wall_time;  // For timestamps only.

  [[nodiscard]] Duration get_duration() const { return end_time - start_time; }
};

/// How a replica schedules its work around the logic that a StateMachine's commands drive.
class Application {
 public:
  virtual ~Application() = default;

  /// While this is true, the last command is unfinished: no other command or checkpoint starts.
  [[nodiscard]] virtual bool has_unfinished_command() const { return false; }
  /// Runs one bounded step of the unfinished command: one in each poll, or more in a backlog.
  virtual void resume_command() {}

  /// `version` holds for the input that follows. Called at each context entry and after a
  /// checkpoint is loaded, so mostly with an unchanged value.
  virtual void set_rule_version(RuleVersion /*version*/) {}

  /// The log time has jumped by `milliseconds`, modulo 2^32, more than the time that passed. Every
  /// replica gets this call at the same entry.
  virtual void on_log_time_skipped(std::uint32_t /*milliseconds*/) {}
  /// Every replica gets this call at each view's first entry.
  virtual void on_view_started(const ViewGap& /*gap*/) {}

  /// Returns whether only the responder's output matters. A leader that does not respond then
  /// applies commands when it is idle, and otherwise as soon as they are committed.
  [[nodiscard]] virtual bool can_leader_defer_apply() const { return false; }

  /// Returns roughly the size of save_state's output, so that its buffer is paged in beforehand.
  /// Called every 10 ms.
  [[nodiscard]] virtual std::size_t estimate_state_size() const { return 0; }

  /// Polled after save_state: the checkpoint is stored, and the log before it is trimmed, only
  /// once this returns true. An implementation syncs what a replay could otherwise have rebuilt.
  [[nodiscard]] virtual bool is_checkpoint_releasable() { return true; }

  /// Polled with a peer's result of save_state. Installing it discards this replica's log, so an
  /// implementation returns true only once two replicas hold what that log could have rebuilt.
  [[nodiscard]] virtual bool is_checkpoint_installable(Bytes /*checkpoint*/) { return true; }

  /// Returns whether data outside the checkpoint is still being copied from the peers. The replica
  /// votes meanwhile, but does not report itself healthy.
  virtual bool is_backfilling() const { return false; }
};

/// The deterministic state that a replica group keeps.
class StateMachine {
 public:
  explicit StateMachine(Application& application) : application_{application} {}
  virtual ~StateMachine() = default;

  [[nodiscard]] Application& get_application() const { return application_; }

  /// Applies a committed command. Every replica applies the same commands, in the same order, with
  /// the same `time`, whose two clocks never decrease. Fails, and applies no part of the command,
  /// if this build does not know all of it. The replica then stops: skipping it would diverge.
  [[nodiscard]] virtual Result<> apply_command(const Command& command, EntryTime time) = 0;
  /// In a backlog, announces the next commands so that their cache misses overlap.
  virtual void prefetch_commands(std::span<const Command> /*commands*/) {}

  /// The following commands belong to a new leader's history.
  virtual void on_history_started(HistoryId /*history_id*/) {}

  /// Appends the whole state to `checkpoint`. Replicas that have applied the same commands produce
  /// the same bytes, so a hash of them is the state digest. Large tables belong in a
  /// SnapshotVector, which is copied while later commands are applied.
  virtual void save_state(CheckpointWriter& checkpoint) const = 0;
  /// Like Application::estimate_state_size, for the whole state.
  [[nodiscard]] virtual std::size_t estimate_checkpoint_size() const {
    return application_.estimate_state_size();
  }
  /// Fails if `checkpoint`, a checksum-verified result of save_state, needs a newer release.
  [[nodiscard]] virtual Result<> check_state(Bytes /*checkpoint*/) const { return {}; }
  /// Replaces the whole state with `checkpoint`, which has passed check_state.
  virtual void load_state(Bytes checkpoint) = 0;

 private:
  Application& application_;
};

}  // namespace kestrel
