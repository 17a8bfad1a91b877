#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <vector>

#include "gateway/orders/order_tracker.h"
#include "stream/positions.h"

namespace kestrel::gateway {

/// The shares that count against one account's position limits under one epoch, except for the
/// executions before its fences. For each side of an instrument, they are its open orders plus its
/// executions, less the other side's. As with NetExposure, only approvals raise a count and only
/// engine responses lower it, so lag can only overstate it.
class PositionCheck {
 public:
  explicit PositionCheck(std::size_t engine_count) : fence_replies_(engine_count) {}

  void add_fence_reply(EngineId engine_id, const FenceReply& reply) {
    fence_replies_[to_underlying(engine_id)] = reply;
  }
  [[nodiscard]] const std::vector<FenceReply>& get_fence_replies() const { return fence_replies_; }

  /// `response` is a kExecuted of today that follows its engine's fence reply.
  void add_execution(const OrderResponse& response) {
    count_execution(response.instrument_id, response.is_buy, response.quantity);
  }
  /// Likewise, for a break.
  void remove_execution(const TradeBreak& execution) {
    count_execution(execution.instrument_id, is_buy(execution.side),
                    -std::int64_t{execution.quantity});
  }
  /// Both ignore null.
  void add_open_order(const Order* order) { count_open_order(order, 1); }
  void remove_open_order(const Order* order) { count_open_order(order, -1); }
  /// The orders and executions of the previous day no longer count.
  void start_day() { counts_.clear(); }

  /// Returns whether `added_quantity` more shares on the side `is_buy` stay within `max_quantity`.
  [[nodiscard]] bool fits_limit(InstrumentId instrument_id, bool is_buy, Position fenced_position,
                                std::int64_t added_quantity, std::uint32_t max_quantity) const {
    const auto entry = counts_.find(instrument_id);
    const std::int64_t count = entry == counts_.end() ? 0 : entry->second[is_buy];
    return count + (is_buy ? 1 : -1) * fenced_position.get_net_quantity() + added_quantity <=
           max_quantity;
  }

 private:
  using Counts = std::array<std::int64_t, 2>;  // For sells, and for buys.

  void count_execution(InstrumentId instrument_id, bool is_buy, std::int64_t quantity) {
    Counts& counts = counts_[instrument_id];
    counts[is_buy] += quantity;
    counts[!is_buy] -= quantity;
  }
  void count_open_order(const Order* order, std::int64_t sign) {
    if (order != nullptr) {
      counts_[order->instrument_id][is_buy(order->side)] += sign * order->open_quantity;
    }
  }

  std::vector<FenceReply> fence_replies_;  // Of this epoch, by engine.
  boost::unordered_flat_map<InstrumentId, Counts> counts_;
};

}  // namespace kestrel::gateway
