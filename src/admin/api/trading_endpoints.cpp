#include "admin/api/trading_endpoints.h"

#include "admin/api/handlers.h"
#include "admin/trading_json.h"

namespace kestrel::admin {

std::vector<Endpoint> add_trading_endpoints(std::vector<Endpoint> endpoints, bool is_market) {
  using enum EndpointKind;
  std::vector<Endpoint> added{
      {"halt",
       "Reject new orders until a resume or a call",
       kSetting,
       kControlVenue,
       halt_trading,
       {{.name = "cancel_orders",
         .prototype = false,
         .help = "Also cancel every open order",
         .is_flag = true}}},
      {"resume", "End the halt without an auction", kSetting, kAdministerVenue,
       is_market ? resume_market : resume_instrument},
      {"call",
       "Collect orders for an auction; also ends the halt",
       kSetting,
       kAdministerVenue,
       start_call,
       {{"auction", ChoiceIndex{},
         "opening, closing or reopening (default: opening until the day's first trade)", false,
         kCrossNames},
        {"duration_ms", std::uint32_t{},
         "Uncross after this time and up to a tenth more (default: wait for `uncross`)"}}},
      {"uncross", "End the call with its auction", kSetting, kAdministerVenue, end_call},
      {"set-rules",
       "Change the given price controls; an instrument's override the market's",
       kSetting,
       kAdministerVenue,
       set_trading_rules,
       {{"market_collar_bps", std::uint32_t{},
         "Basis points from the best price that a market order may execute (default 500)"},
        {"volatility_bps", std::uint32_t{},
         "A match this far from the anchor price starts a call; 0 for never (default)"},
        {"volatility_call_ms", std::uint32_t{}, "Duration of that call (default 120000)"},
        {"closing_band_bps", std::uint32_t{},
         "Band around the closing price; 0 keeps the band (default 1000)"},
        {.name = "reset",
         .prototype = false,
         .help = "Unset the rules that are not given",
         .is_flag = true}}},
      {"status", "Show halts, phases, auction results and price controls", kQuery, kViewMarket,
       show_trading_status},
  };
  for (Endpoint& endpoint : added) {
    if (!is_market) {
      endpoint.parameters.insert(endpoint.parameters.begin(),
                                 {"symbol", Symbol{}, "Instrument symbol", /*is_required=*/true});
    }
    endpoints.push_back(std::move(endpoint));
  }
  return endpoints;
}

}  // namespace kestrel::admin
