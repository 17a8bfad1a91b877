#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <stdexcept>

#include "storage/disk.h"

namespace kestrel {

/// The tests provoke warnings.
inline const bool kAreWarningsDisabled = (spdlog::set_level(spdlog::level::err), true);

/// Returns the value of `result`. An error fails the test with its message.
template <typename Value>
Value get_value(Result<Value> result) {
  if (!result) {
    throw std::runtime_error{result.error().message};
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

template <typename Value>
std::string get_error_message(const Result<Value>& result) {
  return result ? "no error" : result.error().message;
}

/// Returns `size` bytes that depend on `seed`.
inline ByteBuffer make_payload(std::uint64_t seed, std::size_t size = 100) {
  ByteBuffer payload(size);
  for (std::size_t offset = 0; offset < size; ++offset) {
    payload[offset] = static_cast<std::byte>((seed >> (offset % 4 * 8)) + offset);
  }
  return payload;
}

}  // namespace kestrel
