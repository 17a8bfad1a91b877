#include "stream/server/held_events.h"

#include <utility>

#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kSpareBlockCount = 8;

}  // namespace

void HeldEvents::prepare_blocks(bool is_needed) {
  while (is_needed && spare_blocks_.size() < kSpareBlockCount) {
    const auto block = std::make_shared<Block::element_type>();
    const auto touch_pages = [block, count = block_event_count_] {
      block->resize(count);
      block->clear();
    };
    spare_blocks_.push_back({block, disk_.run_task(touch_pages, DiskQueue::kMemory)});
  }
  for (; !is_needed && !spare_blocks_.empty(); spare_blocks_.pop_front()) {
    free_block(std::move(spare_blocks_.front().block));
  }
}

void HeldEvents::append_events(EventSpan events) {
  range_ = {range_.is_empty() ? events.front().sequence - 1 : range_.after, events.back().sequence};
  while (!events.empty()) {
    if (blocks_.empty() || blocks_.back()->size() == block_event_count_) {
      blocks_.push_back(take_block());
    }
    std::vector<StreamEvent>& block = *blocks_.back();
    const EventSpan part = consume_prefix(events, block_event_count_ - block.size());
    block.insert(block.end(), part.begin(), part.end());
  }
}

void HeldEvents::release_through(Sequence sequence) {
  range_.after = std::clamp(sequence, range_.after, range_.last);
  for (; !blocks_.empty() && blocks_.front()->back().sequence <= sequence; blocks_.pop_front()) {
    free_block(std::move(blocks_.front()));
  }
}

EventSpan HeldEvents::find_events(Sequence first) const {
  if (!range_.contains(first)) {
    return {};
  }
  const std::size_t index = first - blocks_.front()->front().sequence;
  return EventSpan{*blocks_[index / block_event_count_]}.subspan(index % block_event_count_);
}

HeldEvents::Block HeldEvents::take_block() {
  if (spare_blocks_.empty() || !disk_.is_complete(spare_blocks_.front().preparation)) {
    auto block = std::make_shared<Block::element_type>();
    block->reserve(block_event_count_);
    return block;
  }
  Block block = std::move(spare_blocks_.front().block);
  spare_blocks_.pop_front();
  return block;
}

void HeldEvents::free_block(Block block) {
  disk_.run_task([block = std::move(block)] {}, DiskQueue::kMemory);
}

}  // namespace kestrel
