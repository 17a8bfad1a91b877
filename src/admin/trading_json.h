#pragma once

#include <array>
#include <string_view>

#include "admin/event_json.h"
#include "wire/trading_events.h"

namespace kestrel {

/// Indexed by CrossType, less 1.
inline constexpr std::array<std::string_view, 3> kCrossNames{"opening", "closing", "reopening"};

/// Returns null for CrossType::kNone.
[[nodiscard]] Json describe_cross(CrossType cross);
[[nodiscard]] Json describe_trading_action(const TradingAction& action);
[[nodiscard]] Json describe_instrument_status(const InstrumentStatus& status);
/// Omits the unset fields.
[[nodiscard]] Json describe_trading_rules(const TradingRules& rules);
[[nodiscard]] Json describe_rules_change(const TradingRulesChange& change);

}  // namespace kestrel
