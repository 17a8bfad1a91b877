#include "stream/journal/event_block.h"

#include <algorithm>
#include <utility>

#include "storage/crc32c.h"
#include "storage/tolerant_reader.h"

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
  encode_events(rows, output);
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

Result<> decode_block(Bytes block, Sequence first, std::size_t max_count,
                      std::vector<StreamEvent>& events) {
  const auto header = load_value<BlockHeader>(block);
  KESTREL_RETURN_IF_ERROR(decode_events(block.subspan(sizeof(header), header.payload_size),
                                        header.event_count, first - header.first, max_count,
                                        events));
  for (StreamEvent& event : events) {
    event.sequence = std::exchange(first, first + 1);
    event.previous_sequence = reflect_sequence(event.sequence, event.previous_sequence);
  }
  return {};
}

ByteBuffer read_surviving_bytes(File& file, std::uint64_t offset) {
  ByteBuffer bytes(std::max(file.get_size().value_or(0), offset) - offset);
  std::optional<Error> ignored_error;
  bytes.resize(read_around_bad_sectors(file, offset, bytes, ignored_error).value_or(0));
  return bytes;
}

}  // namespace kestrel
