#pragma once

#include "engine/account_table.h"
#include "engine/order_store.h"

namespace kestrel {

/// Removes up to kPrefetchBatchSize messages from `messages` and returns them. Starts loading the
/// accounts and orders that they will touch, and changes none.
[[nodiscard]] Bytes prefetch_requests(Bytes& messages, const EngineAccountTable& accounts,
                                      const OrderStore& orders);

}  // namespace kestrel
