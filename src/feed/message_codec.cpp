#include "feed/message_codec.h"

#include <isa-l/igzip_lib.h>

#include <memory>

#include "wire/feed_records.h"
#include "wire/itch.h"

namespace kestrel::feed {
namespace {

enum Column : std::uint8_t {
  kTypes,
  kTimes,
  kLocates,
  kCounters,  // New order references, and match numbers.
  kAges,      // Of the order that a message names, in references.
  kQuantities,
  kPrices,
  kVerbatim,
  kColumnCount,
};

// An entry of kTypes is kVerbatimType, or a message's type with these flags for an AddOrder.
constexpr std::uint8_t kVerbatimType = 0;
constexpr std::uint8_t kSellFlag = 0x20;
constexpr std::uint8_t kSymbolFlag = 0x80;  // The symbol follows in kVerbatim.

constexpr std::size_t kMaxColumnSize = 16 << 20;
constexpr std::size_t kMaxVarintSize = 10;
constexpr std::int64_t kCent = 100;

struct ColumnHeader {
  std::uint32_t size = 0;
  std::uint32_t deflated_size = 0;
};

std::uint64_t encode_zigzag(std::uint64_t value) { return (value << 1) ^ -(value >> 63); }
std::uint64_t decode_zigzag(std::uint64_t value) { return (value >> 1) ^ -(value & 1); }

/// The earlier values that fields are predicted from.
struct Predictor {
  struct Instrument {
    Symbol symbol{};
    std::uint64_t price = 0;
  };

  Instrument& get_instrument(std::uint16_t locate) {
    if (locate >= instruments.size()) [[unlikely]] {
      instruments.resize(locate + 1);
    }
    return instruments[locate];
  }

  std::uint64_t timestamp = 0;
  std::uint64_t order_reference = 0;
  std::uint64_t match_number = 0;
  std::vector<Instrument> instruments;
};

/// The one description of the columns. `coder` either reads or sets each field that it is given.
template <typename Message>
void code_fields(auto& coder, Predictor& last, Message& message) {
  coder.code_difference(kTimes, message.header.timestamp, last.timestamp);
  last.timestamp = message.header.timestamp;
  coder.code_value(kLocates, message.header.locate);
  if constexpr (requires { message.original_reference; }) {
    coder.code_difference(kAges, message.original_reference, last.order_reference);
  }
  if constexpr (requires { message.price; }) {
    coder.code_difference(kCounters, message.order_reference, last.order_reference);
    last.order_reference = message.order_reference;
    std::uint64_t& last_price = last.get_instrument(message.header.locate).price;
    coder.code_price(message.price, last_price);
    last_price = message.price;
  } else {
    coder.code_difference(kAges, message.order_reference, last.order_reference);
  }
  if constexpr (requires { message.quantity; }) {
    coder.code_value(kQuantities, message.quantity);
  }
  if constexpr (requires { message.match_number; }) {
    coder.code_difference(kCounters, message.match_number, last.match_number);
    last.match_number = message.match_number;
  }
}

class Encoder {
 public:
  /// No column grows by more than its message, and two varints.
  explicit Encoder(std::size_t input_size)
      : capacity_{2 * input_size + kMaxVarintSize},
        memory_{std::make_unique_for_overwrite<std::uint8_t[]>(kColumnCount * capacity_)} {
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      ends_[column] = &memory_[column * capacity_];
    }
  }

  void add_message(Bytes message) {
    bool is_coded = false;
    itch::visit_message_of<itch::AddOrder, itch::OrderDelete, itch::OrderExecuted,
                           itch::OrderReplace, itch::OrderCancel>(
        message, [&](const auto& fields) { is_coded = try_add_fields(fields); });
    if (!is_coded) {
      *ends_[kTypes]++ = kVerbatimType;
      write_varint(kVerbatim, message.size());
      write_verbatim(message);
    }
  }

  [[nodiscard]] Bytes get_column(std::size_t column) const {
    return std::as_bytes(std::span{&memory_[column * capacity_], ends_[column]});
  }

