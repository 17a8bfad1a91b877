#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "core/bytes.h"
#include "core/result.h"
#include "core/time.h"
#include "storage/journal_record.h"

namespace kestrel {

/// Version of log entries, checkpoints and the replica state file.
inline constexpr std::uint32_t kReplicationFormatVersion = 1;
inline constexpr const char* kLogJournalName = "log";
inline constexpr const char* kStateCheckpointName = "state";

/// Identifies an entry and, because one leader writes each view, every entry before it. The log
/// that ends at the greater position is the more recent one.
struct LogPosition {
  std::uint64_t view = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

using CommandSize = std::uint32_t;

/// Starts an entry: one journal record that fits one datagram. Zero or more commands follow, each
/// after its CommandSize.
struct EntryHeader {
  std::uint64_t view = 0;
  std::uint64_t commit_index = 0;  // Any log that holds this entry is committed through this index.
  WallTime time;
  std::uint64_t size = 0;  // Includes this header.
};

struct LogEntry {
  EntryHeader header;
  Bytes bytes;  // The encoded entry, with its header.

  /// Returns the input for consume_command.
  [[nodiscard]] Bytes get_commands() const { return bytes.subspan(sizeof(EntryHeader)); }
};

/// Removes the first entry from `entries`. Returns std::nullopt if it holds no whole entry.
[[nodiscard]] inline std::optional<LogEntry> consume_entry(Bytes& entries) {
  Bytes remainder = entries;
  const auto header = consume_value<EntryHeader>(remainder);
  if (!header || header->size < sizeof(EntryHeader) || header->size > entries.size()) {
    return std::nullopt;
  }
  const LogEntry entry{*header, entries.first(header->size)};
  entries = entries.subspan(header->size);
  return entry;
}

[[nodiscard]] inline Result<LogEntry> decode_entry(JournalRecord record) {
  const auto entry = consume_entry(record.payload);
  if (!entry) {
    return make_error("journal record {} is not a log entry", record.first_index);
  }
  return *entry;
}

/// Removes the first command from `commands`. Returns std::nullopt if it holds no whole command.
[[nodiscard]] inline std::optional<Bytes> consume_command(Bytes& commands) {
  const auto size = consume_value<CommandSize>(commands);
  if (!size || *size > commands.size()) {
    return std::nullopt;
  }
  const Bytes command = commands.first(*size);
  commands = commands.subspan(*size);
  return command;
}

}  // namespace kestrel
