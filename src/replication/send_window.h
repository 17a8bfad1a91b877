#pragma once

#include <boost/circular_buffer.hpp>
#include <cstddef>
#include <cstdint>

#include "core/congestion_window.h"

namespace kestrel::replication {

/// What a leader may have in flight to one backup: half of a 4 MiB socket buffer.
inline constexpr std::size_t kWindowBytes = 2 << 20;

/// Bounds the total size of numbered items that are not acknowledged yet.
class SendWindow {
 public:
  explicit SendWindow(std::size_t max_bytes)
      : items_{max_bytes / kItemOverhead + 1}, limit_{max_bytes} {}

  [[nodiscard]] bool is_full() const { return used_bytes_ >= limit_.get_bytes(); }
  [[nodiscard]] bool is_empty() const { return items_.empty(); }

  /// Requires !is_full(), and a `number` above all earlier ones.
  void add_item(std::uint64_t number, std::size_t size) {
    items_.push_back({number, size + kItemOverhead});
    used_bytes_ += items_.back().cost;
  }

  void release_through(std::uint64_t number) {
    while (!items_.empty() && items_.front().number <= number) {
      used_bytes_ -= items_.front().cost;
      limit_.on_progress(items_.front().cost);
      items_.pop_front();
    }
  }

  /// Shrinks the window, once for all items that are in it now.
  void on_loss() {
    if (!items_.empty() && items_.front().number > reduced_number_) {
      reduced_number_ = items_.back().number;
      limit_.on_loss();
    }
  }

  void clear() {
    items_.clear();
    used_bytes_ = 0;
    reduced_number_ = 0;
  }

 private:
  /// About what Linux charges a socket buffer for a datagram, in addition to its payload.
  static constexpr std::size_t kItemOverhead = 768;

  struct Item {
    std::uint64_t number = 0;
    std::size_t cost = 0;
  };

  boost::circular_buffer<Item> items_;
  std::size_t used_bytes_ = 0;
  CongestionWindow limit_;
  std::uint64_t reduced_number_ = 0;  // The last item when the window last shrank.
};

}  // namespace kestrel::replication
