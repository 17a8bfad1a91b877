#include "migrate/v1/message_queue.h"

#include <algorithm>

#include "core/serialization.h"
#include "migrate/v1/message_type.h"

namespace kestrel::v1 {

void MessageQueue::confirm_offset(std::uint64_t offset) {
  offset = std::clamp(offset, begin_offset_, get_end_offset());
  head_ += offset - begin_offset_;
  begin_offset_ = offset;
  if (head_ == tail_) {
    head_ = 0;
    tail_ = 0;
  }
}

void MessageQueue::save_state(CheckpointWriter& checkpoint) const {
  save_field(checkpoint, begin_offset_);
  save_array(checkpoint, Bytes{buffer_}.subspan(head_, get_size()));
}

void MessageQueue::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, begin_offset_, buffer_);
  head_ = 0;
  tail_ = buffer_.size();
}

// Leaves at least half of the buffer free, so that compaction is amortized O(1) per byte.
void MessageQueue::reserve_space(std::size_t size) {
  constexpr std::size_t kMinCapacity = 8192;
  buffer_.resize(std::max({buffer_.size(), 2 * (get_size() + size), kMinCapacity}));
  std::memmove(buffer_.data(), buffer_.data() + head_, get_size());
  tail_ -= head_;
  head_ = 0;
}

}  // namespace kestrel::v1
