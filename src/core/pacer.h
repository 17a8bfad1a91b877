#pragma once

#include <cstdint>

#include "core/time.h"

namespace kestrel {

/// Allows one send in each period of `interval`, so that a busy link batches and an idle one adds
/// no delay. Periods of different keys start at evenly spread times, so their sends do not
/// coincide.
class Pacer {
 public:
  Pacer() = default;

  /// An `interval` of zero allows every send.
  Pacer(Duration interval, std::uint32_t key)
      : interval_{interval}, phase_{interval * (key * kGoldenRatio % kScale) / kScale} {}

  [[nodiscard]] bool is_due(MonotonicTime now) const { return now >= next_time_; }

  void on_send(MonotonicTime now) {
    if (interval_ != Duration{}) {
      next_time_ = now + interval_ - (now.time_since_epoch() + phase_) % interval_;
    }
  }

  /// Records a send and returns true, if one is due.
  [[nodiscard]] bool try_send(MonotonicTime now) {
    const bool may_send = is_due(now);
    if (may_send) {
      on_send(now);
    }
    return may_send;
  }

 private:
  static constexpr std::uint32_t kScale = 1 << 16;
  static constexpr std::uint32_t kGoldenRatio = 40'503;  // Its fractional part, times kScale.

  Duration interval_{};
  Duration phase_{};
  MonotonicTime next_time_;
};

}  // namespace kestrel
