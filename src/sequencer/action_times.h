#pragma once

#include <array>
#include <compare>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "core/serialization.h"
#include "sequencer/action_clock.h"
#include "wire/admin_messages.h"

namespace kestrel {

/// Keeps an action from undoing one that was issued later, however long its request was delayed or
/// retried. It stores the issue time of the last change of each setting, such as an account's kill
/// switch, one of its limits, or an instrument's halt.
///
/// All times are those of one ActionClock, so no other host's clock matters.
class ActionTimes {
 public:
  /// Beyond it the oldest time is dropped, and every action up to that time counts as superseded.
  static constexpr std::size_t kCapacity = 16'384;

  explicit ActionTimes(unsigned generation = 0) : generation_{generation} {}

  [[nodiscard]] LogTime read_clock(LogTime entry_time) { return clock_.read_time(entry_time); }
  [[nodiscard]] const ActionClock& get_clock() const { return clock_; }
  void on_view_started(const ViewGap& gap);
  /// Is false for a kill, and for a request that changes no setting.
  [[nodiscard]] bool is_superseded(const AdminRequest& request, LogTime issue_time) const;
  /// Returns whether the account, firm, login or instrument whose setting `request` changes was
  /// created by an action that was issued later. For an instrument's addition, whether its symbol
  /// was delisted by one.
  [[nodiscard]] bool precedes_subject(const AdminRequest& request, LogTime issue_time) const;
  /// Returns whether `event` is a call or an uncross of the market that precedes one of an
  /// instrument, or the reverse. Both scopes change the instrument's phase.
  [[nodiscard]] bool precedes_other_scope(const StreamEvent& event, LogTime issue_time) const;
  /// As record_action, for precedes_other_scope. Ignores any other `event`.
  void record_scope(const StreamEvent& event, LogTime issue_time, LogTime entry_time,
                    Duration uncertainty);
  /// As record_action, for the `event` that has created an account, a firm or a login.
  void record_creation(const StreamEvent& event, LogTime issue_time, LogTime entry_time,
                       Duration uncertainty);
  /// `request` has applied, and was issued at most `uncertainty` after `issue_time`. A kill counts
  /// as issued now, so it supersedes all that are in flight.
  void record_action(const AdminRequest& request, LogTime issue_time, LogTime entry_time,
                     Duration uncertainty = {});
  /// `transfer` is a deposit, withdrawal or credit move that has committed. It has no issue time,
  /// so it supersedes every set balance of its accounts that is in flight.
  void record_transfer(const StreamEvent& transfer, LogTime entry_time);

  [[nodiscard]] bool is_empty() const { return clock_.is_unused(); }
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

  /// The last market open, which has replaced balances by those of the next day.
  static constexpr EventType kMarketOpenType = EventType::kFilledReset;

  [[nodiscard]] static std::vector<Setting> list_settings(const AdminRequest& request);
  /// Returns the entry for the newest call or uncross of the market, or of any instrument.
  [[nodiscard]] static Setting make_scope_setting(bool is_market) {
    return {.type = EventType::kTradingAction, .field = is_market};
  }
  /// Returns the entry for the creation of the subject of `event`, if it has a subject.
  [[nodiscard]] static std::optional<Setting> find_creation(const StreamEvent& event);
  [[nodiscard]] bool is_changed_since(const Setting& setting, LogTime issue_time) const;
  [[nodiscard]] LogTime find_latest_issue_time(LogTime issue_time, LogTime now,
                                               Duration uncertainty) const;
  void set_time(const Setting& setting, LogTime time);

  unsigned generation_;
  ActionClock clock_;
  LogTime dropped_time_;  // No change that `times_` lacks was issued after it.
  std::map<Setting, LogTime> times_;
  std::set<std::pair<LogTime, Setting>> settings_by_time_;  // The entries of `times_`.
};

}  // namespace kestrel
