#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "core/time.h"

namespace kestrel::simulation {

/// The only source of randomness in a run. The standard distributions are not used, because their
/// results differ between libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : generator_{seed} {}

  std::uint64_t draw_bits() { return generator_(); }
  std::uint64_t draw_below(std::uint64_t limit) { return generator_() % limit; }

  /// Both bounds are inclusive.
  std::uint32_t draw_between(std::uint32_t low, std::uint32_t high) {
    return low + draw_below(high - low + 1);
  }

  bool draw_chance(double probability) {
    return probability > 0 && static_cast<double>(generator_() >> 11) * 0x1p-53 < probability;
  }

  Duration draw_duration(Duration max) { return Duration(draw_below(max.count() + 1)); }

  /// Each power of two between `min` and `max` is about equally likely.
  Duration draw_log_duration(Duration min, Duration max) {
    const auto shift = draw_below(std::bit_width(static_cast<std::uint64_t>(max / min)));
    return min + draw_duration((max - min) / (std::int64_t{1} << shift));
  }

  template <typename Value>
  Value draw_value(std::initializer_list<Value> values) {
    return draw_element(values);
  }

  /// `range` is not empty.
  template <typename Range>
  std::iter_reference_t<std::ranges::iterator_t<Range>> draw_element(Range& range) {
    return *std::next(std::begin(range), draw_below(std::size(range)));
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace kestrel::simulation
