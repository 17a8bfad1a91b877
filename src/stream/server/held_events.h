#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "storage/disk.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// A queue of consecutive events that takes memory only while it is in use. A disk thread takes the
/// page faults of its blocks, and frees them.
class HeldEvents {
 public:
  HeldEvents(Disk& disk, std::size_t block_event_count)
      : disk_{disk}, block_event_count_{block_event_count} {}

  /// Keeps blocks ready for the next appends while `is_needed`.
  void prepare_blocks(bool is_needed);
  /// `events` follow the last sequence, unless the queue is empty.
  void append_events(EventSpan events);
  void release_through(Sequence sequence);
  void clear() { release_through(range_.last); }

  [[nodiscard]] SequenceRange get_range() const { return range_; }
  /// Returns the events from `first` to the end of its block, or an empty span.
  [[nodiscard]] EventSpan find_events(Sequence first) const;

 private:
  using Block = std::shared_ptr<std::vector<StreamEvent>>;
  struct SpareBlock {
    Block block;
    DiskOperation preparation;
  };

  [[nodiscard]] Block take_block();
  void free_block(Block block);

  Disk& disk_;
  std::size_t block_event_count_;
  SequenceRange range_;
  std::deque<Block> blocks_;  // All but the last are full.
  std::deque<SpareBlock> spare_blocks_;
};

}  // namespace kestrel
