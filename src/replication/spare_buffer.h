#pragma once

#include <memory>

#include "storage/disk.h"

namespace kestrel::replication {

/// The buffer for the next checkpoint. A background thread allocates it, takes its page faults and
/// frees the buffers that it replaces.
class SpareBuffer {
 public:
  explicit SpareBuffer(Disk& disk) : disk_{disk} {}

  /// Collects a prepared buffer, and requests a larger one if it is below `required_size`.
  void grow_to(std::size_t required_size);
  /// Offers the memory of `buffer` for reuse.
  void recycle_buffer(ByteBuffer buffer);
  [[nodiscard]] std::size_t get_ready_size();
  /// Returns the prepared buffer, which is empty if there is none.
  [[nodiscard]] ByteBuffer take_buffer();

 private:
  void collect_buffer();
  void prepare_buffer(ByteBuffer buffer, std::size_t size);
  void release_buffer(ByteBuffer buffer);

  Disk& disk_;
  ByteBuffer ready_buffer_;
  std::shared_ptr<ByteBuffer> pending_buffer_;
  DiskOperation preparation_;  // Of `pending_buffer_`.
};

}  // namespace kestrel::replication
