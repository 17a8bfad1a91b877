#pragma once

#include <span>

#include "engine/account_table.h"
#include "engine/order_store.h"

namespace kestrel {

/// Copies a value from `address`. The caller has validated the size of its message.
template <WireValue Value>
[[nodiscard]] Value load_unaligned(const std::byte* address) {
  return load_value<Value>({address, sizeof(Value)});
}

/// Starts loading the accounts and orders that the first kPrefetchBatchSize messages of `commands`
/// will touch. Each command holds whole messages. Returns the number of those messages.
std::size_t prefetch_requests(std::span<const Bytes> commands, const EngineAccountTable& accounts,
                              const OrderStore& orders);

}  // namespace kestrel
