#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/serialization.h"
#include "sequencer/engine_commands.h"
#include "sequencer/exchange_state.h"
#include "wire/break_context.h"

namespace kestrel {

/// A break takes away the room that its execution made for the opposite side. This class cancels
/// that side's orders if they could now execute past a net balance or a position limit, and the
/// break's reply waits for that. It is empty before RuleVersion::kRelease041.
///
/// Each check follows the break's control at the engines, after which only orders that respect the
/// limit are accepted. A position is the sum of an admin node's read, this class's count from that
/// read to the break, and the engine's count from the break to the check. See
/// journal/trade-breaks.md.
class BreakChecks {
 public:
  /// Serves make_position_count_request. Returns the sequence after which the count has started,
  /// or std::nullopt if as many counts are in progress as a day can have breaks.
  [[nodiscard]] std::optional<Sequence> start_counts(const ExchangeState& state,
                                                     const BreakOrder& order);
  /// Returns whether `context` gives a position for each limit that the break could exceed.
  [[nodiscard]] bool has_positions(const ExchangeState& state, const BreakOrder& order,
                                   const BreakContext& context) const;
  /// The kBreakOrdered of `order` is the next command of its engine.
  void prepare_checks(const ExchangeState& state, const BreakOrder& order,
                      const BreakContext& context, EngineCommands& commands);
  /// Returns whether `limit` would bound a position that a pending break changes and cannot check.
  /// A gateway would apply that limit to the position before the break.
  [[nodiscard]] bool must_follow_break(const PositionLimit& limit) const;
  /// Returns whether `limit` exceeds one that an engine has yet to check after a break. That check
  /// would cancel the orders that `limit` permits.
  [[nodiscard]] bool must_follow_cancel(const PositionLimit& limit,
                                        const EngineCommands& commands) const;
  /// `trades` are consecutive Trade messages, which have been sequenced.
  void add_trades(Bytes trades);
  /// `events` are the kTradeBroken events of `order`, and are forwarded to `engines`.
  void begin_checks(const ExchangeState& state, const BreakOrder& order,
                    std::span<const StreamEvent, 2> events, EngineMask engines,
                    EngineCommands& commands);
  void on_usage_report(const ExchangeState& state, EngineId engine_id, const UsageReport& report,
                       EngineCommands& commands);

  [[nodiscard]] bool has_measurement(Sequence sequence) const {
    return measurements_.contains(sequence);
  }
  /// No break is pending. Drops the counts that no break has followed.
  void start_day() {
    contexts_.clear();
    sent_limits_.clear();
    position_changes_ = {};
  }

  [[nodiscard]] bool is_empty() const {
    return contexts_.empty() && unread_sides_.empty() && sent_limits_.empty() &&
           measurements_.empty();
  }
  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, contexts_, position_changes_, unread_sides_, sent_limits_,
                measurements_);
  }
  void load_state(Bytes& checkpoint) {
    load_fields(checkpoint, contexts_, position_changes_, unread_sides_, sent_limits_,
                measurements_);
  }

 private:
  /// Of one side of a net account.
  struct Measurement {
    BreakCancel cancel;  // Its step is the one that the reports answer, or kCancel at first.
    EngineMask engines = 0;
    EngineMask awaited_engines = 0;
    MoneyCounter counter;  // The sum of the side's reported counters.
  };

  /// The limit of a BreakCancel.
  struct SentLimit {
    [[nodiscard]] bool is_checked(const EngineCommands& commands) const {
      return commands.is_confirmed(sequence, make_engine_mask(get_engine_id(key.match_number)));
    }

    PositionChanges::Key key;
    Sequence sequence{};
    std::uint32_t max_position = 0;
    Flag is_buyer = false;
    std::array<std::uint8_t, 3> padding{};
  };

  [[nodiscard]] bool has_counts(const BreakOrder& order, const BreakContext& context) const;

  /// Of the matches in `position_changes_`. It has the positions once the break is ordered.
  std::map<MatchNumber, BreakContext> contexts_;
  PositionChanges position_changes_;
  /// The pending breaks' accounts that have no position, each with whether it is the buyer.
  std::map<PositionChanges::Key, Flag> unread_sides_;
  std::vector<SentLimit> sent_limits_;            // The next break drops those that are checked.
  std::map<Sequence, Measurement> measurements_;  // By kTradeBroken event.
};

}  // namespace kestrel
