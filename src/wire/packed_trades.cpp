#include "wire/packed_trades.h"

#include <algorithm>

#include "wire/sequencer_messages.h"

namespace kestrel {

static_assert(sizeof(Trade) >= RowLayout::kMinRowSize && sizeof(Trade) <= RowLayout::kMaxRowSize);

std::optional<PackedRows> parse_packed_trades(Bytes messages) {
  if (messages.empty() || messages.front() != kPackedTradesMarker) {
    return std::nullopt;
  }
  const auto trades = PackedRows::parse(messages.subspan(1), sizeof(Trade));
  const bool has_only_trades =
      trades && (trades->get_layout().varying_mask & 1) == 0 &&
      get_message_type(trades->get_constant_bytes()) == MessageType::kTrade;
  return has_only_trades ? trades : std::nullopt;
}

std::size_t pack_trades(Bytes messages, std::size_t max_size, ByteBuffer& output) {
  std::size_t size = 0;
  while (size < messages.size() &&
         get_message_type(messages.subspan(size)) == MessageType::kTrade) {
    size += sizeof(Trade);
  }
  if (size < RowLayout::kMinRowCount * sizeof(Trade)) {
    return 0;
  }
  const auto layout = RowLayout::from_rows(messages.first(size), sizeof(Trade));
  const std::size_t count = std::min(size / sizeof(Trade), layout.get_capacity(max_size - 1));
  output.assign(1, kPackedTradesMarker);
  pack_rows(layout, messages.first(count * sizeof(Trade)), output);
  return count;
}

Bytes unpack_trades(const PackedRows& trades, ByteBuffer& buffer) {
  const std::size_t size = trades.get_row_count() * sizeof(Trade);
  buffer.resize(std::max(buffer.size(), size));
  trades.unpack_rows(MutableBytes{buffer}.first(size));
  return Bytes{buffer}.first(size);
}

}  // namespace kestrel
