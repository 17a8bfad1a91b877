#include "replication/log_entry.h"

#include <nmmintrin.h>

#include <cstring>

#include "core/ids.h"
#include "replication/group_clock.h"
#include "storage/crc32c.h"

namespace kestrel {
namespace {

/// Above this size, the library's parallel streams repay the cost of its call.
constexpr std::size_t kMaxInlineChecksumSize = 256;

}  // namespace

[[gnu::target("sse4.2")]] std::uint32_t compute_entry_checksum(const LogPosition& previous,
                                                               Bytes entry) {
  const Bytes bytes = entry.subspan(sizeof(EntryHeader::checksum));
  std::uint64_t state = _mm_crc32_u64(UINT32_MAX, to_underlying(previous.history_id));
  state = _mm_crc32_u64(state, previous.index);
  if (bytes.size() > kMaxInlineChecksumSize) {
    return compute_crc32c(bytes, ~static_cast<std::uint32_t>(state));
  }
  const std::byte* data = bytes.data();
  const std::byte* const end = data + bytes.size();
  for (std::uint64_t word = 0; data + sizeof(word) <= end; data += sizeof(word)) {
    std::memcpy(&word, data, sizeof(word));
    state = _mm_crc32_u64(state, word);
  }
  auto checksum = static_cast<std::uint32_t>(state);
  for (; data < end; ++data) {
    checksum = _mm_crc32_u8(checksum, std::to_integer<std::uint8_t>(*data));
  }
  return ~checksum;
}

StoredEntry seal_entry(MutableBytes entry, const LogPosition& previous, CommandTag tag,
                       std::uint32_t time_offset_ns) {
  EntryHeader header{0, static_cast<std::uint16_t>(entry.size() - sizeof(EntryHeader)), tag,
                     time_offset_ns};
  std::memcpy(entry.data(), &header, sizeof(header));
  header.checksum = compute_entry_checksum(previous, entry);
  std::memcpy(entry.data(), &header.checksum, sizeof(header.checksum));
  return {header, entry};
}

std::optional<LogPosition> verify_entry(const LogPosition& previous, const StoredEntry& entry) {
  LogPosition position{previous.view, previous.index + 1, previous.history_id};
  if (!entry.is_command()) [[unlikely]] {
    const Bytes body = entry.get_body();
    if (entry.header.tag != kContextTag || body.size() != sizeof(LogContext)) {
      return std::nullopt;
    }
    const auto context = load_value<LogContext>(body);
    position.view = context.view;
    position.history_id = context.history_id;
  }
  const bool is_intact = entry.bytes.size() <= kMaxEntrySize &&
                         entry.header.checksum == compute_entry_checksum(previous, entry.bytes);
  return is_intact ? std::optional{position} : std::nullopt;
}

Bytes take_intact_entries(Bytes bytes, LogCursor& cursor) {
  const std::uint64_t start_offset = cursor.offset;
  Bytes remainder = bytes;
  for (auto entry = consume_entry(remainder); entry && verify_entry(cursor.get_position(), *entry);
       entry = consume_entry(remainder)) {
    cursor.advance(*entry);
  }
  return bytes.first(cursor.offset - start_offset);
}

LogEntry decode_entry(const LogCursor& cursor, const StoredEntry& entry) {
  LogEntry decoded{cursor.index, cursor.context.view, cursor.context.history_id, cursor.get_time()};
  if (entry.is_command()) {
    decoded.command = cursor.get_command(entry);
  } else {
    decoded.kind = EntryKind::kContext;
  }
  return decoded;
}

Result<> check_rule_version(const LogCursor& cursor) {
  if (cursor.context.rule_version > get_newest_rule_version()) {
    return make_error("its rule version is {}, but this release knows only up to {}",
                      cursor.context.rule_version, get_newest_rule_version());
  }
  return {};
}

Error describe_unapplied_entry(std::uint64_t index, const Error& cause) {
  return {fmt::format("committed log entry {} cannot be applied: {}; run the release that wrote it",
                      index, cause.message)};
}

Result<> apply_control_entry(StateMachine& state_machine, const LogCursor& previous,
                             const LogCursor& cursor) {
  KESTREL_RETURN_IF_ERROR(check_rule_version(cursor));
  state_machine.get_application().set_rule_version(cursor.context.rule_version);
  ViewGap gap{.start_time = previous.get_time().log,
              .end_time = cursor.get_time().log,
              .end_wall_time = cursor.get_time().wall};
  if (gap.get_duration() < replication::GroupClock::kUnknownDowntime) {
    gap.max_elapsed = gap.get_duration();
    gap.min_elapsed =
        std::max<Duration>(gap.max_elapsed - cursor.context.skipped_milliseconds * 1ms, {});
  } else if (cursor.context.skipped_milliseconds != 0) {
    state_machine.get_application().on_log_time_skipped(cursor.context.skipped_milliseconds);
  }
  if (cursor.context.history_id != previous.context.history_id) {
    if (cursor.context.rule_version >= RuleVersion::kViewGaps) {
      state_machine.get_application().on_view_started(gap);
    }
    state_machine.on_history_started(cursor.context.history_id);
  }
  return {};
}

}  // namespace kestrel
