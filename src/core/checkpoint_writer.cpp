#include "core/checkpoint_writer.h"

#include <algorithm>
#include <cstdint>
#include <utility>

namespace kestrel {

std::size_t CheckpointWriter::reserve_range(const SnapshotSource& source, std::size_t size) {
  sources_.push_back(&source);
  return extend_size(size);
}

void CheckpointWriter::fill_range(std::size_t offset, Bytes bytes) {
  std::copy_n(bytes.data(), bytes.size(), buffer_.data() + offset);
}

void CheckpointWriter::copy_next_part(std::size_t max_size) {
  while (!sources_.empty() && sources_.back()->copy_snapshot_part(max_size)) {
    sources_.pop_back();
  }
}

ByteBuffer CheckpointWriter::take_bytes() {
  copy_next_part(SIZE_MAX);
  buffer_.resize(std::exchange(size_, 0));
  return std::exchange(buffer_, {});
}

/// Returns the previous size.
std::size_t CheckpointWriter::extend_size(std::size_t added_size) {
  buffer_.resize(std::max(buffer_.size(), size_ + added_size));
  return std::exchange(size_, size_ + added_size);
}

}  // namespace kestrel
