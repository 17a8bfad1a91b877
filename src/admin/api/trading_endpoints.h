#pragma once

#include "admin/api/endpoints.h"

namespace kestrel::admin {

/// Appends the endpoints for halts, auctions and price controls: those of `kestrel market`, or else
/// those of `kestrel instrument`, which take a symbol.
[[nodiscard]] std::vector<Endpoint> add_trading_endpoints(std::vector<Endpoint> endpoints,
                                                          bool is_market);

}  // namespace kestrel::admin
