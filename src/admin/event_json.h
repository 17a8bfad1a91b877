#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "config/reference_csv.h"
#include "wire/operator.h"
#include "wire/stream_event.h"
#include "wire/trade_break.h"

// Amounts, prices and match numbers are strings, because a double cannot hold every value.

namespace kestrel {

using Json = nlohmann::ordered_json;

/// Returns one line without a line ending. Invalid UTF-8 becomes U+FFFD.
[[nodiscard]] std::string format_json(const Json& value);

/// Returns RFC 3339 in UTC with nanoseconds, so that text order is time order.
[[nodiscard]] std::string format_time(WallTime time);
[[nodiscard]] std::string format_request_key(RequestId request_id);
[[nodiscard]] std::string_view get_side_name(Side side);
[[nodiscard]] std::string_view get_liquidity_name(Liquidity liquidity);

[[nodiscard]] inline std::string_view get_mode_name(ExposureMode mode) {
  return to_underlying(mode) < kExposureModeNames.size() ? kExposureModeNames[to_underlying(mode)]
                                                         : "unknown";
}

/// Returns the node name, or null for kNoGateway.
inline constexpr std::array<std::string_view, 3> kOperatorRoleNames{"viewer", "risk", "admin"};
[[nodiscard]] inline std::string_view get_operator_role_name(OperatorRole role) {
  return kOperatorRoleNames.at(to_underlying(role));
}

[[nodiscard]] Json describe_gateway(GatewayId gateway_id);
[[nodiscard]] Json describe_limits(const AccountLimits& limits);
[[nodiscard]] Json describe_position_limit(const PositionLimit& limit);
[[nodiscard]] Json describe_engine_set(const EngineSetChange& change);
/// In the units of Money, for a sum that no limit bounds.
__extension__ using MoneySum = __int128;
/// As format_money. Returns null if `sum` is unknown.
[[nodiscard]] Json describe_sum(std::optional<MoneySum> sum);
[[nodiscard]] Json describe_break_order(const BreakOrder& order);
[[nodiscard]] Json describe_firm(const Firm& firm);
[[nodiscard]] Json describe_operator(const Operator& entry);
[[nodiscard]] Json describe_instrument(const Instrument& instrument);
/// Omits the password hash.
[[nodiscard]] Json describe_credential(const Credential& credential);
[[nodiscard]] Json describe_market(MarketState market);
[[nodiscard]] Json describe_event(const StreamEvent& event);

}  // namespace kestrel
