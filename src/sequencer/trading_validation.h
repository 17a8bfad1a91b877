#pragma once

#include "sequencer/exchange_state.h"

// Each function validates a requested event and sets its scope, as validate_admin_request does.

namespace kestrel {

[[nodiscard]] RequestStatus complete_trading_action(StreamEvent& event, const ExchangeState& state);
[[nodiscard]] RequestStatus complete_rules_change(StreamEvent& event, const ExchangeState& state);
/// The sequencer cannot compare the terms with the trade. It checks that every node can apply them.
[[nodiscard]] RequestStatus check_break_order(const BreakOrder& order, const ExchangeState& state);

}  // namespace kestrel
