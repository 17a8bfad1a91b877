#pragma once

#include <algorithm>
#include <cstddef>

namespace kestrel {

/// Limits a sender's bytes in flight by additive increase and multiplicative decrease, so that the
/// senders on a full link lose few datagrams. It stays at `max_bytes` while nothing is lost.
class CongestionWindow {
 public:
  static constexpr std::size_t kDefaultGrowthBytes = 16 << 10;

  /// After a loss the window grows by `growth_bytes` a round trip.
  explicit CongestionWindow(std::size_t max_bytes, std::size_t growth_bytes = kDefaultGrowthBytes)
      : max_bytes_{max_bytes}, growth_bytes_{growth_bytes}, bytes_{max_bytes} {}

  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }

  /// Call at most once a round trip.
  void on_loss() { bytes_ = std::max(bytes_ / 2, max_bytes_ / kMaxReduction); }

  /// Counts bytes that were sent or acknowledged: either happens to one window a round trip.
  void on_progress(std::size_t byte_count) {
    if (bytes_ < max_bytes_) [[unlikely]] {
      bytes_ = std::min(bytes_ + 1 + byte_count * growth_bytes_ / bytes_, max_bytes_);
    }
  }

 private:
  /// Bounds the cost of loss that congestion did not cause.
  static constexpr std::size_t kMaxReduction = 8;

  std::size_t max_bytes_;
  std::size_t growth_bytes_;
  std::size_t bytes_;
};

}  // namespace kestrel
