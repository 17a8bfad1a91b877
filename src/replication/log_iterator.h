#pragma once

#include <memory>
#include <optional>

#include "replication/log_store.h"

namespace kestrel::replication {

enum class ReadMode : std::uint8_t { kBackground, kBlocking };

/// Reads a replica's own log in order: from the ring, and older entries from the files. A
/// truncation or reset before its cursor requires a seek.
class LogIterator {
 public:
  explicit LogIterator(const LogStore& store, ReadMode mode = ReadMode::kBackground)
      : store_{&store}, mode_{mode} {}

  /// Continues after entry `index`, which is in [base index, last index].
  void seek_to(std::uint64_t index);
  /// Also completes the seek, so that the cursor is valid. Blocks.
  [[nodiscard]] Result<> seek_and_wait(std::uint64_t index);

  /// Returns intact entries that follow the cursor, perhaps with part of another. They are valid
  /// until the log changes. Returns no bytes at the end, during a background read and on an error.
  [[nodiscard]] Bytes read_entries() {
    return cursor_.index >= target_index_ ? read_at_cursor() : finish_seek();
  }
  /// Moves past the first of those entries.
  void advance(const StoredEntry& entry) { cursor_.advance(entry); }

  /// During a seek, it is before the requested index.
  [[nodiscard]] const LogCursor& get_cursor() const { return cursor_; }
  [[nodiscard]] std::uint64_t get_index() const { return std::max(cursor_.index, target_index_); }
  /// Returns the failure of the last read. The next read tries again.
  [[nodiscard]] std::optional<Error> take_error() { return std::exchange(error_, std::nullopt); }

 private:
  /// Only the disk thread uses `entries` and `end` until `operation` is complete.
  struct Block {
    std::uint64_t offset = 0;
    std::uint64_t truncation_count = 0;
    Result<ByteBuffer> entries;
    LogCursor end;
    DiskOperation operation;
  };
  using BlockPointer = std::shared_ptr<Block>;

  [[nodiscard]] Bytes read_at_cursor() {
    const std::uint64_t size = store_->tail_.offset - cursor_.offset;
    if (cursor_.offset < store_->marker_.get_start_offset()) [[unlikely]] {
      return read_from_file();
    }
    const Bytes ring = store_->marker_.get_ring(cursor_.offset);
    return ring.first(std::min(size, ring.size()));
  }
  [[nodiscard]] Bytes finish_seek();
  [[nodiscard]] Bytes read_from_file();
  [[nodiscard]] BlockPointer load_block(const LogCursor& start) const;

  const LogStore* store_;
  ReadMode mode_;
  LogCursor cursor_;
  std::uint64_t target_index_ = 0;
  BlockPointer block_;
  BlockPointer next_block_;  // Is read while `block_` is consumed.
  std::optional<Error> error_;
};

}  // namespace kestrel::replication
