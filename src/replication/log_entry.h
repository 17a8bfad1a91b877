#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "core/flag.h"
#include "replication/state_machine.h"

// A log is a sequence of unaligned entries, equal in memory, in files and in datagrams. An entry
// holds one command; what rarely changes is in context entries. See src/storage/README.md.

namespace kestrel {

/// Version of log segments and the marker.
inline constexpr std::uint32_t kReplicationFormatVersion = 2;

/// Identifies an entry and, because one leader writes each view, every entry before it. The log
/// that ends at the greater position is the more recent one.
struct LogPosition {
  std::uint64_t view = 0;
  std::uint64_t index = 0;
  HistoryId history_id{};

  auto operator<=>(const LogPosition&) const = default;
};

inline constexpr CommandTag kContextTag = kFirstReservedTag;  // The body is a LogContext.
// Releases through 0.3.1 gave the next tag to entries of format 1.

struct EntryHeader {
  /// Also covers the previous entry's history id and index. An entry is thus invalid anywhere but
  /// in its own log, and after a truncation has replaced its predecessor.
  std::uint32_t checksum = 0;
  std::uint16_t body_size = 0;
  CommandTag tag = 0;
  std::uint32_t time_offset_ns = 0;  // From LogContext::base_time.
};

inline constexpr std::size_t kMaxEntrySize = 64 << 10;

/// Applies to its own entry and the following ones. Each view starts with one.
struct LogContext {
  std::uint64_t view = 0;
  HistoryId history_id{};
  std::uint64_t genesis_id = 0;
  EntryTime base_time;
  std::uint64_t commit_index = 0;    // Any log that holds this entry is committed this far.
  std::uint64_t interval_bytes = 0;  // Logged since the last entry with `is_checkpoint`.
  std::uint8_t responder_index = 0;
  Flag is_checkpoint = false;   // Every replica takes a checkpoint after this entry.
  Flag is_wall_frozen = false;  // The leader's wall clock is behind the log's.
  RuleVersion rule_version{};
  /// In a view's first entry, the part of the gap in log time that the leader cannot show to have
  /// passed, modulo 2^32: by its wall clock if the gap is a jump of kUnknownDowntime, and
  /// otherwise, since rule version 3, by its monotonic clock.
  std::uint32_t skipped_milliseconds = 0;
};

/// An encoded entry whose size matches its header.
struct StoredEntry {
  EntryHeader header;
  Bytes bytes;  // With the header.

  [[nodiscard]] Bytes get_body() const { return bytes.subspan(sizeof(EntryHeader)); }
  [[nodiscard]] bool is_command() const { return header.tag < kFirstReservedTag; }
};

/// Removes the first entry from `entries`. Returns std::nullopt if it holds no whole entry.
[[nodiscard]] inline std::optional<StoredEntry> consume_entry(Bytes& entries) {
  if (entries.size() < sizeof(EntryHeader)) {
    return std::nullopt;
  }
  const auto header = load_value<EntryHeader>(entries);
  const std::size_t size = sizeof(EntryHeader) + header.body_size;
  if (size > entries.size()) {
    return std::nullopt;
  }
  const StoredEntry entry{header, entries.first(size)};
  entries = entries.subspan(size);
  return entry;
}

/// Covers `previous` and `entry` after its checksum field.
[[nodiscard, gnu::target("sse4.2")]] std::uint32_t compute_entry_checksum(
    const LogPosition& previous, Bytes entry);

/// Fills in the header of `entry`, whose body is already written.
StoredEntry seal_entry(MutableBytes entry, const LogPosition& previous, CommandTag tag,
                       std::uint32_t time_offset_ns);

/// Returns the position of `entry` if it is intact and follows `previous`.
[[nodiscard]] std::optional<LogPosition> verify_entry(const LogPosition& previous,
                                                      const StoredEntry& entry);

/// The end of an entry, with all that is needed to decode the next.
struct LogCursor {
  std::uint64_t offset = 0;  // Counts bytes. Not comparable between replicas.
  std::uint64_t index = 0;
  Duration time_offset{};
  LogContext context;

  /// Moves past `entry`, which is verified.
  void advance(const StoredEntry& entry) {
    offset += entry.bytes.size();
    ++index;
    time_offset = Duration{entry.header.time_offset_ns};
    if (!entry.is_command()) [[unlikely]] {
      context = load_value<LogContext>(entry.get_body());
    }
  }

  [[nodiscard]] LogPosition get_position() const {
    return {context.view, index, context.history_id};
  }
  [[nodiscard]] EntryTime get_time() const {
    return {context.base_time.wall + (context.is_wall_frozen ? Duration{} : time_offset),
            context.base_time.log + time_offset};
  }
  /// `entry` is the one that this cursor is just past.
  [[nodiscard]] Command get_command(const StoredEntry& entry) const {
    return {entry.header.tag, entry.get_body(), context.rule_version};
  }
  [[nodiscard]] bool is_at(const LogCursor& other) const {
    return offset == other.offset && get_position() == other.get_position();
  }
};

/// Returns the intact entries at the start of `bytes`, and moves `cursor` past them.
Bytes take_intact_entries(Bytes bytes, LogCursor& cursor);

enum class EntryKind : std::uint8_t { kCommand, kContext };

/// A decoded entry.
struct LogEntry {
  std::uint64_t index = 0;
  std::uint64_t view = 0;
  HistoryId history_id{};
  EntryTime time;
  EntryKind kind{};
  Command command;
};

/// `cursor` is just past `entry`.
[[nodiscard]] LogEntry decode_entry(const LogCursor& cursor, const StoredEntry& entry);

/// Fails if the entry before `cursor` has rules that this build lacks.
[[nodiscard]] Result<> check_rule_version(const LogCursor& cursor);

/// Returns the message with which a replica or a tool stops at the entry `index`.
[[nodiscard]] Error describe_unapplied_entry(std::uint64_t index, const Error& cause);

/// Applies a context entry. `previous` and `cursor` are before and after it.
/// Fails like check_rule_version.
[[nodiscard]] Result<> apply_control_entry(StateMachine& state_machine, const LogCursor& previous,
                                           const LogCursor& cursor);

}  // namespace kestrel
