#include "channel/message_queue.h"

#include <algorithm>
#include <cstring>

#include "core/serialization.h"
#include "wire/message_type.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxSpareBlockCount = 16;  // Steady traffic allocates nothing.

}  // namespace

void MessageQueue::push_messages(Bytes messages) {
  while (!messages.empty()) {
    const Bytes message = consume_message(messages);
    KESTREL_ASSERT(!message.empty(), "the last {} bytes are no message", messages.size());
    std::memcpy(allocate_bytes(message.size()), message.data(), message.size());
  }
}

void MessageQueue::confirm_messages(std::uint64_t count) {
  KESTREL_ASSERT(count <= end_count_, "count {} > {}", count, end_count_);
  stamped_count_ = std::max(stamped_count_, count);
  auto first_block = blocks_.begin();
  for (; begin_count_ < count; ++first_block) {
    const Block& block = **first_block;
    const std::size_t end_index = std::min(count - block.previous_count, block.count);
    size_ -= block.offsets[end_index] - block.offsets[begin_count_ - block.previous_count];
    begin_count_ = block.previous_count + end_index;
    if (end_index < block.count) {
      break;
    }
    if (spare_blocks_.size() < kMaxSpareBlockCount && first_block->use_count() == 1) {
      spare_blocks_.reserve(kMaxSpareBlockCount);
      spare_blocks_.push_back(std::move(*first_block));
    }
  }
  blocks_.erase(blocks_.begin(), first_block);
  tail_ = blocks_.empty() ? nullptr : tail_;
}

MessageRun MessageQueue::read_messages(std::uint64_t previous_count, std::uint64_t last_count,
                                       std::size_t max_size) const {
  const Block& block = find_block(previous_count);
  const std::size_t index = previous_count - block.previous_count;
  const std::size_t count = std::min(last_count - previous_count, block.count - index);
  auto offsets = std::span{block.offsets}.subspan(index, count + 1);
  if (const std::size_t max_offset = offsets.front() + max_size; offsets.back() > max_offset) {
    offsets = {offsets.begin(), std::ranges::upper_bound(offsets, max_offset)};
  }
  return {Bytes{block.bytes}.subspan(offsets.front(), offsets.back() - offsets.front()), offsets,
          std::span{block.times}.subspan(index, offsets.size() - 1)};
}

ByteBuffer MessageQueue::copy_messages(std::uint64_t previous_count) const {
  ByteBuffer messages;
  while (previous_count < end_count_) {
    const MessageRun run = read_messages(previous_count, end_count_, Block::kMaxSize);
    append_bytes(messages, run.bytes);
    previous_count += run.get_count();
  }
  return messages;
}

void MessageQueue::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, begin_count_, std::uint64_t{size_});
  for (const std::shared_ptr<Block>& block : blocks_) {
    const std::size_t start =
        block->offsets[begin_count_ - std::min(begin_count_, block->previous_count)];
    checkpoint.write_shared_bytes(
        Bytes{block->bytes}.subspan(start, block->offsets[block->count] - start), block);
  }
}

void MessageQueue::load_state(Bytes& checkpoint) {
  *this = {};
  ByteBuffer messages;
  load_fields(checkpoint, begin_count_, messages);
  stamped_count_ = begin_count_;
  end_count_ = begin_count_;
  push_messages(messages);
}

void MessageQueue::add_block() {
  if (spare_blocks_.empty()) {
    spare_blocks_.push_back(std::make_shared<Block>());
  }
  tail_ = blocks_.emplace_back(std::move(spare_blocks_.back())).get();
  spare_blocks_.pop_back();
  tail_->previous_count = end_count_;
  tail_->count = 0;
}

MessageQueue::Block& MessageQueue::search_blocks(std::uint64_t previous_count) const {
  return **std::prev(std::ranges::upper_bound(blocks_, previous_count, {}, &Block::previous_count));
}

}  // namespace kestrel
