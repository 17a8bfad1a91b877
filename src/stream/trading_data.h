#pragma once

#include <vector>

#include "core/reference_data.h"
#include "wire/stream_event.h"
#include "wire/trading_rule_table.h"

namespace kestrel {

/// The market's halt, the price controls, and each instrument's status as its engine has reported
/// it.
class TradingData {
 public:
  /// Takes kTradingAction, kInstrumentStatus and kTradingRulesChanged.
  void apply_event(const StreamEvent& event);

  [[nodiscard]] bool is_market_halted() const { return is_market_halted_; }
  /// See stream/held_credentials.h.
  [[nodiscard]] bool holds_credentials() const { return holds_credentials_; }
  [[nodiscard]] const TradingRuleTable& get_rule_table() const { return rules_; }
  [[nodiscard]] InstrumentStatus get_status(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < statuses_.size() ? statuses_[index] : InstrumentStatus{instrument_id};
  }
  [[nodiscard]] bool has_calls() const { return call_count_ != 0; }
  [[nodiscard]] bool is_in_call(InstrumentId instrument_id) const {
    return has_calls() && get_status(instrument_id).phase == TradingPhase::kCall;
  }

  /// Appends what a new generation keeps. It has no orders, so each call starts again, and lasts
  /// until an operator ends it.
  void append_genesis_events(std::span<const Instrument> instruments,
                             std::vector<GenesisEvent>& events) const;

 private:
  std::size_t call_count_ = 0;
  bool is_market_halted_ = false;
  bool holds_credentials_ = false;
  std::vector<InstrumentStatus> statuses_;  // Indexed by InstrumentId.
  TradingRuleTable rules_;
};

/// Returns whether `action` sets the market's halt.
[[nodiscard]] inline bool sets_market_halt(const TradingAction& action) {
  return action.scope.is_market() && action.kind != TradingAction::Kind::kUncross;
}

}  // namespace kestrel
