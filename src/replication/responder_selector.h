#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/time.h"

namespace kestrel::replication {

/// Chooses the backup that sends the group's output. The leader's successor is preferred, because
/// deployments give it a CPU. A change resends every unconfirmed response, so the successor gets
/// the role back only after a stable period, which doubles while it keeps failing.
class ResponderSelector {
 public:
  /// `is_fit` starts with the successor. Returns std::nullopt if the leader must respond.
  [[nodiscard]] std::optional<std::size_t> select_backup(std::array<bool, 2> is_fit, Duration now) {
    if (!is_fit[0]) {
      if (selected_ == 0U) {
        const bool was_stable = now - selection_time_ >= kMaxStablePeriod;
        stable_period_ = std::clamp(was_stable ? Duration{} : 2 * stable_period_, kMinStablePeriod,
                                    kMaxStablePeriod);
      }
      return_time_ = now + stable_period_;
    }
    if (is_fit[0] && (now >= return_time_ || !is_fit[1])) {
      selection_time_ = selected_ == 0U ? selection_time_ : now;
      selected_ = 0;
    } else {
      selected_ = is_fit[1] ? std::optional<std::size_t>{1} : std::nullopt;
    }
    return selected_;
  }

 private:
  static constexpr Duration kMinStablePeriod = 500ms;
  static constexpr Duration kMaxStablePeriod = 16s;

  std::optional<std::size_t> selected_;
  Duration selection_time_{};
  Duration stable_period_{};  // 0 until the successor has failed in this view.
  Duration return_time_{};
};

}  // namespace kestrel::replication
