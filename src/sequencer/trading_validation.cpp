#include "sequencer/trading_validation.h"

#include <algorithm>

namespace kestrel {
namespace {

using enum RequestStatus;
using enum TradingAction::Kind;

/// Returns false if the symbol is unknown.
bool complete_scope(TradingScope& scope, const ExchangeState& state) {
  if (scope.is_market()) {
    scope = {};
    return true;
  }
  const Instrument* const instrument = state.get_reference_data().find_instrument(scope.symbol);
  if (instrument != nullptr) {
    scope = {instrument->symbol, instrument->id, instrument->engine_id};
  }
  return instrument != nullptr;
}

bool is_valid_action(const TradingAction& action) {
  const bool has_call_terms = action.cross != CrossType::kNone || action.duration_ms != 0;
  return action.kind <= kUncross && action.cross <= CrossType::kReopening &&
         action.duration_ms <= kMaxCallMilliseconds && (!has_call_terms || action.kind == kCall) &&
         (!action.cancels_orders || action.kind == kHalt) &&
         (action.kind != kResume || action.scope.is_market());
}

RequestStatus check_uncross(const TradingScope& scope, const ExchangeState& state) {
  const TradingData& data = state.get_reference_data().get_trading_data();
  RequestStatus status = kNotInCall;
  for (const Instrument& instrument : state.get_reference_data().get_instruments()) {
    if ((scope.is_market() || scope.instrument_id == instrument.id) &&
        data.is_in_call(instrument.id)) {
      if (!instrument.is_halted && !data.is_market_halted()) {
        return state.get_market().phase == MarketPhase::kOpen ? kOk : kWrongMarketPhase;
      }
      status = kTradingHalted;
    }
  }
  // Without an instrument in it, the market's call still holds those that are added.
  if (status == kNotInCall && scope.is_market() && state.get_market_call().awaits_uncross() &&
      !data.is_market_halted() && state.get_market().phase == MarketPhase::kOpen) {
    return kOk;
  }
  return status;
}

}  // namespace

RequestStatus complete_trading_action(StreamEvent& event, const ExchangeState& state) {
  auto action = event.get_body<TradingAction>();
  if (!is_valid_action(action)) {
    return kInvalidArgument;
  }
  if (!complete_scope(action.scope, state)) {
    return kUnknownInstrument;
  }
  // A snapshot has only the newest of the market's halts and resumptions.
  action.holds_credentials = action.kind == kHalt && action.scope.is_market() &&
                             state.get_reference_data().get_trading_data().holds_credentials();
  event.set_body(action);
  return action.kind == kUncross ? check_uncross(action.scope, state) : kOk;
}

RequestStatus check_break_order(const BreakOrder& order, const ExchangeState& state) {
  if (order.day_number == BreakOrder::kBrokenEarlier) {
    return kAlreadyBroken;
  }
  if (order.quantity == 0 || order.day_number != state.get_market().day_number) {
    return kUnknownMatch;
  }
  if (!state.find_ledger(order.buyer.account_id) || !state.find_ledger(order.seller.account_id)) {
    return kUnknownAccount;
  }
  // A break must not change FinalCounters. No true match of the day is outside either set.
  const EngineId engine_id = get_engine_id(order.match_number);
  const RiskSettings& settings = state.get_risk_settings();
  if (to_underlying(engine_id) >= state.get_market().engine_count ||
      (settings.get_engine_set(order.buyer.account_id).engines &
       settings.get_engine_set(order.seller.account_id).engines & make_engine_mask(engine_id)) ==
          0) {
    return kInvalidArgument;
  }
  const Instrument* const instrument =
      state.get_reference_data().find_instrument(order.instrument_id);
  // After the close, the instrument may have left the engine of the match.
  return instrument != nullptr && order.quantity <= kMaxQuantity && order.price <= kMaxPrice &&
                 !is_buy(order.sell_side)
             ? kOk
             : kInvalidArgument;
}

RequestStatus complete_rules_change(StreamEvent& event, const ExchangeState& state) {
  auto change = event.get_body<TradingRulesChange>();
  if (!complete_scope(change.scope, state)) {
    return kUnknownInstrument;
  }
  const TradingRuleTable& table = state.get_reference_data().get_trading_data().get_rule_table();
  change.rules = change.rules.inherit(
      change.is_reset ? TradingRules{} : table.get_own_rules(change.scope.instrument_id));
  event.set_body(change);
  const TradingRules rules = change.rules.inherit(kDefaultTradingRules);
  const bool is_valid =
      std::max({rules.market_collar_bps, rules.volatility_bps, rules.closing_band_bps}) <=
          kBasisPointsPerUnit &&
      rules.volatility_call_ms > 0 && rules.volatility_call_ms <= kMaxCallMilliseconds;
  return is_valid ? kOk : kInvalidArgument;
}

}  // namespace kestrel
