#pragma once

#include "engine/account_table.h"
#include "engine/order_store.h"

namespace kestrel {

/// Copies a value from `address`. The caller has validated the size of its message.
template <WireValue Value>
[[nodiscard]] Value load_unaligned(const std::byte* address) {
  return load_value<Value>({address, sizeof(Value)});
}

/// Up to kPrefetchBatchSize messages from a gateway.
class RequestBatch {
 public:
  /// Replaces the batch with whole messages that it removes from `messages`. Starts loading the
  /// accounts and orders that they will touch, and changes none.
  void read_and_prefetch(Bytes& messages, const EngineAccountTable& accounts,
                         const OrderStore& orders);

  [[nodiscard]] std::span<const std::byte* const> get_messages() const {
    return {messages_.data(), size_};
  }

 private:
  std::array<const std::byte*, kPrefetchBatchSize> messages_;
  std::size_t size_ = 0;
};

}  // namespace kestrel
