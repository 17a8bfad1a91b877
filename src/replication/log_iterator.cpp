#include "replication/log_iterator.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace kestrel::replication {

void LogIterator::seek_to(std::uint64_t index) {
  const auto& cursors = store_->index_;
  KESTREL_ASSERT(index >= cursors.front().index && index <= store_->tail_.index,
                 "index {} is outside [{}, {}]", index, cursors.front().index, store_->tail_.index);
  target_index_ = index;
  cursor_ = index == store_->tail_.index
                ? store_->tail_
                : *std::prev(std::partition_point(
                      cursors.begin(), cursors.end(),
                      [index](const LogCursor& cursor) { return cursor.index <= index; }));
}

Result<> LogIterator::seek_and_wait(std::uint64_t index) {
  LogIterator iterator{*store_, ReadMode::kBlocking};
  iterator.seek_to(index);
  std::ignore = iterator.finish_seek();
  if (iterator.cursor_.index < index) {
    return tl::unexpected{*iterator.take_error()};
  }
  cursor_ = iterator.cursor_;
  target_index_ = index;
  return {};
}

Bytes LogIterator::finish_seek() {
  while (cursor_.index < target_index_) {
    Bytes entries = read_at_cursor();
    if (entries.empty()) {
      return {};
    }
    for (auto entry = consume_entry(entries); entry && cursor_.index < target_index_;
         entry = consume_entry(entries)) {
      cursor_.advance(*entry);
    }
  }
  return read_at_cursor();
}

Bytes LogIterator::read_from_file() {
  if (block_ && !store_->disk_.is_complete(block_->operation)) {
    return {};
  }
  if (block_ && block_->truncation_count == store_->truncation_count_ &&
      block_->offset <= cursor_.offset) {
    const std::uint64_t skipped_size = cursor_.offset - block_->offset;
    if (block_->entries && skipped_size < block_->entries->size()) {
      if (!next_block_ && mode_ == ReadMode::kBackground &&
          block_->end.offset < store_->marker_.get_start_offset()) {
        next_block_ = load_block(block_->end);
      }
      return Bytes{*block_->entries}.subspan(skipped_size);
    }
    if (!block_->entries && skipped_size == 0) {
      error_ = std::exchange(block_, nullptr)->entries.error();
      return {};
    }
  }
  block_ = std::exchange(next_block_, nullptr);
  if (!block_ || block_->offset != cursor_.offset) {
    block_ = load_block(cursor_);
  }
  return read_from_file();
}

LogIterator::BlockPointer LogIterator::load_block(const LogCursor& start) const {
  const auto& segments = store_->segments_;
  const auto next = std::ranges::upper_bound(segments, start.offset, {}, &LogCursor::offset);
  auto block = std::make_shared<Block>(Block{start.offset, store_->truncation_count_});
  if (next == segments.begin()) {
    block->entries = make_error("log entry {} was trimmed", start.index + 1);
    return block;
  }
  const auto read_block = [&disk = store_->disk_, block, segment = *std::prev(next), start,
                           end = next == segments.end() ? store_->synced_.offset : next->offset] {
    block->entries = read_segment_block(disk, segment, start, end);
    block->end = start;
    Bytes entries = block->entries ? Bytes{*block->entries} : Bytes{};
    while (const auto entry = consume_entry(entries)) {
      block->end.advance(*entry);
    }
  };
  if (mode_ == ReadMode::kBlocking) {
    read_block();
  } else {
    block->operation = store_->disk_.run_task(read_block, DiskQueue::kLogRead);
  }
  return block;
}

}  // namespace kestrel::replication
