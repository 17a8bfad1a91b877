#pragma once

#include <tl/expected.hpp>

#include "sequencer/exchange_state.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// Returns the complete event that `request` asks for, or why `state` does not allow it.
[[nodiscard]] tl::expected<StreamEvent, RequestStatus> validate_admin_request(
    const AdminRequest& request, const ExchangeState& state);

[[nodiscard]] inline bool is_market_open(const StreamEvent& event) {
  return event.type == EventType::kMarketChanged &&
         event.get_body<MarketState>().phase == MarketPhase::kOpen;
}

/// Only for the logs of 0.3.1 and earlier: since then, admin nodes send no start without a day
/// number. See AdminRequest::request_hour.
[[nodiscard]] bool is_repeated_start(const AdminRequest& request, const MarketState& market);

/// Tries the requests of a batch in order, on a copy of only what they name.
class DryRun {
 public:
  /// `source` must not change while this object is in use.
  explicit DryRun(const ExchangeState& source);
  DryRun(const DryRun&) = delete;
  DryRun& operator=(const DryRun&) = delete;

  /// Returns the status that `request` would get after the earlier ones had applied.
  [[nodiscard]] RequestStatus try_request(const AdminRequest& request);

 private:
  const ExchangeState& source_;
  Genesis genesis_;
  ExchangeState copy_;
};

}  // namespace kestrel
