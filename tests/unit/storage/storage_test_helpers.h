#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <stdexcept>

#include "storage/journal.h"

namespace kestrel {

/// The tests provoke thousands of recovery warnings.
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

/// Appends make_payload(index, `payload_size`) at each index through `last_index`.
inline void append_through(Journal& journal, std::uint64_t last_index,
                           std::size_t payload_size = 100) {
  while (journal.get_last_index() < last_index) {
    get_value(journal.wait_for_space(payload_size));
    ASSERT_TRUE(journal.append(make_payload(journal.get_next_index(), payload_size)));
  }
}

template <typename Reader>
ByteBuffer read_payload(Reader& reader, std::uint64_t index) {
  const Bytes payload = get_value(reader.read(index)).payload;
  return {payload.begin(), payload.end()};
}

/// Expects that `reader` holds exactly the given records of append_through.
template <typename Reader>
void expect_records(Reader& reader, std::uint64_t first_index, std::uint64_t last_index,
                    std::size_t payload_size = 100) {
  ASSERT_EQ(reader.get_first_index(), first_index);
  ASSERT_EQ(reader.get_last_index(), last_index);
  for (std::uint64_t index = first_index; index <= last_index; ++index) {
    ASSERT_EQ(read_payload(reader, index), make_payload(index, payload_size)) << "index " << index;
  }
}

}  // namespace kestrel
