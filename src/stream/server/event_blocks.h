#pragma once

#include <deque>
#include <memory>

#include "storage/disk.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// A queue of consecutive events. They never move, so a task can read them while the event loop
/// appends more. A disk thread takes the page faults of new blocks.
class EventBlocks {
 public:
  static constexpr std::size_t kMaxBlockEventCount = 1 << 15;  // One huge page.

  /// `block_event_count` is a power of two. The first event is `after` + 1.
  EventBlocks(Disk& disk, std::size_t block_event_count, Sequence after);

  /// `events` follow the last sequence.
  void append_events(EventSpan events);
  void release_through(Sequence sequence);
  /// Releases every event. The next one is `after` + 1.
  void restart_after(Sequence after);

  [[nodiscard]] SequenceRange get_range() const { return range_; }
  /// Returns the events from `first` to the end of its block, or an empty span.
  [[nodiscard]] EventSpan find_events(Sequence first) const;
  /// The block of `sequence`, which is in the range, is not reused while the result exists. The
  /// event loop must release the last copy.
  [[nodiscard]] std::shared_ptr<const void> share_block(Sequence sequence) const {
    return blocks_[get_block_index(sequence)];
  }
  /// Returns whether the next block would cost the caller no page fault.
  [[nodiscard]] bool has_spare_block() const {
    return !spare_blocks_.empty() && disk_.is_complete(spare_blocks_.front().preparation);
  }

 private:
  using Block = std::shared_ptr<StreamEvent>;
  struct SpareBlock {
    std::shared_ptr<Block> block;  // Set by `preparation`.
    DiskOperation preparation;
  };

  [[nodiscard]] std::uint64_t get_block_number(Sequence sequence) const {
    return (to_underlying(sequence) - 1) >> block_shift_;
  }
  [[nodiscard]] std::size_t get_block_index(Sequence sequence) const {
    return get_block_number(sequence) - get_block_number(range_.after + 1);
  }
  [[nodiscard]] std::size_t get_event_index(Sequence sequence) const {
    return (to_underlying(sequence) - 1) & (block_event_count_ - 1);
  }
  void add_block();
  void prepare_blocks();
  void release_first_block();

  Disk& disk_;
  std::size_t block_event_count_;
  int block_shift_;
  SequenceRange range_;
  std::deque<Block> blocks_;  // From that of `range_.after` + 1, to that of `range_.last` + 1.
  std::deque<SpareBlock> spare_blocks_;
};

}  // namespace kestrel
