#include "stream/journal/event_block.h"

#include <algorithm>
#include <utility>

#include "storage/crc32c.h"
#include "storage/tolerant_reader.h"
#include "stream/journal/trade_codec.h"

namespace kestrel {
namespace {

/// Converts between a previous sequence and its distance from `sequence`. Both are 0 for none.
Sequence reflect_sequence(Sequence sequence, Sequence value) {
  return value == Sequence{} ? value : Sequence{sequence - value};
}

std::uint32_t compute_block_checksum(Bytes block) {
  return compute_crc32c(block.subspan(sizeof(BlockHeader::checksum)));
}

}  // namespace

void append_block(EventSpan events, ByteBuffer& output) {
  std::vector<StreamEvent> rows{events.begin(), events.end()};
  for (StreamEvent& row : rows) {
    row.previous_sequence = reflect_sequence(row.sequence, row.previous_sequence);
    row.sequence = {};
  }
  const std::size_t offset = output.size();
  output.resize(offset + sizeof(BlockHeader));
  if (!try_encode_trades(rows, output)) {
    encode_events(rows, output);
  }
  const MutableBytes block = MutableBytes{output}.subspan(offset);
  const BlockHeader header{0, static_cast<std::uint16_t>(events.size()),
                           static_cast<std::uint16_t>(block.size() - sizeof(BlockHeader)),
                           events.front().sequence};
  std::ranges::copy(to_bytes(header), block.begin());
  std::ranges::copy(to_bytes(compute_block_checksum(block)), block.begin());
}

std::optional<BlockHeader> parse_block(Bytes bytes, SequenceRange range) {
  if (bytes.size() < sizeof(BlockHeader)) {
    return std::nullopt;
  }
  const auto header = load_value<BlockHeader>(bytes);
  const bool is_valid =
      range.contains(header.first) && header.event_count > 0 &&
      header.event_count <= std::min(kBlockEventCount, range.last - header.first + 1) &&
      header.get_block_size() <= bytes.size() &&
      header.checksum == compute_block_checksum(bytes.first(header.get_block_size()));
  return is_valid ? std::optional{header} : std::nullopt;
}

bool has_direct_access(Bytes block) {
  return !is_trade_payload(
      block.subspan(sizeof(BlockHeader), load_value<BlockHeader>(block).payload_size));
}

Result<> decode_block(Bytes block, Sequence first, std::size_t max_count,
                      std::vector<StreamEvent>& events) {
  const auto header = load_value<BlockHeader>(block);
  const Bytes payload = block.subspan(sizeof(header), header.payload_size);
  if (has_direct_access(block)) {
    KESTREL_RETURN_IF_ERROR(
        decode_events(payload, header.event_count, first - header.first, max_count, events));
  } else {
    KESTREL_RETURN_IF_ERROR(decode_trades(payload, header.event_count, events));
    events.erase(events.begin(), events.begin() + (first - header.first));
    events.resize(std::min(events.size(), max_count));
  }
  for (StreamEvent& event : events) {
    event.sequence = std::exchange(first, first + 1);
    event.previous_sequence = reflect_sequence(event.sequence, event.previous_sequence);
  }
  return {};
}

ByteBuffer read_surviving_bytes(File& file, std::uint64_t offset, std::uint64_t max_size) {
  ByteBuffer bytes(std::min(std::max(file.get_size().value_or(0), offset) - offset, max_size));
  std::optional<Error> ignored_error;
  bytes.resize(read_around_bad_sectors(file, offset, bytes, ignored_error).value_or(0));
  return bytes;
}

}  // namespace kestrel
