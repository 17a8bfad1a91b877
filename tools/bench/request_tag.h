#pragma once

#include "bench/run_time.h"
#include "wire/ouch_messages.h"

namespace kestrel::bench {

/// Travels in a request's ClOrdID, which replies echo, so that timing needs no table of orders.
struct RequestTag {
  RunTime scheduled_time{};  // Below kMaxRunTime.
  std::uint32_t serial_number = 0;

  bool operator==(const RequestTag&) const = default;
};

inline constexpr RunTime kMaxRunTime = 72h;  // Fits in kTimeDigitCount digits.
inline constexpr std::size_t kTimeDigitCount = 8;

/// Writes base-64 digits, least significant first, as the characters from '0' to 'o'.
[[nodiscard]] inline ClientOrderId encode_tag(RequestTag tag) {
  ClientOrderId text;
  std::uint64_t value = tag.scheduled_time.count();
#pragma GCC unroll 14
  for (std::size_t index = 0; index < text.size(); ++index) {
    value = index == kTimeDigitCount ? tag.serial_number : value;
    text[index] = static_cast<char>('0' + value % 64);
    value /= 64;
  }
  return text;
}

[[nodiscard]] inline RequestTag decode_tag(const ClientOrderId& text) {
  const auto decode_digits = [&](std::size_t begin_index, std::size_t end_index) {
    std::int64_t value = 0;
#pragma GCC unroll 8
    for (std::size_t index = end_index; index > begin_index; --index) {
      value = value * 64 + (text[index - 1] - '0');
    }
    return value;
  };
  return {RunTime{decode_digits(0, kTimeDigitCount)},
          static_cast<std::uint32_t>(decode_digits(kTimeDigitCount, text.size()))};
}

}  // namespace kestrel::bench
