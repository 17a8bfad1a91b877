#include "core/shared_ring.h"

namespace kestrel {

SharedRing::SharedRing(MutableBytes memory)
    : control_{reinterpret_cast<Control*>(memory.data())},
      lines_{memory.data() + kControlSize},
      line_count_{(memory.size() - kControlSize) / kLineSize},
      position_{control_->read_position.load()} {
  KESTREL_ASSERT(std::has_single_bit(line_count_), "the ring has {} lines", line_count_);
}

void SharedRing::skip_records() {
  const std::uint64_t limit = position_ + line_count_;
  while (position_ < limit && has_record_at(position_)) {
    const RecordHeader header = load_header(position_);
    position_ += header.is_wrap != 0 ? count_lines_to_end(position_) : count_lines(header.size);
  }
}

RingProducer::RingProducer(MutableBytes memory, std::uint64_t label)
    : SharedRing{memory}, read_position_{position_} {
  skip_records();
  control_->producer_label = label;
}

RingConsumer::RingConsumer(MutableBytes memory, bool can_sleep) : SharedRing{memory} {
  control_->can_consumer_sleep = can_sleep;
}

void RingConsumer::discard_all() {
  skip_records();
  control_->read_position = position_;
}

bool RingConsumer::request_wakeup() const {
  control_->is_wakeup_requested.store(true, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return !has_record();
}

}  // namespace kestrel
