#include "admin/trading_json.h"

#include <limits>

#include "core/decimal.h"

namespace kestrel {
namespace {

Json describe_scope(const TradingScope& scope) {
  return scope.is_market() ? Json::object() : Json{{"symbol", trim_text(scope.symbol)}};
}

Json describe_price(Price price) { return price == Price{} ? Json() : Json(format_price(price)); }

/// An inspection also shows the requests that were refused as invalid.
Json describe_name(const auto& names, std::size_t index) {
  return index < names.size() ? Json(names[index]) : Json(index);
}

}  // namespace

Json describe_cross(CrossType cross) {
  return cross == CrossType::kNone ? Json() : describe_name(kCrossNames, to_underlying(cross) - 1);
}

Json describe_trading_action(const TradingAction& action) {
  constexpr std::array kKindNames{"halt", "resume", "call", "uncross"};
  Json result = describe_scope(action.scope);
  result["action"] = describe_name(kKindNames, to_underlying(action.kind));
  if (action.kind == TradingAction::Kind::kHalt) {
    result["cancel_orders"] = bool{action.cancels_orders};
  } else if (action.kind == TradingAction::Kind::kCall) {
    result["auction"] = describe_cross(action.cross);
    result["duration_ms"] = action.duration_ms;
  }
  return result;
}

Json describe_instrument_status(const InstrumentStatus& status) {
  constexpr std::array kPhaseNames{"continuous", "call", "crossing", "closed"};
  return {{"instrument_id", status.instrument_id},
          {"phase", describe_name(kPhaseNames, to_underlying(status.phase))},
          {"halted", bool{status.is_halted}},
          {"auction", describe_cross(status.cross)},
          {"volatility_call", bool{status.is_volatility_call}},
          {"auction_price", describe_price(status.auction_price)},
          {"auction_quantity", status.auction_quantity},
          {"closing_price", describe_price(status.closing_price)},
          {"closing_day", status.closing_day == 0 ? Json() : Json(status.closing_day)}};
}

Json describe_trading_rules(const TradingRules& rules) {
  Json result = Json::object();
  const auto add_field = [&]<typename Value>(const char* name, Value value) {
    if (value != std::numeric_limits<Value>::max()) {
      result[name] = value;
    }
  };
  add_field("market_collar_bps", rules.market_collar_bps);
  add_field("volatility_bps", rules.volatility_bps);
  add_field("volatility_call_ms", rules.volatility_call_ms);
  add_field("closing_band_bps", rules.closing_band_bps);
  return result;
}

Json describe_rules_change(const TradingRulesChange& change) {
  Json result = describe_scope(change.scope);
  result.update(describe_trading_rules(change.rules));
  return result;
}

}  // namespace kestrel
