#include "feed/chunk.h"

#include <algorithm>

#include "feed/message_codec.h"
#include "storage/crc32c.h"

namespace kestrel::feed {
namespace {

std::uint32_t compute_checksum(const ChunkHeader& header, Bytes payload) {
  return compute_crc32c(payload, compute_crc32c(to_bytes(header).subspan(sizeof(header.checksum))));
}

}  // namespace

Result<ChunkHeader> Chunk::check_encoded(Bytes bytes, std::uint64_t genesis_id) {
  const auto header = consume_value<ChunkHeader>(bytes);
  if (!header || header->checksum != compute_checksum(*header, bytes)) {
    return make_error("a chunk has the wrong checksum");
  }
  if (header->version != ChunkHeader::kVersion || header->genesis_id != genesis_id) {
    return make_error("a chunk has version {} and genesis {:016x}, not {} and {:016x}",
                      header->version, header->genesis_id, ChunkHeader::kVersion, genesis_id);
  }
  return *header;
}

Result<Chunk> Chunk::decode(Bytes bytes, std::uint64_t genesis_id) {
  const auto header = check_encoded(bytes, genesis_id);
  KESTREL_RETURN_IF_ERROR(header);
  auto blocks = decompress_messages(bytes.subspan(sizeof(ChunkHeader)));
  KESTREL_RETURN_IF_ERROR(blocks);
  Chunk chunk{header->first};
  chunk.blocks_ = std::move(*blocks);
  chunk.index_blocks();
  chunk.count_ = chunk.offsets_.size() - 1;
  if (chunk.get_count() != header->message_count) {
    return make_error("a chunk has {} messages, not {}", chunk.get_count(), header->message_count);
  }
  return chunk;
}

ByteBuffer Chunk::encode(std::uint64_t genesis_id) const {
  const ByteBuffer payload = compress_messages(blocks_);
  ChunkHeader header{.genesis_id = genesis_id,
                     .first = first_,
                     .message_count = static_cast<std::uint32_t>(get_count()),
                     .payload_size = static_cast<std::uint32_t>(payload.size())};
  header.checksum = compute_checksum(header, payload);
  ByteBuffer bytes;
  append_value(bytes, header);
  append_bytes(bytes, payload);
  return bytes;
}

void Chunk::reset(FeedPosition first) {
  first_ = first;
  blocks_.clear();
  count_ = 0;
  offsets_.resize(1);
}

void Chunk::index_blocks() const {
  for (Bytes unread = Bytes{blocks_}.subspan(offsets_.back()); !consume_block(unread).empty();) {
    offsets_.push_back(blocks_.size() - unread.size());
  }
}

Bytes Chunk::select_blocks(std::uint64_t message_number, std::size_t max_count,
                           std::size_t max_size, std::size_t& count) const {
  index_blocks();
  const auto offsets = std::span{offsets_}.subspan(message_number - first_.message_number);
  const auto ends = offsets.subspan(1, std::min(max_count, offsets.size() - 1));
  const std::size_t selected_count =
      std::ranges::upper_bound(ends, offsets[0] + max_size) - ends.begin();
  count += selected_count;
  return Bytes{blocks_}.subspan(offsets[0], offsets[selected_count] - offsets[0]);
}

}  // namespace kestrel::feed
