#include "feed/feed_store.h"

#include <spdlog/spdlog.h>

namespace kestrel::feed {
namespace {

constexpr std::size_t kMaxCachedChunkCount = 8;
constexpr int kPrefetchDistance = 8;
constexpr Duration kRepublishMargin = 50ms;

}  // namespace

FeedStore::FeedStore(const NodeContext& context, Disk& disk, std::uint64_t max_archive_size)
    : generation_{context.genesis.generation},
      genesis_id_{context.genesis.id},
      engine_id_{static_cast<EngineId>(context.node_id.index)},
      archive_{disk, genesis_id_, max_archive_size, context.metrics},
      republish_time_{2 * context.config.replication.heartbeat_interval + kRepublishMargin},
      message_count_{context.metrics.add_counter("feed_messages_total", "Feed messages stored")},
      missing_count_{context.metrics.add_gauge(
          "feed_incomplete_messages", "Messages of this session up to the archive's last hole")},
      contradiction_count_{context.metrics.add_counter(
          "feed_contradictions_total", "Feed messages that contradict the earlier ones")} {}

void FeedStore::add_records(Bytes records) {
  while (!records.empty()) {
    const Bytes unread = records;
    const std::size_t count =
        apply_messages(records, Chunk::kMaxMessageCount - open_chunk_.get_count());
    if (count == 0) {
      on_marker(load_value<FeedMarker>(consume_block(records)));
    } else if (!is_in_image_) {
      add_blocks(unread.first(unread.size() - records.size()), count);
    }
  }
}

void FeedStore::relay_records(Bytes records, MoldPublisher& publisher, bool should_publish) {
  if (!std::exchange(is_publishing_, should_publish) && should_publish) [[unlikely]] {
    republish_recent_messages(publisher);
  }
  add_records(records);
  if (should_publish) {
    publisher.add_records(records);
  } else {
    publisher.skip_records(has_book() ? next_ : FeedPosition{});
  }
}

void FeedStore::republish_recent_messages(MoldPublisher& publisher) {
  if (!has_book() || recent_positions_.empty()) {
    return;
  }
  FeedPosition position = std::max(recent_positions_.front().second, {next_.day_number});
  while (const Chunk* const chunk = position < next_ ? find_cached_chunk(position) : nullptr) {
    std::size_t count = 0;
    publisher.skip_records(position);
    publisher.add_records(
        chunk->select_blocks(position.message_number, chunk->get_count(), UINT32_MAX, count));
    position = chunk->get_end();
  }
  publisher.skip_records(next_);
}

std::size_t FeedStore::apply_messages(Bytes& records, std::size_t max_count) {
  Bytes unread = records;
  Bytes ahead = records;
  for (int count = 0; count < kPrefetchDistance; ++count) {
    book_.prefetch_message(consume_block(ahead));
  }
  std::size_t count = 0;
  for (; count < max_count; ++count) {
    book_.prefetch_message(consume_block(ahead));
    Bytes remainder = unread;
    const Bytes record = consume_block(remainder);
    if (record.empty() || is_feed_marker(record)) {
      break;
    }
    unread = remainder;
    if (!book_.apply_message(record)) [[unlikely]] {
      if (contradiction_count_.get_value() == 0) {
        spdlog::error("feed message {} of day {} has type {}, and contradicts the book",
                      next_.message_number + count, next_.day_number,
                      static_cast<char>(record.front()));
      }
      contradiction_count_.add();
    }
  }
  records = unread;
  return count;
}

void FeedStore::on_marker(const FeedMarker& marker) {
  if (marker.kind == FeedMarker::Kind::kSync) {
    return request_sync();
  }
  is_in_image_ = marker.kind == FeedMarker::Kind::kImageStart;
  if (marker.kind == FeedMarker::Kind::kImageEnd) {
    return;
  }
  if (!std::exchange(is_loaded_, true)) {
    archive_.load_chunks(marker.position);
  }
  book_.clear();
  next_ = marker.position;
  lacks_trades_ = next_.message_number > 1;
  seal_chunk();
  archive_.start_session(next_.day_number);
}

void FeedStore::add_blocks(Bytes blocks, std::size_t count) {
  open_chunk_.add_blocks(blocks, count);
  next_.message_number += count;
  message_count_.add(count);
  if (open_chunk_.get_count() == Chunk::kMaxMessageCount) {
    seal_chunk();
  }
}

void FeedStore::seal_chunk() {
  if (open_chunk_.get_count() > 0) {
    archive_missing(open_chunk_, UINT64_MAX);
    // Most requests are for recent messages. The evicted chunk's memory is reused.
    Chunk sealed_chunk = std::exchange(open_chunk_, Chunk{});
    if (cached_chunks_.size() == kMaxCachedChunkCount) {
      open_chunk_ = std::move(cached_chunks_.back());
    }
    cache_chunk(std::move(sealed_chunk));
  }
  open_chunk_.reset(next_);
}

void FeedStore::archive_missing(const Chunk& chunk, std::uint64_t end_number) {
  end_number = std::min(end_number, chunk.get_end().message_number);
  FeedPosition next = chunk.get_first();
  while (const auto hole = archive_.find_hole(next, end_number)) {
    next.message_number = hole->end_number;
    const std::uint64_t missing_count = hole->end_number - hole->first.message_number;
    if (missing_count == chunk.get_count()) {
      return archive_.add_chunk(chunk);
    }
    Chunk part{hole->first};
    std::size_t count = 0;
    const Bytes blocks =
        chunk.select_blocks(hole->first.message_number, missing_count, UINT32_MAX, count);
    part.add_blocks(blocks, count);
    archive_.add_chunk(part);
  }
}

void FeedStore::request_sync() {
  seal_chunk();
  syncing_ = next_;
  awaited_sync_count_ = archive_.request_sync();
}

void FeedStore::poll(MonotonicTime now) {
  if (recent_positions_.empty() || recent_positions_.back().second != next_) {
    recent_positions_.emplace_back(now, next_);
  }
  while (recent_positions_.size() > 1 && now - recent_positions_[1].first >= republish_time_) {
    recent_positions_.pop_front();
  }
  archive_.poll(now);
  if (archive_.get_synced_count() >= awaited_sync_count_) {
    synced_ = syncing_;
  }
}

const Chunk* FeedStore::find_cached_chunk(FeedPosition position) {
  if (open_chunk_.has_position(position)) {
    return &open_chunk_;
  }
  const auto chunk = std::ranges::find_if(
      cached_chunks_, [&](const Chunk& cached) { return cached.has_position(position); });
  if (chunk == cached_chunks_.end()) {
    return nullptr;
  }
  cached_chunks_.splice(cached_chunks_.begin(), cached_chunks_, chunk);
  return &*chunk;
}

const Chunk* FeedStore::load_chunk(FeedPosition position) {
  if (const Chunk* const chunk = find_cached_chunk(position)) {
    return chunk;
  }
  std::optional<Chunk> chunk = archive_.read_chunk(position);
  return chunk ? &cache_chunk(std::move(*chunk)) : nullptr;
}

const Chunk& FeedStore::cache_chunk(Chunk chunk) {
  if (cached_chunks_.size() == kMaxCachedChunkCount) {
    cached_chunks_.pop_back();
  }
  return cached_chunks_.emplace_front(std::move(chunk));
}

std::uint64_t FeedStore::find_first_complete_number() const {
  FeedPosition first{next_.day_number};
  while (const auto hole = archive_.find_hole(first, open_chunk_.get_first().message_number)) {
    first.message_number = hole->end_number;
  }
  missing_count_.set(first.message_number - 1);
  return first.message_number;
}

std::uint64_t FeedStore::get_archived_end(std::uint64_t day_number) const {
  if (day_number == next_.day_number) {
    return open_chunk_.get_first().message_number;
  }
  if (day_number == 0 || day_number + 1 != next_.day_number) {
    return 0;
  }
  return previous_end_.day_number == day_number ? previous_end_.message_number : UINT64_MAX;
}

bool FeedStore::is_last_message(FeedPosition position) {
  const Chunk* const chunk = load_chunk(position);
  std::size_t count = 0;
  Bytes blocks = chunk == nullptr
                     ? Bytes{}
                     : chunk->select_blocks(position.message_number, 1, UINT16_MAX, count);
  bool is_last = false;
  itch::visit_message_of<itch::SystemEvent>(consume_block(blocks), [&](const auto& event) {
    is_last = event.code == itch::SystemCode::kLastMessage;
  });
  return is_last;
}

std::optional<FeedPosition> FeedStore::find_hole(FeedPosition first) {
  if (!has_book() || archive_.has_write_error()) {
    return std::nullopt;
  }
  const std::uint64_t day_number = first.day_number;
  // What precedes the oldest message of a nearly full archive would be trimmed again.
  if (archive_.get_size() > archive_.get_max_size() / 4 * 3) {
    first = std::max(first, archive_.find_first({}).value_or(first));
  }
  const auto hole = first.day_number == day_number
                        ? archive_.find_hole(first, get_archived_end(day_number))
                        : std::nullopt;
  if (hole && hole->end_number == UINT64_MAX &&
      is_last_message({day_number, hole->first.message_number - 1})) {
    previous_end_ = hole->first;
    return std::nullopt;
  }
  return hole ? std::optional{hole->first} : std::nullopt;
}

ByteBuffer FeedStore::export_chunk(FeedPosition position) {
  ByteBuffer encoded = archive_.read_encoded(position);
  if (encoded.empty() && position.day_number == next_.day_number && position < next_ &&
      open_chunk_.get_count() > 0) {
    encoded = open_chunk_.encode(genesis_id_);
  }
  return encoded;
}

Result<std::uint64_t> FeedStore::import_chunk(Bytes encoded) {
  const auto chunk = Chunk::decode(encoded, genesis_id_);
  KESTREL_RETURN_IF_ERROR(chunk);
  archive_missing(*chunk, get_archived_end(chunk->get_first().day_number));
  return chunk->get_end().message_number;
}

}  // namespace kestrel::feed
