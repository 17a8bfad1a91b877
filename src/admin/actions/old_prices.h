#pragma once

#include "admin/api/call.h"

namespace kestrel::admin {

/// Supplies the last prices of the sequencer's UnpricedTrades from the trade journal, once. An
/// action that makes reference prices count calls it first. A search that its request's timeout
/// ends continues with the next call.
[[nodiscard]] ApiResult<> supply_old_prices(Call& call);

}  // namespace kestrel::admin
