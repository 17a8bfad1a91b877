#include "core/checkpoint_writer.h"

#include <algorithm>
#include <cstdint>
#include <utility>

namespace kestrel {

std::size_t CheckpointWriter::reserve_range(const SnapshotSource& source, std::size_t size) {
  sources_.push_back(&source);
  return extend_size(size);
}

void CheckpointWriter::write_shared_bytes(Bytes bytes, std::shared_ptr<const void> owner) {
  shared_ranges_.push_back({extend_size(bytes.size()), bytes, std::move(owner)});
}

void CheckpointWriter::fill_range(std::size_t offset, Bytes bytes) {
  std::copy_n(bytes.data(), bytes.size(), buffer_.data() + offset);
}

void CheckpointWriter::copy_next_part(std::size_t max_size) {
  constexpr std::size_t kMinSharedSize = 4 << 10;  // A `max_size` of 0 must make progress too.
  copy_shared_ranges(std::max(max_size, kMinSharedSize));
  while (shared_ranges_.empty() && !sources_.empty() &&
         sources_.back()->copy_snapshot_part(max_size)) {
    sources_.pop_back();
  }
}

void CheckpointWriter::copy_shared_ranges(std::size_t max_size) {
  while (max_size > 0 && !shared_ranges_.empty()) {
    SharedRange& range = shared_ranges_.back();
    const std::size_t size = std::min(max_size, range.bytes.size());
    fill_range(range.offset, range.bytes.first(size));
    range.offset += size;
    range.bytes = range.bytes.subspan(size);
    max_size -= size;
    if (range.bytes.empty()) {
      shared_ranges_.pop_back();
    }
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
