#include "stream/server/event_blocks.h"

#include <algorithm>
#include <bit>
#include <cstdlib>

#include "core/heap.h"
#include "stream/send_array.h"

namespace kestrel {
namespace {

/// These last 40 ms at 13 million events a second. A quiet exchange has fewer.
constexpr std::size_t kMaxPreparedBlockCount = 16;

std::shared_ptr<StreamEvent> allocate_block(std::size_t event_count) {
  const std::size_t size = event_count * sizeof(StreamEvent);
  void* const address = std::aligned_alloc(size, size);
  KESTREL_ASSERT(address != nullptr, "cannot allocate {} bytes for events", size);
  advise_huge_pages(address, size);
  return {static_cast<StreamEvent*>(address), std::free};
}

}  // namespace

EventBlocks::EventBlocks(Disk& disk, std::size_t block_event_count, Sequence after)
    : disk_{disk},
      block_event_count_{block_event_count},
      block_shift_{std::countr_zero(block_event_count)},
      range_{after, after} {
  add_block();
}

void EventBlocks::append_events(EventSpan events) {
  while (!events.empty()) {
    const Sequence first = range_.last + 1;
    const EventSpan part = consume_prefix(events, block_event_count_ - get_event_index(first));
    std::ranges::copy(part, blocks_.back().get() + get_event_index(first));
    range_.last = range_.last + part.size();
    if (get_event_index(range_.last + 1) == 0) [[unlikely]] {
      add_block();
    }
  }
}

void EventBlocks::release_through(Sequence sequence) {
  sequence = std::clamp(sequence, range_.after, range_.last);
  for (std::size_t count = get_block_index(sequence + 1); count > 0; --count) {
    release_first_block();
  }
  range_.after = sequence;
}

void EventBlocks::restart_after(Sequence after) {
  while (!blocks_.empty()) {
    release_first_block();
  }
  range_ = {after, after};
  add_block();
}

EventSpan EventBlocks::find_events(Sequence first) const {
  if (!range_.contains(first)) {
    return {};
  }
  const std::size_t index = get_event_index(first);
  return {blocks_[get_block_index(first)].get() + index,
          std::min(block_event_count_ - index, range_.last - first + 1)};
}

void EventBlocks::add_block() {
  if (has_spare_block()) {
    blocks_.push_back(std::move(*spare_blocks_.front().block));
    spare_blocks_.pop_front();
  } else {
    blocks_.push_back(allocate_block(block_event_count_));
  }
  prepare_blocks();
}

/// The first touch of a huge page can take milliseconds. A disk thread also has its own heap, which
/// leaves the event loop's reserved one to the ledgers.
void EventBlocks::prepare_blocks() {
  const std::size_t target_count = block_event_count_ < kMaxBlockEventCount
                                       ? 0
                                       : std::min(2 * blocks_.size() - 1, kMaxPreparedBlockCount);
  while (spare_blocks_.size() < target_count) {
    const auto block = std::make_shared<Block>();
    const auto prepare_block = [block, count = block_event_count_] {
      *block = allocate_block(count);
      std::uninitialized_default_construct_n(block->get(), count);
    };
    spare_blocks_.push_back({block, disk_.run_task(prepare_block, DiskQueue::kMemory)});
  }
}

void EventBlocks::release_first_block() {
  Block block = std::move(blocks_.front());
  blocks_.pop_front();
  if (block.use_count() == 1 && spare_blocks_.size() < 2 * kMaxPreparedBlockCount) {
    spare_blocks_.push_front({std::make_shared<Block>(std::move(block))});
  } else {
    disk_.run_task([block = std::move(block)] {}, DiskQueue::kMemory);
  }
}

}  // namespace kestrel
