#pragma once

#include <map>
#include <utility>

#include "core/reference_data.h"
#include "core/time.h"
#include "wire/execution_policy.h"
#include "wire/phased_listing.h"
#include "wire/trading_rule_table.h"

namespace kestrel::simulation {

/// The halts, calls and volatility bands of one ModelEngine.
class ModelPhases {
 public:
  /// `instruments` and `time` are the engine's, and stay current.
  ModelPhases(EngineId engine_id, const std::map<InstrumentId, Instrument>& instruments,
              const EntryTime& time)
      : engine_id_{engine_id}, instruments_{instruments}, time_{time} {}

  void set_rule_version(RuleVersion version) {
    has_040_rules_ = version < RuleVersion::kRelease041;
    has_had_040_rules_ = has_had_040_rules_ || has_040_rules_;
  }
  [[nodiscard]] bool has_040_rules() const { return has_040_rules_; }
  void apply_action(const TradingAction& action);
  void change_rules(const TradingRulesChange& change) { rules_.apply_change(change); }
  void adopt_instrument(InstrumentId instrument_id, std::int64_t last_price) {
    states_[instrument_id] = {.last_price = last_price};
  }
  /// Returns whether a new instrument must start in a call.
  [[nodiscard]] bool has_market_call() const {
    return awaits_market_uncross_ && !has_had_040_rules_;
  }
  void apply_listing_phase(const PhasedListing& listing);
  void set_market_open(bool is_open);
  /// Follows each command.
  void update_instruments();

  [[nodiscard]] bool accepts_order(InstrumentId instrument_id, Price price, ExecutionPolicy policy);
  [[nodiscard]] CrossType get_cross(InstrumentId instrument_id) {
    return states_[instrument_id].cross;
  }
  [[nodiscard]] std::int64_t get_collar_bps(InstrumentId instrument_id) const {
    return rules_.get_rules(instrument_id).market_collar_bps;
  }
  [[nodiscard]] std::int64_t get_reference_price(InstrumentId instrument_id);
  /// Returns the lowest and highest price of a continuous match, for an order that has a maker.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> update_volatility_band(
      InstrumentId instrument_id);
  void record_trade(InstrumentId instrument_id, std::int64_t price);
  void on_break(InstrumentId instrument_id) {
    states_[instrument_id].has_trade_since_break = false;
  }
  /// Returns false if a later trade has set the price.
  bool apply_price_change(const LastPriceChange& change);
  void start_volatility_call(InstrumentId instrument_id);

  /// Returns whether a call has reached its end, or an auction is unfinished.
  [[nodiscard]] bool has_due_auction() const;
  /// Returns whether the call has reached its end. An end_call must follow.
  [[nodiscard]] bool try_start_crossing(InstrumentId instrument_id);
  [[nodiscard]] bool is_crossing(InstrumentId instrument_id) {
    return states_[instrument_id].is_crossing;
  }
  void end_call(InstrumentId instrument_id);

 private:
  struct State {
    CrossType cross{};  // Of the call in progress.
    bool is_crossing = false;
    bool is_closed = false;
    bool is_halted = false;
    Duration duration{};
    WallTime end_time = WallTime::max();
    TradingRules rules = kDefaultTradingRules;
    std::int64_t last_price = 0;
    bool has_traded_today = false;
    bool has_trade_since_break = false;
    std::int64_t anchor_price = 0;
    WallTime anchor_time;
  };

  [[nodiscard]] bool is_running(const State& state) const {
    return is_market_open_ && !state.is_halted;
  }

  EngineId engine_id_;
  const std::map<InstrumentId, Instrument>& instruments_;
  const EntryTime& time_;
  bool is_market_open_ = true;
  bool is_market_halted_ = false;
  bool has_040_rules_ = false;
  bool has_had_040_rules_ = false;
  bool awaits_market_uncross_ = false;
  TradingRuleTable rules_;
  std::map<InstrumentId, State> states_;
};

}  // namespace kestrel::simulation
