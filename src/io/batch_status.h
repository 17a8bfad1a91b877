#pragma once

#include <cstddef>
#include <cstdint>

namespace kestrel {

/// The result of reading one bounded batch of input, in ascending order of load.
enum class BatchStatus : std::uint8_t {
  kEmpty,
  kPartial,
  kFull,  // More input may be queued.
};

[[nodiscard]] constexpr BatchStatus get_batch_status(std::size_t size, std::size_t capacity) {
  if (size == 0) {
    return BatchStatus::kEmpty;
  }
  return size < capacity ? BatchStatus::kPartial : BatchStatus::kFull;
}

}  // namespace kestrel