  void code_value(Column column, std::uint64_t value) { write_varint(column, value); }
  void code_difference(Column column, std::uint64_t value, std::uint64_t base) {
    write_varint(column, encode_zigzag(value - base));
  }
  void code_price(std::uint64_t price, std::uint64_t base) {
    const auto difference = static_cast<std::int64_t>(price - base);
    write_varint(kPrices, difference % kCent == 0 ? encode_zigzag(difference / kCent) << 1
                                                  : encode_zigzag(difference) << 1 | 1);
  }

 private:
  template <typename Message>
  bool try_add_fields(const Message& message) {
    std::uint8_t type = Message::kType;
    if (message.header.tracking_number != 0) {
      return false;
    }
    if constexpr (requires { message.symbol; }) {
      if (message.side != 'B' && message.side != 'S') {
        return false;
      }
      type |= message.side == 'S' ? kSellFlag : 0;
      if (Symbol& symbol = last_.get_instrument(message.header.locate).symbol;
          std::bit_cast<std::uint64_t>(symbol) != std::bit_cast<std::uint64_t>(message.symbol)) {
        symbol = message.symbol;
        type |= kSymbolFlag;
        write_verbatim(to_bytes(symbol));
      }
    }
    *ends_[kTypes]++ = type;
    code_fields(*this, last_, message);
    return true;
  }

  void write_varint(Column column, std::uint64_t value) {
    std::uint8_t* end = ends_[column];
    for (; value >= 0x80; value >>= 7) {
      *end++ = value | 0x80;
    }
    *end++ = value;
    ends_[column] = end;
  }

  void write_verbatim(Bytes bytes) {
    std::memcpy(ends_[kVerbatim], bytes.data(), bytes.size());
    ends_[kVerbatim] += bytes.size();
  }

  std::size_t capacity_;
  std::unique_ptr<std::uint8_t[]> memory_;
  std::array<std::uint8_t*, kColumnCount> ends_{};
  Predictor last_;
};

class Decoder {
 public:
  explicit Decoder(const std::array<ByteBuffer, kColumnCount>& columns) {
    std::ranges::copy(columns, columns_.begin());
  }

  /// Returns std::nullopt if a column is too short or invalid.
  std::optional<ByteBuffer> decode_messages() {
    blocks_.reserve(columns_[kTypes].size() * (kBlockLengthSize + sizeof(itch::AddOrder)));
    for (const std::byte type : columns_[kTypes]) {
      decode_message(static_cast<std::uint8_t>(type));
    }
    return is_valid_ ? std::optional{std::move(blocks_)} : std::nullopt;
  }

  void code_value(Column column, auto& field) { field = read_varint(column); }
  void code_difference(Column column, auto& field, std::uint64_t base) {
    field = base + decode_zigzag(read_varint(column));
  }
  void code_price(itch::Uint32& price, std::uint64_t base) {
    const std::uint64_t value = read_varint(kPrices);
    price = base + decode_zigzag(value >> 1) * ((value & 1) == 0 ? kCent : 1);
  }

 private:
  void decode_message(std::uint8_t type) {
    switch (type & ~(kSellFlag | kSymbolFlag)) {
      case itch::AddOrder::kType:
        return decode_add_order(type);
      case itch::OrderDelete::kType:
        return append_message(decode_fields<itch::OrderDelete>());
      case itch::OrderExecuted::kType:
        return append_message(decode_fields<itch::OrderExecuted>());
      case itch::OrderReplace::kType:
        return append_message(decode_fields<itch::OrderReplace>());
      case itch::OrderCancel::kType:
        return append_message(decode_fields<itch::OrderCancel>());
      default:
        const Bytes message = read_verbatim(read_varint(kVerbatim));
        is_valid_ = is_valid_ && !message.empty() && message.size() <= UINT16_MAX;
        append_block(blocks_, message);
    }
  }

  void decode_add_order(std::uint8_t type) {
    auto message = decode_fields<itch::AddOrder>();
    Symbol& symbol = last_.get_instrument(message.header.locate).symbol;
    if ((type & kSymbolFlag) != 0) {
      Bytes bytes = read_verbatim(sizeof(Symbol));
      symbol = consume_value<Symbol>(bytes).value_or(Symbol{});
    }
    message.symbol = symbol;
    message.side = (type & kSellFlag) != 0 ? 'S' : 'B';
    append_message(message);
  }

