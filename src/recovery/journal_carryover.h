#pragma once

#include <filesystem>

#include "recovery/surviving_state.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// How a closed journal file reaches a new generation.
enum class JournalTransfer : std::uint8_t {
  kCopy,  // From a source in which every event is readable.
  /// Unread, and as a hard link if the file system is the same, unless it lacks an event that the
  /// log has. The only source must have no further use. The replica's scrub finds any damage.
  kLink,
};

/// Reads every surviving event, and returns the ranges that no source has and none has trimmed.
[[nodiscard]] Result<std::vector<SequenceRange>> find_journal_holes(const SurvivingState& state);
/// As above, for the events after `after` in the result of carry_over_journals. A trimmed event of
/// the current day is a hole.
[[nodiscard]] Result<std::vector<SequenceRange>> find_carried_holes(
    const std::filesystem::path& directory, const Genesis& next_genesis, Sequence after);

/// Fills the new `directory` with the trade journals of all generations that precede
/// `state.next_genesis`, through their surviving sequences. Each event comes from a source that has
/// it intact. With kCopy, it shares files only with `own_directory`, which it is to replace.
[[nodiscard]] Result<> carry_over_journals(const ClusterConfig& config, const SurvivingState& state,
                                           const std::filesystem::path& own_directory,
                                           const std::filesystem::path& directory,
                                           JournalTransfer transfer = JournalTransfer::kCopy);

/// Removes the events after `state.log_sequence` from the only source of `state`, which is a copy.
[[nodiscard]] Result<> cut_journal_at_log_end(const SurvivingState& state);

}  // namespace kestrel
