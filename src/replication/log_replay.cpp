#include "replication/log_replay.h"

#include <utility>

#include "replication/checkpoint_image.h"
#include "replication/log_segment.h"

namespace kestrel {

using namespace replication;

namespace {

using IndexPredicate = std::function<bool(std::uint64_t)>;

/// Returns the end of the entries after `checkpoint`, and applies them if there is a state machine.
Result<LogCursor> follow_log(DiskReader& disk, const LogCursor& checkpoint,
                             StateMachine* state_machine, const IndexPredicate& should_apply) {
  auto scanner = LogScanner::open(disk, checkpoint.index);
  KESTREL_RETURN_IF_ERROR(scanner);
  LogCursor end = checkpoint;
  while (*scanner) {
    LogCursor cursor = (*scanner)->get_cursor();
    auto entries = (*scanner)->read_block();
    KESTREL_RETURN_IF_ERROR(entries);
    if (entries->empty() || cursor.index > end.index) {
      break;
    }
    while (const auto entry = consume_entry(*entries)) {
      cursor.advance(*entry);
      if (cursor.index == checkpoint.index && cursor.get_position() != checkpoint.get_position()) {
        return checkpoint;
      }
      if (cursor.index <= checkpoint.index) {
        continue;
      }
      if (should_apply && !should_apply(cursor.index)) {
        return end;
      }
      if (state_machine != nullptr) {
        KESTREL_RETURN_IF_ERROR(replay_entry(*state_machine, end, cursor, *entry));
      }
      end = cursor;
    }
  }
  return end;
}

Result<LogCursor> follow_stored_state(DiskReader& disk, StateMachine* state_machine,
                                      const IndexPredicate& should_apply,
                                      std::uint64_t max_checkpoint_index) {
  auto checkpoint =
      read_newest_checkpoint(disk, kStateCheckpointName, kCheckpointVersions, max_checkpoint_index);
  KESTREL_RETURN_IF_ERROR(checkpoint);
  if (!*checkpoint) {
    return follow_log(disk, {}, state_machine, should_apply);
  }
  const CheckpointImage image{std::move((*checkpoint)->payload)};
  if (state_machine != nullptr) {
    KESTREL_RETURN_IF_ERROR(image.check_support(*state_machine));
    image.load_into(*state_machine);
  }
  return follow_log(disk, image.get_cursor(), state_machine, should_apply);
}

}  // namespace

Result<> replay_entry(StateMachine& state_machine, const LogCursor& previous,
                      const LogCursor& cursor, const StoredEntry& entry) {
  const Result<> result =
      entry.is_command() ? state_machine.apply_command(cursor.get_command(entry), cursor.get_time())
                         : apply_control_entry(state_machine, previous, cursor);
  while (state_machine.get_application().has_unfinished_command()) {
    state_machine.get_application().resume_command();
  }
  return result.map_error(
      [&](const Error& cause) { return describe_unapplied_entry(cursor.index, cause); });
}

Result<LogCursor> find_last_stored_cursor(DiskReader& disk) {
  return follow_stored_state(disk, nullptr, {}, UINT64_MAX);
}

Result<LogPosition> find_last_stored_position(DiskReader& disk) {
  return find_last_stored_cursor(disk).map(&LogCursor::get_position);
}

Result<std::uint64_t> find_oldest_replay_index(DiskReader& disk) {
  const auto end = find_last_stored_position(disk);
  KESTREL_RETURN_IF_ERROR(end);
  std::uint64_t oldest_index = UINT64_MAX;
  for (std::uint64_t index = UINT64_MAX; index > 0;) {
    const auto checkpoint =
        read_newest_checkpoint(disk, kStateCheckpointName, kCheckpointVersions, index - 1);
    KESTREL_RETURN_IF_ERROR(checkpoint);
    index = *checkpoint ? (*checkpoint)->index : 0;
    const auto cursor = follow_stored_state(disk, nullptr, {}, index);
    KESTREL_RETURN_IF_ERROR(cursor);
    if (cursor->get_position() == *end) {
      oldest_index = index;
    }
  }
  return oldest_index;
}

Result<LogCursor> replay_stored_log(DiskReader& disk, StateMachine& state_machine,
                                    const IndexPredicate& should_apply,
                                    std::uint64_t max_checkpoint_index) {
  return follow_stored_state(disk, &state_machine, should_apply, max_checkpoint_index);
}

}  // namespace kestrel
