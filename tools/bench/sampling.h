#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "core/prefetch.h"

namespace kestrel::bench {

/// SplitMix64, whose output for a seed is the same with every standard library.
class Random {
 public:
  /// Different values of `stream_index` give independent sequences for one `seed`.
  explicit Random(std::uint64_t seed, std::uint64_t stream_index = 0)
      : state_{mix_bits(mix_bits(seed) + stream_index)} {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }
  /// Returns a value below `count`, which is at most 2^32.
  std::uint32_t draw_index(std::size_t count) { return ((draw_bits() >> 32) * count) >> 32; }
  /// Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }

 private:
  static constexpr std::uint64_t mix_bits(std::uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }

  std::uint64_t state_;
};

/// Draws an index with a probability proportional to its weight, in constant time (Vose's method).
class AliasTable {
 public:
  /// The sum of `weights` must be positive.
  explicit AliasTable(std::span<const double> weights);

  std::uint32_t draw_index(Random& random) const { return select_index(random.draw_bits()); }

  void prefetch_entry(std::uint64_t bits) const { prefetch_line(&entries_[get_entry_index(bits)]); }

  /// Returns the index for the uniformly distributed `bits`.
  [[nodiscard]] std::uint32_t select_index(std::uint64_t bits) const {
    const std::uint32_t index = get_entry_index(bits);
    const Entry entry = entries_[index];
    return static_cast<std::uint32_t>(bits) < entry.threshold ? index : entry.alias_index;
  }

 private:
  struct Entry {
    std::uint32_t threshold = 0;
    std::uint32_t alias_index = 0;
  };

  [[nodiscard]] std::uint32_t get_entry_index(std::uint64_t bits) const {
    return ((bits >> 32) * entries_.size()) >> 32;
  }

  std::vector<Entry> entries_;
};

/// Delays a sequence of independent draws, so that their memory can be prefetched before their use.
template <typename Value>
class DrawQueue {
 public:
  static constexpr std::size_t kSize = 16;

  /// Appends `value`, and removes and returns the oldest one.
  Value exchange_value(Value value) {
    return std::exchange(values_[oldest_index_++ % kSize], value);
  }

  /// Returns the value that `distance` others precede.
  [[nodiscard]] Value peek_value(std::size_t distance) const {
    return values_[(oldest_index_ + distance) % kSize];
  }

 private:
  std::array<Value, kSize> values_{};
  std::size_t oldest_index_ = 0;
};

[[nodiscard]] double sum_weights(std::span<const double> weights);

/// Scales `weights` to a sum of 1.
void normalize_weights(std::span<double> weights);

/// Returns `count` Zipf probabilities (exponent 1) in random order. A positive `top_share` replaces
/// the probability of the first rank.
[[nodiscard]] std::vector<double> draw_zipf_shares(std::size_t count, double top_share,
                                                   Random random);

struct BinAssignment {
  std::size_t item_index = 0;
  std::size_t bin_index = 0;
};

/// Assigns each item, in the order of falling cost, to the bin with the lowest total so far.
[[nodiscard]] std::vector<BinAssignment> assign_to_bins(std::span<const double> costs,
                                                        std::size_t bin_count);

}  // namespace kestrel::bench
