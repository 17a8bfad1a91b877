#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <queue>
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

  /// Keeps only the retained shares, because the held requests outlast an epoch.
  void start_epoch() {
    std::ranges::fill(fence_replies_, FenceReply{});
    counts_.clear();
  }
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
  /// Counts `quantity` shares of `order`, which the reduction at `position` has removed, for the
  /// held requests that it has overtaken.
  void retain_shares(const Order& order, Quantity quantity, RequestPosition position) {
    retained_counts_[order.instrument_id][is_buy(order.side)] += quantity;
    retained_shares_.push({position, order.instrument_id, is_buy(order.side), quantity});
  }
  /// `oldest_position` is that of the oldest undecided request.
  void release_retained_shares(RequestPosition oldest_position) {
    for (; !retained_shares_.empty() && !is_later(retained_shares_.top().position, oldest_position);
         retained_shares_.pop()) {
      const RetainedShares& shares = retained_shares_.top();
      retained_counts_[shares.instrument_id][shares.is_buy] -= shares.quantity;
    }
  }
  /// The orders and executions of the previous day no longer count.
  void start_day() {
    counts_.clear();
    retained_shares_ = {};
    retained_counts_.clear();
  }

  /// Returns whether `added_quantity` more shares on the side `is_buy` stay within `max_quantity`.
  [[nodiscard]] bool fits_limit(InstrumentId instrument_id, bool is_buy, Position fenced_position,
                                std::int64_t added_quantity, std::uint32_t max_quantity) const {
    const auto find_count = [&](const CountTable& counts) {
      const auto entry = counts.find(instrument_id);
      return entry == counts.end() ? 0 : entry->second[is_buy];
    };
    const std::int64_t count =
        find_count(counts_) + (retained_shares_.empty() ? 0 : find_count(retained_counts_));
    return count + (is_buy ? 1 : -1) * fenced_position.get_net_quantity() + added_quantity <=
           max_quantity;
  }

 private:
  using Counts = std::array<std::int64_t, 2>;  // For sells, and for buys.
  using CountTable = boost::unordered_flat_map<InstrumentId, Counts>;

  struct RetainedShares {
    RequestPosition position = 0;
    InstrumentId instrument_id{};
    bool is_buy = false;
    Quantity quantity = 0;

    /// Puts the earliest position at the top of the queue.
    bool operator<(const RetainedShares& other) const { return is_later(position, other.position); }
  };

  [[nodiscard]] static bool is_later(RequestPosition position, RequestPosition other) {
    return static_cast<std::int32_t>(position - other) > 0;
  }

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
  CountTable counts_;
  std::priority_queue<RetainedShares> retained_shares_;
  CountTable retained_counts_;  // Their sums.
};

}  // namespace kestrel::gateway
