#pragma once

#include <tl/expected.hpp>

#include "sequencer/exchange_state.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// Returns the complete event that `request` asks for, or why `state` does not allow it. A kill
/// or suspension within the firm `repeated_firm_id` counts as that firm's; see OrderedAdminRequest.
[[nodiscard]] tl::expected<StreamEvent, RequestStatus> validate_admin_request(
    const AdminRequest& request, const ExchangeState& state, FirmId repeated_firm_id = kAllFirms);

[[nodiscard]] inline bool is_market_open(const StreamEvent& event) {
  return event.type == EventType::kMarketChanged &&
         event.get_body<MarketState>().phase == MarketPhase::kOpen;
}

/// Only for the logs of 0.3.1 and earlier: since then, admin nodes send no start without a day
/// number. See AdminRequest::request_hour.
[[nodiscard]] bool is_repeated_start(const AdminRequest& request, const MarketState& market);

}  // namespace kestrel
