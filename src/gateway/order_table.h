#pragma once

#include <algorithm>
#include <cstdint>

#include "core/probing_table.h"
#include "wire/order_messages.h"

namespace kestrel::gateway {

/// An order that is open at an engine or on its way there.
struct Order {
  OrderId id{};  // 0 marks an empty slot of an OrderTable.
  InstrumentId instrument_id{};
  EngineId engine_id{};
  Side side{};
  TimeInForce time_in_force = TimeInForce::kDay;
  bool has_pending_cancel = false;
  bool has_unsent_cancel = false;  // To be sent when the pending cancel is answered.
  Price price{};
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;           // Of the whole replace chain.
  Quantity cancel_quantity = kMaxQuantity;  // The lowest open quantity that a cancel requested.
  OrderAttributes attributes;
  std::uint32_t arrival_time_us = 0;  // Monotonic, modulo 2^32; only for the latency metric.

  /// Returns an upper bound on the open quantity once the requested cancels have applied.
  [[nodiscard]] Quantity get_uncanceled_quantity() const {
    return std::min(open_quantity, cancel_quantity);
  }
};

/// One account's orders by id.
using OrderTable = ProbingTable<Order>;

}  // namespace kestrel::gateway
