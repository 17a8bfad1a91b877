#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace kestrel {

/// A rate per second, as a float with a 5-bit exponent and an 11-bit fraction. Encoding clamps it
/// to [1, kMaxRate], rounds up by under 0.05%, and is exact for integers up to 4,096.
class CompactRate {
 public:
  /// The maximum, which is also the value of the zero bytes that version 0.2.0 stored.
  CompactRate() = default;

  explicit CompactRate(double rate) {
    const auto bits = std::bit_cast<std::uint64_t>(std::min(rate, kMaxRate));
    steps_below_max_ = static_cast<std::uint16_t>(
        std::min<std::uint64_t>((kMaxBits - bits) >> kOmittedBitCount, UINT16_MAX));
  }

  [[nodiscard]] double to_double() const {
    return std::bit_cast<double>(kMaxBits - (std::uint64_t{steps_below_max_} << kOmittedBitCount));
  }

 private:
  static constexpr int kOmittedBitCount = 52 - 11;
  static constexpr double kMaxRate = 0x1.FFEp31;
  static constexpr auto kMaxBits = std::bit_cast<std::uint64_t>(kMaxRate);

  std::uint16_t steps_below_max_ = 0;
};

}  // namespace kestrel
