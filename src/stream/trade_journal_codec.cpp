#include "stream/trade_journal_codec.h"

#include <tmmintrin.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>

namespace kestrel {
namespace {

using Word = std::uint32_t;
constexpr std::size_t kColumnCount = sizeof(StreamEvent) / sizeof(Word);
using Row = std::array<Word, kColumnCount>;

/// A row stores, for each column, its word minus `bases[column]` in `widths[column]` bytes.
struct Frame {
  Row bases{};
  std::array<std::uint8_t, kColumnCount> widths{};

  [[nodiscard]] std::size_t get_row_size() const {
    return std::accumulate(widths.begin(), widths.end(), std::size_t{0});
  }
};

/// Four adjacent columns.
using Vector [[gnu::vector_size(16)]] = Word;
constexpr std::size_t kVectorSize = sizeof(Vector);
constexpr std::size_t kVectorCount = sizeof(Row) / kVectorSize;
using VectorRow = std::array<Vector, kVectorCount>;

/// The byte shuffles between one Vector and its encoding, which has `size` bytes.
struct Shuffle {
  static constexpr std::uint8_t kZeroIndex = 0x80;
  using Indexes = std::array<std::uint8_t, kVectorSize>;

  Indexes encoding_indexes{};
  Indexes decoding_indexes{};
  std::size_t size = 0;
};

std::array<Shuffle, kVectorCount> compute_shuffles(const Frame& frame) {
  std::array<Shuffle, kVectorCount> shuffles;
  for (std::size_t offset = 0; offset < sizeof(Row); ++offset) {
    Shuffle& shuffle = shuffles[offset / kVectorSize];
    const bool is_stored = offset % sizeof(Word) < frame.widths[offset / sizeof(Word)];
    shuffle.encoding_indexes[shuffle.size] = offset % kVectorSize;
    shuffle.decoding_indexes[offset % kVectorSize] = is_stored ? shuffle.size : Shuffle::kZeroIndex;
    shuffle.size += is_stored ? 1 : 0;
  }
  return shuffles;
}

Vector load_vector(const void* address, std::size_t index = 0) {
  Vector vector;
  std::memcpy(&vector, static_cast<const std::byte*>(address) + index * kVectorSize, kVectorSize);
  return vector;
}

[[gnu::target("ssse3")]] inline Vector shuffle_bytes(Vector vector,
                                                     const Shuffle::Indexes& indexes) {
  return std::bit_cast<Vector>(
      _mm_shuffle_epi8(std::bit_cast<__m128i>(vector), std::bit_cast<__m128i>(indexes)));
}

/// A column's base consists of the high bytes that all its words share.
Frame compute_frame(EventSpan events) {
  VectorRow varying_vectors{};
  for (const StreamEvent& event : events) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      varying_vectors[index] |= load_vector(&event, index) ^ load_vector(events.data(), index);
    }
  }
  const auto varying_bits = std::bit_cast<Row>(varying_vectors);
  const auto first_row = std::bit_cast<Row>(events.front());
  Frame frame;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    frame.widths[column] = (std::bit_width(varying_bits[column]) + 7) / 8;
    frame.bases[column] = first_row[column] & (UINT64_MAX << (8 * frame.widths[column]));
  }
  return frame;
}

/// Overwrites up to kVectorSize bytes after the last row. A base has no bit in a stored byte.
[[gnu::target("ssse3")]] void encode_rows(const Frame& frame, EventSpan events, std::byte* output) {
  const auto shuffles = compute_shuffles(frame);
  for (const StreamEvent& event : events) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      const Vector bytes =
          shuffle_bytes(load_vector(&event, index), shuffles[index].encoding_indexes);
      std::memcpy(output, &bytes, kVectorSize);
      output += shuffles[index].size;
    }
  }
}

/// Reads up to kVectorSize bytes after the last row.
[[gnu::target("ssse3")]] void decode_rows(const Frame& frame, const std::byte* input,
                                          std::span<StreamEvent> events) {
  const auto shuffles = compute_shuffles(frame);
  auto* output = std::as_writable_bytes(events).data();
  for (std::size_t count = 0; count < events.size(); ++count) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      const Vector words = load_vector(&frame.bases, index) +
                           shuffle_bytes(load_vector(input), shuffles[index].decoding_indexes);
      std::memcpy(output, &words, kVectorSize);
      input += shuffles[index].size;
      output += kVectorSize;
    }
  }
}

/// Leaves the rows in `payload`. Returns std::nullopt unless there are exactly `event_count`.
std::optional<Frame> consume_frame(Bytes& payload, std::size_t event_count) {
  if (payload.size() == event_count * sizeof(StreamEvent)) {
    Frame identity_frame;
    identity_frame.widths.fill(sizeof(Word));
    return identity_frame;
  }
  const auto frame = consume_value<Frame>(payload);
  if (!frame || std::ranges::max(frame->widths) > sizeof(Word) ||
      payload.size() != event_count * frame->get_row_size()) {
    return std::nullopt;
  }
  return frame;
}

}  // namespace

Bytes TradeJournalCodec::encode_events(EventSpan events) {
  const Frame frame = compute_frame(events);
  const std::size_t size = sizeof(frame) + events.size() * frame.get_row_size();
  if (size >= events.size_bytes()) {
    return std::as_bytes(events);
  }
  payload_.resize(std::max(payload_.size(), size + kVectorSize));
  std::ranges::copy(to_bytes(frame), payload_.begin());
  encode_rows(frame, events, &payload_[sizeof(frame)]);
  return Bytes{payload_}.first(size);
}

Result<EventSpan> TradeJournalCodec::decode_events(const JournalRecord& record, Sequence first,
                                                   std::size_t max_count) {
  Bytes rows = record.payload;
  const auto frame = consume_frame(rows, record.count);
  if (!frame) {
    return make_error("trade journal record {} has {} bytes that do not encode {} events",
                      record.first_index, record.payload.size(), record.count);
  }
  const std::size_t row_size = frame->get_row_size();
  const std::size_t first_row = to_underlying(first) - record.first_index;
  events_.resize(std::min(record.count - first_row, max_count));
  rows = rows.subspan(first_row * row_size, events_.size() * row_size);
  padded_rows_.resize(std::max(padded_rows_.size(), rows.size() + kVectorSize));
  std::ranges::copy(rows, padded_rows_.begin());
  decode_rows(*frame, padded_rows_.data(), events_);
  return EventSpan{events_};
}

}  // namespace kestrel
