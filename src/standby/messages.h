#pragma once

#include <array>
#include <cstdint>

#include "core/flag.h"
#include "wire/stream_messages.h"

// A standby asks one sequencer replica at a time for what it lacks. The replica keeps no state that
// a reply depends on, so any replica can answer any request.

namespace kestrel::standby {

struct CopyRequest {
  std::uint64_t genesis_id = 0;
  std::uint64_t next_index = 0;  // Of the log entry that the standby needs.
  SequenceRange journal_range;   // Unless it is empty, the standby needs these events instead.
  std::uint64_t max_size = 0;    // Entries or events end at the first that reaches this size.

  bool operator==(const CopyRequest&) const = default;
};

enum class ReplyKind : std::uint8_t {
  kEntries,       // Committed entries from `next_index`, as in the log. There may be none.
  kCheckpoint,    // The entry `next_index` is trimmed. The payload is a later CheckpointImage.
  kEvents,        // Journal blocks, in ascending order.
  kOtherGenesis,  // No payload.
};

/// What a replica knows of itself when a request arrives.
struct SourceStatus {
  Sequence last_sequence{};
  Flag is_healthy = false;  // Otherwise `last_sequence` may be far behind its group's.
  std::array<std::uint8_t, 7> padding{};
};

/// Precedes a reply's payload.
struct ReplyHeader {
  SourceStatus status;
  Sequence trimmed_sequence{};  // The replica's retention limit has removed the events through it.
  Sequence covered_sequence{};  // kEvents: an omitted event through it is trimmed or lost.
  ReplyKind kind{};
  std::uint8_t generation = 0;
  std::array<std::uint8_t, 6> padding{};
};

}  // namespace kestrel::standby
