#include "replication/entry_codec.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "storage/bit_planes.h"
#include "wire/message_type.h"

namespace kestrel::replication {
namespace {

/// An encoding is this header, the EntryRows, the type of each further message, a TypeHeader and
/// the rows for each type, and the literals. One that would not be smaller is the entries
/// themselves.
struct RunHeader {
  std::uint32_t digest = 0;  // Of the entries' checksums.
  std::uint32_t entry_count = 0;
  std::uint32_t further_message_count = 0;
  std::uint32_t type_count = 0;
};

struct EntryRow {
  std::uint16_t message_count = 0;
  CommandTag tag = 0;
  std::uint32_t time_difference_ns = 0;  // From the previous command, or from 0 after a context.
  std::uint8_t first_type = 0;           // Most entries have one message.
  std::array<std::uint8_t, 3> padding{};
};
static_assert(sizeof(EntryRow) <= sizeof(EntryHeader));
constexpr std::size_t kEntryRowSize = offsetof(EntryRow, padding);

struct TypeHeader {
  std::uint8_t type = 0;
  std::uint8_t row_size = 0;
  std::uint16_t padding = 0;
  std::uint32_t row_count = 0;
};

/// Stands for the rest of a body that is no message. A literal is its 16-bit size and its bytes.
constexpr std::uint8_t kLiteralType = 0;
/// Shorter runs, as in fsync mode, gain nothing.
constexpr std::size_t kMinEncodedRunSize = 512;
/// Most messages are copied as this many bytes, which takes no branch on their size.
constexpr std::size_t kCopySize = 64;
constexpr std::size_t kMaxRowsSize = 2 * kRowChunkSize * kMaxRunSize;

std::uint32_t add_to_digest(std::uint32_t digest, std::uint32_t checksum) {
  return std::rotl(digest * 0x9E3779B1U, 13) + checksum;
}

/// Returns false for an invalid control entry. Does not verify a command.
[[gnu::always_inline]] inline bool advance_position(LogPosition& position, CommandTag tag,
                                                    Bytes entry) {
  if (tag < kFirstReservedTag) [[likely]] {
    ++position.index;
    return true;
  }
  const auto next_position = verify_entry(position, {load_value<EntryHeader>(entry), entry});
  position = next_position.value_or(position);
  return next_position.has_value();
}

/// Returns the digest. As a pass of its own, it does not wait for the stores that build an entry.
std::optional<std::uint32_t> fill_checksums(MutableBytes entries, LogPosition position) {
  std::uint32_t digest = 0;
  while (!entries.empty()) {
    auto header = load_value<EntryHeader>(entries);
    const MutableBytes entry = entries.first(sizeof(header) + header.body_size);
    entries = entries.subspan(entry.size());
    header.checksum = compute_entry_checksum(position, entry);
    std::memcpy(entry.data(), &header.checksum, sizeof(header.checksum));
    if (!advance_position(position, header.tag, entry)) {
      return std::nullopt;
    }
    digest = add_to_digest(digest, header.checksum);
  }
  return digest;
}

}  // namespace

// The source may change meanwhile, so it is copied once. The copy then gets each EntryRow in place
// of its header, and has the type of a literal at its end.
EntryEncoder::Run EntryEncoder::encode_entries(const std::array<Bytes, 2>& parts,
                                               const LogPosition& previous, ByteBuffer& output) {
  source_.clear();
  for (const Bytes part : parts) {
    append_bytes(source_, part.first(std::min(part.size(), kMaxRunSize - source_.size())));
  }
  const std::size_t source_size = source_.size();
  source_.resize(source_size + kRowChunkSize);
  literals_.clear();
  entry_offsets_.clear();
  message_offsets_.clear();
  std::ranges::for_each(offsets_by_type_, [](auto& offsets) { offsets.clear(); });

  Run run{.end = previous};
  RunHeader header;
  // Copies of a StoredEntry or an EntryRow would stall on store forwarding, and double the time.
  for (std::uint32_t previous_time_ns = 0; run.size + sizeof(EntryHeader) <= source_size;) {
    std::byte* const start = &source_[run.size];
    const auto entry = load_value<EntryHeader>({start, sizeof(EntryHeader)});
    const std::size_t size = sizeof(entry) + entry.body_size;
    if (run.size + size > source_size || !advance_position(run.end, entry.tag, {start, size})) {
      break;
    }
    std::uint16_t message_count = 0;
    std::byte first_type{};
    for (std::uint32_t offset = run.size + sizeof(entry); offset < run.size + size;) {
      const std::uint32_t type_offset = add_message(offset, run.size + size);
      if (message_count++ == 0) {
        first_type = source_[type_offset];
      } else {
        message_offsets_.push_back(type_offset);
      }
    }
    const auto store_field = [start](std::size_t offset, auto value) {
      std::memcpy(start + offset, &value, sizeof(value));
    };
    store_field(offsetof(EntryRow, message_count), message_count);
    store_field(offsetof(EntryRow, tag), entry.tag);
    store_field(offsetof(EntryRow, time_difference_ns),
                entry.time_offset_ns - (entry.tag < kFirstReservedTag ? previous_time_ns : 0));
    store_field(offsetof(EntryRow, first_type), first_type);
    previous_time_ns = entry.time_offset_ns;
    entry_offsets_.push_back(run.size);
    header.digest = add_to_digest(header.digest, entry.checksum);
    run.size += size;
  }

  const std::size_t start_offset = output.size();
  if (run.size >= kMinEncodedRunSize) {
    header.entry_count = entry_offsets_.size();
    header.further_message_count = message_offsets_.size();
    header.type_count =
        std::ranges::count_if(offsets_by_type_, [](const auto& rows) { return !rows.empty(); });
    append_value(output, header);
    encode_bit_planes(source_, entry_offsets_, kEntryRowSize, output);
    encode_bit_planes(source_, message_offsets_, 1, output);
    for (std::size_t type = 0; type < offsets_by_type_.size(); ++type) {
      if (const auto& offsets = offsets_by_type_[type]; !offsets.empty()) {
        append_value(output, TypeHeader{.type = static_cast<std::uint8_t>(type),
                                        .row_size = kMessageSizes[type],
                                        .row_count = static_cast<std::uint32_t>(offsets.size())});
        encode_bit_planes(source_, offsets, kMessageSizes[type], output);
      }
    }
    append_bytes(output, literals_);
  }
  if (run.size < kMinEncodedRunSize || output.size() - start_offset >= run.size) {
    output.resize(start_offset);
    const std::size_t first_size = std::min(parts[0].size(), run.size);
    append_bytes(output, parts[0].first(first_size));
    append_bytes(output, parts[1].first(run.size - first_size));
  }
  return run;
}

/// Moves `offset` past the message. Returns the offset of a byte that equals its type.
[[gnu::always_inline]] inline std::uint32_t EntryEncoder::add_message(std::uint32_t& offset,
                                                                      std::uint32_t end_offset) {
  const auto type = std::to_integer<std::uint8_t>(source_[offset]);
  const std::uint32_t size = kMessageSizes[type];
  if (type == kLiteralType || size == 0 || size > end_offset - offset) [[unlikely]] {
    append_value(literals_, static_cast<std::uint16_t>(end_offset - offset));
    append_bytes(literals_, Bytes{source_}.subspan(offset, end_offset - offset));
    offset = end_offset;
    return source_.size() - kRowChunkSize;
  }
  const std::uint32_t start_offset = std::exchange(offset, offset + size);
  offsets_by_type_[type].push_back(start_offset);
  return start_offset;
}

bool EntryDecoder::decode_entries(Bytes encoding, std::size_t size, const LogPosition& previous,
                                  ByteBuffer& output) {
  if (encoding.size() == size) {
    LogCursor cursor{.index = previous.index, .context = {.history_id = previous.history_id}};
    const bool is_intact = take_intact_entries(encoding, cursor).size() == size;
    append_bytes(output, is_intact ? encoding : Bytes{});
    return is_intact;
  }
  const std::size_t start_offset = output.size();
  output.resize(start_offset + size + kCopySize);
  const bool is_intact =
      decode_run(encoding, previous, MutableBytes{output}.subspan(start_offset, size));
  output.resize(start_offset + (is_intact ? size : 0));
  return is_intact;
}

bool EntryDecoder::decode_rows(Bytes& encoding, std::size_t row_size, std::size_t row_count,
                               RowQueue& queue) {
  const std::size_t size = get_row_stride(row_size) * row_count;
  if (row_size == 0 || size > kMaxRowsSize - rows_size_) {
    return false;
  }
  queue = {static_cast<std::uint32_t>(rows_size_), static_cast<std::uint32_t>(rows_size_ + size),
           static_cast<std::uint32_t>(row_size)};
  rows_size_ += size;
  rows_.resize(std::max(rows_.size(), rows_size_ + kCopySize));
  return decode_bit_planes(encoding, row_size, MutableBytes{rows_}.subspan(queue.offset, size));
}

bool EntryDecoder::decode_queues(Bytes& encoding, std::size_t type_count) {
  rows_by_type_.fill({});
  for (; type_count > 0; --type_count) {
    const auto header = consume_value<TypeHeader>(encoding);
    if (!header ||
        !decode_rows(encoding, header->row_size, header->row_count, rows_by_type_[header->type])) {
      return false;
    }
  }
  return true;
}

/// Returns the body's size. Overwrites up to kCopySize bytes after `body`.
[[gnu::always_inline]] inline std::optional<std::size_t> EntryDecoder::copy_body(
    std::size_t message_count, std::uint8_t first_type, Bytes& literals, MutableBytes body) {
  if (message_count > 1 + (types_.end_offset - types_.offset) / kRowChunkSize) {
    return std::nullopt;
  }
  std::size_t size = 0;
  for (std::size_t index = 0; index < message_count; ++index) {
    std::uint8_t type = first_type;
    if (index > 0) {
      type = std::to_integer<std::uint8_t>(rows_[types_.offset]);
      types_.offset += kRowChunkSize;
    }
    if (type == kLiteralType) [[unlikely]] {
      const auto literal_size = consume_value<std::uint16_t>(literals);
      if (!literal_size || *literal_size > std::min(literals.size(), body.size() - size)) {
        return std::nullopt;
      }
      std::ranges::copy(literals.first(*literal_size), body.data() + size);
      literals = literals.subspan(*literal_size);
      size += *literal_size;
      continue;
    }
    RowQueue& queue = rows_by_type_[type];
    if (queue.offset == queue.end_offset || queue.row_size > body.size() - size) {
      return std::nullopt;
    }
    std::memcpy(body.data() + size, &rows_[queue.offset], kCopySize);
    if (queue.row_size > kCopySize) [[unlikely]] {
      std::memcpy(body.data() + size, &rows_[queue.offset], queue.row_size);
    }
    queue.offset += get_row_stride(queue.row_size);
    size += queue.row_size;
  }
  return size;
}

bool EntryDecoder::decode_run(Bytes encoding, const LogPosition& previous, MutableBytes entries) {
  rows_size_ = 0;
  const auto header = consume_value<RunHeader>(encoding);
  if (!header || !decode_rows(encoding, kEntryRowSize, header->entry_count, entry_rows_) ||
      !decode_rows(encoding, 1, header->further_message_count, types_) ||
      !decode_queues(encoding, header->type_count)) {
    return false;
  }
  std::uint32_t time_ns = 0;
  MutableBytes room = entries;
  for (; entry_rows_.offset < entry_rows_.end_offset; entry_rows_.offset += kRowChunkSize) {
    const auto row = load_value<EntryRow>(Bytes{rows_}.subspan(entry_rows_.offset));
    const auto body_size = room.size() < sizeof(EntryHeader)
                               ? std::nullopt
                               : copy_body(row.message_count, row.first_type, encoding,
                                           room.subspan(sizeof(EntryHeader)));
    if (!body_size || sizeof(EntryHeader) + *body_size > kMaxEntrySize) {
      return false;
    }
    time_ns = (row.tag < kFirstReservedTag ? time_ns : 0) + row.time_difference_ns;
    const EntryHeader entry_header{0, static_cast<std::uint16_t>(*body_size), row.tag, time_ns};
    std::memcpy(room.data(), &entry_header, sizeof(entry_header));
    room = room.subspan(sizeof(EntryHeader) + *body_size);
  }
  return room.empty() && fill_checksums(entries, previous) == header->digest;
}

}  // namespace kestrel::replication
