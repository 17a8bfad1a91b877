#include "stream/trade_journal_codec.h"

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

Word get_word(const StreamEvent& event, std::size_t column) {
  Word word = 0;
  std::memcpy(&word, to_bytes(event).data() + column * sizeof(word), sizeof(word));
  return word;
}

/// A column's base consists of the high bytes that all its words share.
Frame compute_frame(EventSpan events) {
  Row varying_bits{};
  for (const StreamEvent& event : events) {
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      varying_bits[column] |= get_word(event, column) ^ get_word(events.front(), column);
    }
  }
  Frame frame;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    frame.widths[column] = (std::bit_width(varying_bits[column]) + 7) / 8;
    frame.bases[column] =
        get_word(events.front(), column) & (UINT64_MAX << (8 * frame.widths[column]));
  }
  return frame;
}

/// Stores whole words, so it overwrites up to sizeof(Word) bytes after the last row.
void encode_rows(Frame frame, EventSpan events, std::byte* output) {
  for (const StreamEvent& event : events) {
#pragma GCC unroll 16
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      const Word delta = get_word(event, column) - frame.bases[column];
      std::memcpy(output, &delta, sizeof(delta));
      output += frame.widths[column];
    }
  }
}

StreamEvent decode_row(const Frame& frame, const std::byte* input) {
  Row row = frame.bases;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    for (std::size_t byte_index = 0; byte_index < frame.widths[column]; ++byte_index) {
      row[column] += std::to_integer<Word>(input[byte_index]) << (8 * byte_index);
    }
    input += frame.widths[column];
  }
  return std::bit_cast<StreamEvent>(row);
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
  payload_.resize(std::max(payload_.size(), size + sizeof(Word)));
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
  events_.clear();
  for (std::size_t row_index = to_underlying(first) - record.first_index;
       row_index < record.count && events_.size() < max_count; ++row_index) {
    events_.push_back(decode_row(*frame, rows.data() + row_index * row_size));
  }
  return EventSpan{events_};
}

}  // namespace kestrel
