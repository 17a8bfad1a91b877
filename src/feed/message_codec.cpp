#include "feed/message_codec.h"

#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_c_literalCompressionMode.
#include <zstd.h>

#include <bit>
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
/// Leaves little but Huffman coding: the columns have few repetitions, and searching is the cost.
constexpr int kCompressionLevel = -100;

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
  // The tracking number and the timestamp, because 8 bytes are one load and 6 are six.
  auto& time = reinterpret_cast<
      std::conditional_t<std::is_const_v<Message>, const itch::Uint64, itch::Uint64>&>(
      message.header.tracking_number);
  coder.code_difference(kTimes, time, last.timestamp);
  last.timestamp = time;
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
      : capacity_{std::bit_ceil(2 * input_size + kMaxVarintSize) + kColumnSkew},
        memory_{reserve_memory(kColumnCount * capacity_)} {
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      ends_[column] = &memory_[column * capacity_];
    }
  }

  [[gnu::flatten]] void add_message(Bytes message) {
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
  static constexpr std::size_t kColumnSkew = 320;  // Spreads the columns over the cache's sets.

  /// Few of its pages are touched. Each new allocation would touch others, and the process's
  /// memory would grow until it has them all.
  static std::uint8_t* reserve_memory(std::size_t size) {
    thread_local std::unique_ptr<std::uint8_t[]> memory;
    thread_local std::size_t memory_size = 0;
    if (size > memory_size) {
      memory = std::make_unique_for_overwrite<std::uint8_t[]>(memory_size = size);
    }
    return memory.get();
  }

  template <typename Message>
  bool try_add_fields(const Message& message) {
    std::uint8_t type = Message::kType;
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
    for (; value >= 1 << 21; value >>= 7) [[unlikely]] {
      *end++ = value | 0x80;
    }
    // The size of most values is unpredictable, so the last three bytes take no branch.
    const std::uint32_t has_second = value >= 1 << 7;
    const std::uint32_t has_third = value >= 1 << 14;
    const std::uint32_t digits = (value & 0x7F) | (value << 1 & 0x7F00) | (value << 2 & 0x7F0000) |
                                 has_second << 7 | has_third << 15;
    std::memcpy(end, &digits, sizeof(digits));
    ends_[column] = end + 1 + has_second + has_third;
  }

  void write_verbatim(Bytes bytes) {
    std::memcpy(ends_[kVerbatim], bytes.data(), bytes.size());
    ends_[kVerbatim] += bytes.size();
  }

  std::size_t capacity_;
  std::uint8_t* memory_;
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
    blocks_.resize(columns_[kTypes].size() * (kBlockLengthSize + sizeof(itch::AddOrder)) +
                   columns_[kVerbatim].size());
    for (const std::byte type : columns_[kTypes]) {
      decode_message(static_cast<std::uint8_t>(type));
    }
    blocks_.resize(size_);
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
  [[gnu::flatten]] void decode_message(std::uint8_t type) {
    switch (type & ~(kSellFlag | kSymbolFlag)) {
      case itch::AddOrder::kType:
        return decode_add_order(type);
      case itch::OrderDelete::kType:
        return code_fields(*this, last_, append_message<itch::OrderDelete>());
      case itch::OrderExecuted::kType:
        return code_fields(*this, last_, append_message<itch::OrderExecuted>());
      case itch::OrderReplace::kType:
        return code_fields(*this, last_, append_message<itch::OrderReplace>());
      case itch::OrderCancel::kType:
        return code_fields(*this, last_, append_message<itch::OrderCancel>());
      default:
        const Bytes message = read_verbatim(read_varint(kVerbatim));
        is_valid_ = is_valid_ && !message.empty() && message.size() <= UINT16_MAX;
        std::ranges::copy(message, append_block(message.size()));
    }
  }

  void decode_add_order(std::uint8_t type) {
    auto& message = append_message<itch::AddOrder>();
    code_fields(*this, last_, message);
    Symbol& symbol = last_.get_instrument(message.header.locate).symbol;
    if ((type & kSymbolFlag) != 0) {
      Bytes bytes = read_verbatim(sizeof(Symbol));
      symbol = consume_value<Symbol>(bytes).value_or(Symbol{});
    }
    message.symbol = symbol;
    message.side = (type & kSellFlag) != 0 ? 'S' : 'B';
  }

  std::byte* append_block(std::size_t size) {
    std::byte* const block = &blocks_[std::exchange(size_, size_ + kBlockLengthSize + size)];
    new (block) itch::Uint16{static_cast<std::uint16_t>(size)};
    return block + kBlockLengthSize;
  }

  template <typename Message>
  Message& append_message() {
    return *new (append_block(sizeof(Message))) Message;
  }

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
  ByteBuffer blocks_;  // Large enough for any input. The first `size_` bytes are written.
  std::size_t size_ = 0;
  bool is_valid_ = true;
};

void append_column(ByteBuffer& output, Bytes column, ZSTD_CCtx* context) {
  const std::size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(column.size()));
  const std::size_t size = ZSTD_compress2(context, &output[offset], output.size() - offset,
                                          column.data(), column.size());
  KESTREL_ASSERT(!ZSTD_isError(size), "compressing {} bytes failed: {}", column.size(),
                 ZSTD_getErrorName(size));
  output.resize(offset + size);
}

bool consume_column(Bytes& input, ByteBuffer& column, ZSTD_DCtx* context) {
  const std::size_t frame_size = ZSTD_findFrameCompressedSize(input.data(), input.size());
  const std::uint64_t size = ZSTD_getFrameContentSize(input.data(), input.size());
  if (ZSTD_isError(frame_size) || size > kMaxColumnSize) {
    return false;
  }
  column.resize(size);
  const Bytes frame = std::exchange(input, input.subspan(frame_size)).first(frame_size);
  return ZSTD_decompressDCtx(context, column.data(), size, frame.data(), frame.size()) == size;
}

}  // namespace

ByteBuffer compress_messages(Bytes blocks) {
  Encoder encoder{blocks.size()};
  while (!blocks.empty()) {
    const Bytes message = consume_block(blocks);
    KESTREL_ASSERT(!message.empty(), "{} bytes are no whole block", blocks.size());
    encoder.add_message(message);
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx};
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
  ByteBuffer output;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    append_column(output, encoder.get_column(column), context.get());
  }
  return output;
}

Result<ByteBuffer> decompress_messages(Bytes compressed) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx};
  std::array<ByteBuffer, kColumnCount> columns;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    if (!consume_column(compressed, columns[column], context.get())) {
      return make_error("column {} cannot be decompressed", column);
    }
  }
  if (auto blocks = Decoder{columns}.decode_messages()) {
    return std::move(*blocks);
  }
  return make_error("a column ends before its messages");
}

}  // namespace kestrel::feed
