#pragma once

#include <array>
#include <compare>
#include <map>
#include <set>
#include <utility>

#include "core/serialization.h"
#include "wire/admin_messages.h"

namespace kestrel {

/// Keeps an action from undoing one that was issued later, however long its request was delayed or
/// retried. It stores the issue time of the last change of each setting, such as an account's kill
/// switch, one of its limits, or an instrument's halt.
///
/// All times are readings of this object's clock, so no other host's clock matters. It follows the
/// log's wall time, and rises with each reading even if that does not.
class ActionTimes {
 public:
  /// Beyond it the oldest time is dropped, and every action up to that time counts as superseded.
  static constexpr std::size_t kCapacity = 16'384;

  [[nodiscard]] WallTime read_clock(WallTime entry_time);
  /// Is false for a kill, and for a request that changes no setting.
  [[nodiscard]] bool is_superseded(const AdminRequest& request, WallTime issue_time) const;
  /// `request` has applied, and was issued at most `uncertainty` after `issue_time`. A kill counts
  /// as issued now, so it supersedes all that are in flight.
  void record_action(const AdminRequest& request, WallTime issue_time, WallTime entry_time,
                     Duration uncertainty = {});

  [[nodiscard]] bool is_empty() const { return clock_ == WallTime{}; }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  /// Stored in checkpoints.
  struct Setting {
    std::uint64_t subject = 0;  // An account id, a symbol or a username; 0 for the market.
    EventType type{};
    std::uint8_t padding = 0;
    std::uint16_t field = 0;  // A bit of KeptFields, an InstrumentChange or an InstrumentId.
    std::uint32_t end_padding = 0;

    auto operator<=>(const Setting&) const = default;
  };

  [[nodiscard]] static std::vector<Setting> list_settings(const AdminRequest& request);

  WallTime clock_;
  WallTime dropped_time_;  // The latest that `times_` has dropped.
  std::map<Setting, WallTime> times_;
  std::set<std::pair<WallTime, Setting>> settings_by_time_;  // The entries of `times_`.
};

}  // namespace kestrel
