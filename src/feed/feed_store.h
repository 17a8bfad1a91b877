#pragma once

#include <deque>
#include <list>

#include "client/market_book.h"
#include "core/node_context.h"
#include "feed/archive.h"
#include "wire/mold_publisher.h"

namespace kestrel::feed {

/// What one engine replica retains of its feed: the book, and the messages from the start of the
/// session. It takes the replica's records, and copies what it lacks from the peers.
class FeedStore {
 public:
  FeedStore(const NodeContext& context, Disk& disk, std::uint64_t max_archive_size);

  /// `records` holds whole blocks. The first of all starts an image.
  void add_records(Bytes records);
  /// Likewise, and passes them to `publisher` if `should_publish`. When that becomes true, it first
  /// repeats the messages that a standby which has stopped may not have sent.
  void relay_records(Bytes records, MoldPublisher& publisher, bool should_publish);
  void poll(MonotonicTime now);

  /// False before the first session, and within an image.
  [[nodiscard]] bool has_book() const { return !is_in_image_ && next_.day_number != 0; }
  [[nodiscard]] const MarketBook& get_book() const { return book_; }
  /// Returns whether the book has started from an image, and so lacks the earlier trades.
  [[nodiscard]] bool lacks_trades() const { return lacks_trades_; }
  /// `book` reflects every message of the session. It receives the previous one.
  void swap_book(MarketBook& book) {
    std::swap(book_, book);
    lacks_trades_ = false;
  }
  [[nodiscard]] FeedPosition get_next_position() const { return next_; }
  [[nodiscard]] FeedPosition get_synced_position() const { return synced_; }
  [[nodiscard]] FeedSession get_session(std::uint64_t day_number) const {
    return make_feed_session(generation_, day_number, engine_id_);
  }
  [[nodiscard]] Archive& get_archive() { return archive_; }

  /// Returns the chunk that has `position`, or null. It is valid until the next call.
  [[nodiscard]] const Chunk* find_cached_chunk(FeedPosition position);
  /// Likewise, but reads the archive if necessary. Blocks.
  [[nodiscard]] const Chunk* load_chunk(FeedPosition position);
  /// Returns the lowest number from which the current session has no hole.
  [[nodiscard]] std::uint64_t find_first_complete_number() const;

  // Copying from a peer.
  /// Returns the start of the first hole from `first` on that should be filled, in the session of
  /// `first`. The previous session ends in a hole unless the archive has its last message. Blocks.
  [[nodiscard]] std::optional<FeedPosition> find_hole(FeedPosition first);
  /// Returns the encoded chunk that has `position`, or else the session's next one, or no bytes.
  [[nodiscard]] ByteBuffer export_chunk(FeedPosition position);
  /// Takes a peer's result of export_chunk. Returns the number that follows it.
  [[nodiscard]] Result<std::uint64_t> import_chunk(Bytes encoded);

 private:
  void on_marker(const FeedMarker& marker);
  void request_sync();
  void republish_recent_messages(MoldPublisher& publisher);
  /// Removes the messages before the first marker from `records`, and returns their number.
  [[nodiscard]] std::size_t apply_messages(Bytes& records, std::size_t max_count);
  void add_blocks(Bytes blocks, std::size_t count);
  /// Archives the open chunk, and starts an empty one at `next_`.
  void seal_chunk();
  /// Archives the messages of `chunk` before `end_number` that the archive lacks.
  void archive_missing(const Chunk& chunk, std::uint64_t end_number);
  const Chunk& cache_chunk(Chunk chunk);
  /// Returns the number before which the archive should have every message of the session, which is
  /// 0 unless it is the current or the previous one.
  [[nodiscard]] std::uint64_t get_archived_end(std::uint64_t day_number) const;
  /// Returns whether the archive has the message at `position`, and that ends its session.
  [[nodiscard]] bool is_last_message(FeedPosition position);

  std::uint8_t generation_;
  std::uint64_t genesis_id_;
  EngineId engine_id_;
  Archive archive_;
  MarketBook book_{false};
  FeedPosition next_;
  bool is_in_image_ = true;
  bool lacks_trades_ = false;
  bool is_loaded_ = false;
  Chunk open_chunk_;                // Ends at `next_`.
  std::list<Chunk> cached_chunks_;  // The most recently used first.
  FeedPosition previous_end_;       // Of an earlier session, once find_hole has read it.
  Duration republish_time_;  // Exceeds the time in which a leader notices that its standby lags.
  /// Values of `next_`. The first is the one that it had `republish_time_` ago.
  std::deque<std::pair<MonotonicTime, FeedPosition>> recent_positions_;
  bool is_publishing_ = false;
  FeedPosition synced_;
  FeedPosition syncing_;
  std::uint64_t awaited_sync_count_ = 0;

  Metric& message_count_;
  Metric& missing_count_;
  Metric& contradiction_count_;
};

}  // namespace kestrel::feed
