#include "replication/spare_buffer.h"

#include <utility>

namespace kestrel::replication {

void SpareBuffer::grow_to(std::size_t required_size) {
  collect_buffer();
  if (!pending_buffer_ && ready_buffer_.size() < required_size) {
    prepare_buffer({}, required_size + required_size / 2);
  }
}

void SpareBuffer::recycle_buffer(ByteBuffer buffer) {
  const std::size_t capacity = buffer.capacity();
  if (pending_buffer_ || capacity <= ready_buffer_.size()) {
    release_buffer(std::move(buffer));
  } else {
    prepare_buffer(std::move(buffer), capacity);
  }
}

std::size_t SpareBuffer::get_ready_size() {
  collect_buffer();
  return ready_buffer_.size();
}

ByteBuffer SpareBuffer::take_buffer() {
  collect_buffer();
  return std::exchange(ready_buffer_, {});
}

void SpareBuffer::collect_buffer() {
  if (pending_buffer_ && disk_.is_complete(preparation_)) {
    release_buffer(std::exchange(ready_buffer_, std::move(*pending_buffer_)));
    pending_buffer_ = nullptr;
  }
}

void SpareBuffer::prepare_buffer(ByteBuffer buffer, std::size_t size) {
  pending_buffer_ = std::make_shared<ByteBuffer>(std::move(buffer));
  preparation_ = disk_.run_task([buffer = pending_buffer_, size] { buffer->resize(size); },
                                DiskQueue::kMemory);
}

void SpareBuffer::release_buffer(ByteBuffer buffer) {
  if (buffer.capacity() > 0) {
    disk_.run_task([buffer = std::move(buffer)]() mutable { buffer = ByteBuffer{}; },
                   DiskQueue::kMemory);
  }
}

}  // namespace kestrel::replication
