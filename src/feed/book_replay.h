#pragma once

#include "feed/feed_store.h"

namespace kestrel::feed {

/// Rebuilds a FeedStore's book from its session's first message, because an image has no trades.
class BookReplay {
 public:
  explicit BookReplay(std::uint64_t genesis_id) : genesis_id_{genesis_id} {}

  /// Returns the encoded chunk for apply_chunk, or no bytes if none is due or stored. Replaces the
  /// book of `store` once at most one chunk's messages are left.
  [[nodiscard]] ByteBuffer read_chunk(FeedStore& store);
  /// Needs no access to the store. Returns false unless the replay has advanced.
  [[nodiscard]] bool apply_chunk(Bytes encoded);

 private:
  void apply_messages(const Chunk& chunk);

  std::uint64_t genesis_id_;
  MarketBook book_{false};
  FeedPosition next_;           // Day 0 without a replay.
  bool is_book_stale_ = false;  // It is to be freed, which can take long.
};

}  // namespace kestrel::feed