  template <typename Message>
  Message decode_fields() {
    Message message;
    code_fields(*this, last_, message);
    return message;
  }

  void append_message(const auto& message) { append_block(blocks_, to_bytes(message)); }

  std::uint64_t read_varint(Column column) {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !columns_[column].empty(); shift += 7) {
      const auto digit = static_cast<std::uint64_t>(columns_[column].front());
      columns_[column] = columns_[column].subspan(1);
      value |= (digit & 0x7F) << shift;
      if (digit < 0x80) {
        return value;
      }
    }
    is_valid_ = false;
    return 0;
  }

  Bytes read_verbatim(std::size_t size) {
    Bytes& column = columns_[kVerbatim];
    if (size > column.size()) {
      is_valid_ = false;
      return {};
    }
    return std::exchange(column, column.subspan(size)).first(size);
  }

  std::array<Bytes, kColumnCount> columns_;
  Predictor last_;
  ByteBuffer blocks_;
  bool is_valid_ = true;
};

/// ISA-L does not write to its input, but takes it without const.
std::uint8_t* get_library_pointer(Bytes bytes) {
  return reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(bytes.data()));
}

void append_column(ByteBuffer& output, Bytes column, isal_zstream& stream, Bytes level_buffer) {
  const std::size_t header_offset = output.size();
  const std::size_t capacity = column.size() + column.size() / 8 + ISAL_DEF_MAX_HDR_SIZE;
  output.resize(header_offset + sizeof(ColumnHeader) + capacity);
  isal_deflate_stateless_init(&stream);
  stream.level = 1;
  stream.level_buf = get_library_pointer(level_buffer);
  stream.level_buf_size = level_buffer.size();
  stream.end_of_stream = 1;
  stream.next_in = get_library_pointer(column);
  stream.avail_in = column.size();
  stream.next_out = get_library_pointer(Bytes{output}.last(capacity));
  stream.avail_out = capacity;
  const int status = isal_deflate_stateless(&stream);
  KESTREL_ASSERT(status == COMP_OK, "deflating {} bytes returned {}", column.size(), status);
  const ColumnHeader header{static_cast<std::uint32_t>(column.size()), stream.total_out};
  std::memcpy(&output[header_offset], &header, sizeof(header));
  output.resize(header_offset + sizeof(header) + header.deflated_size);
}

bool consume_column(Bytes& input, ByteBuffer& column, inflate_state& state) {
  const auto header = consume_value<ColumnHeader>(input);
  if (!header || header->size > kMaxColumnSize || header->deflated_size > input.size()) {
    return false;
  }
  column.resize(header->size);
  isal_inflate_init(&state);
  state.next_in = get_library_pointer(input);
  state.avail_in = header->deflated_size;
  state.next_out = get_library_pointer(column);
  state.avail_out = column.size();
  input = input.subspan(header->deflated_size);
  return column.empty() ||
         (isal_inflate_stateless(&state) == ISAL_DECOMP_OK && state.total_out == column.size());
}

}  // namespace

ByteBuffer compress_messages(Bytes blocks) {
  Encoder encoder{blocks.size()};
  while (!blocks.empty()) {
    const Bytes message = consume_block(blocks);
    KESTREL_ASSERT(!message.empty(), "{} bytes are no whole block", blocks.size());
    encoder.add_message(message);
  }
  const auto stream = std::make_unique_for_overwrite<isal_zstream>();
  const auto level_buffer = std::make_unique_for_overwrite<std::byte[]>(ISAL_DEF_LVL1_DEFAULT);
  ByteBuffer output;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    append_column(output, encoder.get_column(column), *stream,
                  {level_buffer.get(), ISAL_DEF_LVL1_DEFAULT});
  }
  return output;
}

Result<ByteBuffer> decompress_messages(Bytes compressed) {
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  std::array<ByteBuffer, kColumnCount> columns;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    if (!consume_column(compressed, columns[column], *state)) {
      return make_error("column {} cannot be inflated", column);
    }
  }
  if (auto blocks = Decoder{columns}.decode_messages()) {
    return std::move(*blocks);
  }
  return make_error("a column ends before its messages");
}

}  // namespace kestrel::feed
