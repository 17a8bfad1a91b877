#pragma once

#include <algorithm>
#include <utility>

#include "core/bytes.h"

namespace kestrel::replication {

/// Takes the page faults of a large buffer one at a time, before a checkpoint needs the buffer.
class SpareBuffer {
 public:
  /// Touches at most one more page. The buffer grows until it has headroom above `required_size`.
  void grow_toward(std::size_t required_size) {
    if (bytes_.capacity() < required_size) {
      bytes_ = ByteBuffer{};
      bytes_.reserve(required_size + required_size / 2);
    }
    bytes_.resize(std::min(bytes_.size() + kPageSize, bytes_.capacity()));
  }

  /// Replaces `buffer`, whose content is no longer needed, if the spare is larger.
  void replace_if_larger(ByteBuffer& buffer) {
    ByteBuffer spare = std::exchange(bytes_, {});
    if (spare.capacity() > buffer.capacity()) {
      buffer = std::move(spare);
    }
  }

 private:
  static constexpr std::size_t kPageSize = 4 << 10;

  ByteBuffer bytes_;
};

}  // namespace kestrel::replication
