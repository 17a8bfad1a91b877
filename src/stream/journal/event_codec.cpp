#include "stream/journal/event_codec.h"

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

/// For one row, computing the shuffles would cost more than they save.
StreamEvent decode_row(const Frame& frame, Bytes row) {
  std::array<std::byte, sizeof(Row) + sizeof(Word)> padded_row{};
  std::ranges::copy(row, padded_row.begin());
  Row words = frame.bases;
  for (std::size_t column = 0, offset = 0; column < kColumnCount; ++column) {
    const auto mask = static_cast<Word>(~(UINT64_MAX << (8 * frame.widths[column])));
    words[column] += load_value<Word>(Bytes{padded_row}.subspan(offset)) & mask;
    offset += frame.widths[column];
  }
  return std::bit_cast<StreamEvent>(words);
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

void encode_events(EventSpan events, ByteBuffer& output) {
  const Frame frame = compute_frame(events);
  const std::size_t rows_size = events.size() * frame.get_row_size();
  if (sizeof(frame) + rows_size >= events.size_bytes()) {
    append_bytes(output, std::as_bytes(events));
    return;
  }
  append_value(output, frame);
  const std::size_t offset = output.size();
  output.resize(offset + rows_size + kVectorSize);
  encode_rows(frame, events, &output[offset]);
  output.resize(offset + rows_size);
}

Result<> decode_events(Bytes payload, std::size_t event_count, std::size_t first_index,
                       std::size_t max_count, std::vector<StreamEvent>& events) {
  Bytes rows = payload;
  const auto frame = consume_frame(rows, event_count);
  if (!frame) {
    return make_error("a payload of {} bytes does not encode {} events", payload.size(),
                      event_count);
  }
  const std::size_t row_size = frame->get_row_size();
  events.resize(std::min(event_count - first_index, max_count));
  if (events.size() == 1) {
    events.front() = decode_row(*frame, rows.subspan(first_index * row_size, row_size));
    return {};
  }
  ByteBuffer padded_rows(events.size() * row_size + kVectorSize);
  std::ranges::copy(rows.subspan(first_index * row_size, events.size() * row_size),
                    padded_rows.begin());
  decode_rows(*frame, padded_rows.data(), events);
  return {};
}

}  // namespace kestrel
