#pragma once

#include <vector>

#include "core/result.h"
#include "wire/feed_records.h"

namespace kestrel::feed {

/// Precedes a chunk's compressed messages, in files and between replicas.
struct ChunkHeader {
  static constexpr std::uint32_t kVersion = 1;

  std::uint32_t checksum = 0;  // Of the rest of this header and the payload.
  std::uint32_t version = kVersion;
  std::uint64_t genesis_id = 0;
  FeedPosition first;
  std::uint32_t message_count = 0;
  std::uint32_t payload_size = 0;
};

/// Consecutive messages of one session.
class Chunk {
 public:
  static constexpr std::uint32_t kMaxMessageCount = 16'384;
  static constexpr std::uint32_t kMaxPayloadSize = 4 << 20;

  explicit Chunk(FeedPosition first = {}) : first_{first} {}

  /// Both take one result of `encode`, and fail if it is corrupt or another cluster's.
  [[nodiscard]] static Result<ChunkHeader> check_encoded(Bytes bytes, std::uint64_t genesis_id);
  [[nodiscard]] static Result<Chunk> decode(Bytes bytes, std::uint64_t genesis_id);
  [[nodiscard]] ByteBuffer encode(std::uint64_t genesis_id) const;

  /// `blocks` holds `count` messages, each behind its length.
  void add_blocks(Bytes blocks, std::size_t count) {
    append_bytes(blocks_, blocks);
    count_ += count;
  }
  /// Keeps the memory.
  void reset(FeedPosition first);

  [[nodiscard]] FeedPosition get_first() const { return first_; }
  [[nodiscard]] FeedPosition get_end() const {
    return {first_.day_number, first_.message_number + get_count()};
  }
  [[nodiscard]] std::size_t get_count() const { return count_; }
  [[nodiscard]] bool has_position(FeedPosition position) const {
    return position >= first_ && position < get_end();
  }

  /// Returns up to `max_count` blocks from `message_number`, which this chunk has, that together
  /// have at most `max_size` bytes. Adds their number to `count`.
  [[nodiscard]] Bytes select_blocks(std::uint64_t message_number, std::size_t max_count,
                                    std::size_t max_size, std::size_t& count) const;

 private:
  /// Completes `offsets_`. Most chunks are never read, so adding a block does not.
  void index_blocks() const;

  FeedPosition first_;
  ByteBuffer blocks_;
  std::size_t count_ = 0;
  mutable std::vector<std::uint32_t> offsets_{0};  // Of each block, and of the end.
};

}  // namespace kestrel::feed
