#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "storage/disk.h"
#include "stream/journal/event_codec.h"
#include "stream/journal/journal_layout.h"

namespace kestrel {

/// Precedes the encoding of up to kBlockEventCount consecutive events.
struct BlockHeader {
  std::uint32_t checksum = 0;  // Of the rest of the block.
  std::uint16_t event_count = 0;
  std::uint16_t payload_size = 0;
  Sequence first{};

  [[nodiscard]] SequenceRange get_range() const { return {first - 1, first + (event_count - 1)}; }
  [[nodiscard]] std::size_t get_block_size() const { return sizeof(BlockHeader) + payload_size; }
};

/// A tail file has two slots of this size, so that a torn write cannot damage the synced one.
inline constexpr std::size_t kTailSlotSize = 20 << 10;
static_assert(kTailSlotSize >= sizeof(BlockHeader) + kBlockEventCount * sizeof(StreamEvent));

/// Appends the block of `events` to `output`.
void append_block(EventSpan events, ByteBuffer& output);
/// Returns the header of the block at the start of `bytes`, if it is intact and within `range`.
[[nodiscard]] std::optional<BlockHeader> parse_block(Bytes bytes, SequenceRange range);
/// Returns whether one event of the parsed `block` can be decoded without the others.
[[nodiscard]] bool has_direct_access(Bytes block);
/// Replaces `events` with at most `max_count` events from `first`, which the parsed `block` has.
[[nodiscard]] Result<> decode_block(Bytes block, Sequence first, std::size_t max_count,
                                    std::vector<StreamEvent>& events);

/// Returns the file's bytes from `offset` to its end, at most `max_size`, with zeros for the
/// unreadable sectors.
[[nodiscard]] ByteBuffer read_surviving_bytes(File& file, std::uint64_t offset,
                                              std::uint64_t max_size = UINT64_MAX);

}  // namespace kestrel
