#include "replication/entry_codec.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "replication/message_prediction.h"
#include "storage/bit_planes.h"
#include "wire/packed_trades.h"

namespace kestrel::replication {
namespace {

/// An encoding is this header, the EntryRows, the type of each further message, a TypeHeader and
/// the rows for each type, in RunFormat::kPredicted the escapes after their 32-bit size, and the
/// literals. One that would not be smaller is the entries themselves.
struct RunHeader {
  std::uint32_t digest = 0;  // Of the entries' checksums.
  std::uint32_t entry_count = 0;
  std::uint32_t further_message_count = 0;
  std::uint16_t type_count = 0;
  RunFormat format{};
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

/// Stands for packed trades, which are the next `trade_count` rows of MessageType::kTrade.
struct PackedTradesRow {
  std::byte type = kPackedTradesMarker;
  std::array<std::uint8_t, 3> padding{};
  std::uint32_t trade_count = 0;
  std::uint64_t varying_mask = 0;
};
constexpr auto kPackedTradesType = std::to_integer<std::uint8_t>(kPackedTradesMarker);
constexpr auto kTradeType = static_cast<std::uint8_t>(MessageType::kTrade);
/// Denser trades stay a literal, which bounds the size of the rows.
constexpr std::size_t kMaxTradeExpansion = 4;

std::uint8_t get_row_size(std::size_t type) {
  return type == kPackedTradesType ? sizeof(PackedTradesRow) : kMessageSizes[type];
}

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
                                               const LogPosition& previous, RunFormat format,
                                               ByteBuffer& output) {
  const std::size_t first_size = std::min(parts[0].size(), kMaxRunSize);
  const std::size_t source_size = std::min(first_size + parts[1].size(), kMaxRunSize);
  source_.resize(
      std::max(source_.size(), (1 + kMaxTradeExpansion) * source_size + 2 * kRowChunkSize));
  // GCC's std::ranges::copy would take one byte at a time.
  std::copy_n(parts[0].data(), first_size, source_.data());
  std::copy_n(parts[1].data(), source_size - first_size, &source_[first_size]);
  std::fill_n(&source_[source_size], kRowChunkSize, std::byte{});
  zeros_offset_ = source_size;
  unpacked_end_ = source_size + kRowChunkSize;
  format_ = format;
  literals_.clear();
  entry_offsets_.clear();
  message_offsets_.clear();
  std::ranges::for_each(offsets_by_type_, [](auto& offsets) { offsets.clear(); });

  Run run{.end = previous};
  RunHeader header{.format = format};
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
    const Bytes escapes = format == RunFormat::kPredicted ? predict_fields() : Bytes{};
    encode_bit_planes(source_, entry_offsets_, kEntryRowSize, output);
    encode_bit_planes(source_, message_offsets_, 1, output);
    for (std::size_t type = 0; type < offsets_by_type_.size(); ++type) {
      if (const auto& offsets = offsets_by_type_[type]; !offsets.empty()) {
        append_value(output, TypeHeader{.type = static_cast<std::uint8_t>(type),
                                        .row_size = get_row_size(type),
                                        .row_count = static_cast<std::uint32_t>(offsets.size())});
        encode_bit_planes(source_, offsets, get_row_size(type), output);
      }
    }
    if (format == RunFormat::kPredicted) {
      append_value(output, static_cast<std::uint32_t>(escapes.size()));
      append_bytes(output, escapes);
    }
    append_bytes(output, literals_);
  }
  if (run.size < kMinEncodedRunSize || output.size() - start_offset >= run.size) {
    output.resize(start_offset);
    append_bytes(output, parts[0].first(std::min(first_size, run.size)));
    append_bytes(output, parts[1].first(run.size - std::min(first_size, run.size)));
  }
  return run;
}

/// Moves `offset` past the message. Returns the offset of a byte that equals its type.
[[gnu::always_inline]] inline std::uint32_t EntryEncoder::add_message(std::uint32_t& offset,
                                                                      std::uint32_t end_offset) {
  const auto type = std::to_integer<std::uint8_t>(source_[offset]);
  const std::uint32_t size = kMessageSizes[type];
  if (type == kLiteralType || size == 0 || size > end_offset - offset) [[unlikely]] {
    if (type == kPackedTradesType && try_add_packed_trades(offset, end_offset)) {
      return std::exchange(offset, end_offset);
    }
    append_value(literals_, static_cast<std::uint16_t>(end_offset - offset));
    append_bytes(literals_, Bytes{source_}.subspan(offset, end_offset - offset));
    offset = end_offset;
    return zeros_offset_;
  }
  const std::uint32_t start_offset = std::exchange(offset, offset + size);
  offsets_by_type_[type].push_back(start_offset);
  return start_offset;
}

/// Replaces the start of the packed trades by their PackedTradesRow.
bool EntryEncoder::try_add_packed_trades(std::uint32_t offset, std::uint32_t end_offset) {
  const auto trades = parse_packed_trades(Bytes{source_}.subspan(offset, end_offset - offset));
  const std::size_t size = trades ? trades->get_row_count() * sizeof(Trade) : 0;
  if (format_ != RunFormat::kPredicted || !trades ||
      size > kMaxTradeExpansion * (end_offset - offset)) {
    return false;
  }
  trades->unpack_rows(MutableBytes{source_}.subspan(unpacked_end_, size));
  const PackedTradesRow row{.trade_count = static_cast<std::uint32_t>(trades->get_row_count()),
                            .varying_mask = trades->get_layout().varying_mask};
  for (std::size_t count = 0; count < row.trade_count; ++count) {
    offsets_by_type_[kTradeType].push_back(unpacked_end_);
    unpacked_end_ += sizeof(Trade);
  }
  std::memcpy(&source_[offset], &row, sizeof(row));
  offsets_by_type_[kPackedTradesType].push_back(offset);
  return true;
}

/// Replaces fields in `source_` by their codes. Returns the escapes.
Bytes EntryEncoder::predict_fields() {
  escapes_.resize(source_.size() / sizeof(std::uint32_t));
  ResidualEncoder coder{escapes_.data()};
  MessagePredictor predictor;
  std::byte* const source = source_.data();
  for (std::size_t type = 0; type < offsets_by_type_.size(); ++type) {
    predictor.visit_message_coder(static_cast<MessageType>(type), get_row_size(type), coder,
                                  [&](auto code_message) {
                                    for (const std::uint32_t offset : offsets_by_type_[type]) {
                                      code_message(source + offset);
                                    }
                                  });
  }
  return std::as_bytes(std::span{escapes_.data(), coder.get_end()});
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

bool EntryDecoder::restore_fields(Bytes& encoding) {
  const auto size = consume_value<std::uint32_t>(encoding);
  if (!size || *size > encoding.size()) {
    return false;
  }
  ResidualDecoder coder{std::exchange(encoding, encoding.subspan(*size)).first(*size)};
  MessagePredictor predictor;
  std::byte* const rows = rows_.data();
  for (std::size_t type = 0; type < rows_by_type_.size(); ++type) {
    const RowQueue queue = rows_by_type_[type];
    predictor.visit_message_coder(
        static_cast<MessageType>(type), queue.row_size, coder, [&](auto code_message) {
          for (std::size_t offset = queue.offset; offset < queue.end_offset;
               offset += get_row_stride(queue.row_size)) {
            code_message(rows + offset);
          }
        });
  }
  return coder.is_complete();
}

/// Returns the size of the next packed trades, which it writes to the start of `room`.
std::optional<std::size_t> EntryDecoder::copy_packed_trades(MutableBytes room) {
  constexpr std::size_t kTradeStride = get_row_stride(sizeof(Trade));
  RowQueue& queue = rows_by_type_[kPackedTradesType];
  RowQueue& trades = rows_by_type_[kTradeType];
  if (queue.offset == queue.end_offset || queue.row_size != sizeof(PackedTradesRow) ||
      trades.row_size != sizeof(Trade)) {
    return std::nullopt;
  }
  const auto row = load_value<PackedTradesRow>(Bytes{rows_}.subspan(queue.offset));
  queue.offset += get_row_stride(sizeof(row));
  if (row.trade_count == 0 ||
      row.trade_count > (trades.end_offset - trades.offset) / kTradeStride ||
      row.varying_mask == 0 || row.varying_mask >> sizeof(Trade) != 0) {
    return std::nullopt;
  }
  trades_.resize(row.trade_count * sizeof(Trade));
  for (std::size_t offset = 0; offset < trades_.size(); offset += sizeof(Trade)) {
    std::memcpy(&trades_[offset], &rows_[trades.offset], sizeof(Trade));
    trades.offset += kTradeStride;
  }
  packed_trades_.assign(1, kPackedTradesMarker);
  pack_rows({sizeof(Trade), row.varying_mask}, trades_, packed_trades_);
  if (packed_trades_.size() > room.size()) {
    return std::nullopt;
  }
  std::memcpy(room.data(), packed_trades_.data(), packed_trades_.size());
  return packed_trades_.size();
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
    if (type == kPackedTradesType) [[unlikely]] {
      const auto packed_size = copy_packed_trades(body.subspan(size));
      if (!packed_size) {
        return std::nullopt;
      }
      size += *packed_size;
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
      !decode_queues(encoding, header->type_count) || header->format > RunFormat::kPredicted ||
      (header->format == RunFormat::kPredicted && !restore_fields(encoding))) {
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
