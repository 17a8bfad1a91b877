#include "feed/book_replay.h"

namespace kestrel::feed {

ByteBuffer BookReplay::read_chunk(FeedStore& store) {
  const FeedPosition end = store.get_next_position();
  if (!store.has_book()) {
    return {};
  }
  if (next_.day_number != 0 && (!store.lacks_trades() || next_.day_number != end.day_number)) {
    next_ = {};
    is_book_stale_ = true;
  }
  if (!store.lacks_trades() || is_book_stale_) {
    return {};
  }
  next_.day_number = end.day_number;
  while (next_ < end && end.message_number - next_.message_number <= Chunk::kMaxMessageCount) {
    const Chunk* const chunk = store.find_cached_chunk(next_);
    if (chunk == nullptr) {
      break;
    }
    apply_messages(*chunk);
  }
  if (next_ != end) {
    return store.export_chunk(next_);
  }
  store.swap_book(book_);
  next_ = {};
  is_book_stale_ = true;
  return {};
}

bool BookReplay::apply_chunk(Bytes encoded) {
  if (std::exchange(is_book_stale_, false)) {
    book_.clear();
  }
  const auto chunk = Chunk::decode(encoded, genesis_id_);
  const bool is_next = chunk && chunk->has_position(next_);
  if (is_next) {
    apply_messages(*chunk);
  }
  return is_next;
}

// FeedStore has counted and skipped any contradiction when it stored the message.
void BookReplay::apply_messages(const Chunk& chunk) {
  std::size_t count = 0;
  Bytes blocks = chunk.select_blocks(next_.message_number, chunk.get_count(), UINT32_MAX, count);
  while (!blocks.empty()) {
    std::ignore = book_.apply_message(consume_block(blocks));
  }
  next_ = chunk.get_end();
}

}  // namespace kestrel::feed
