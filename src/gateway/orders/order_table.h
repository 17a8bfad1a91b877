#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <utility>

#include "core/probing_table.h"
#include "wire/order_messages.h"

namespace kestrel::gateway {

/// An order that is open at an engine or on its way there.
struct alignas(64) Order {
  OrderId id{};  // 0 marks an empty slot.
  InstrumentId instrument_id{};
  EngineId engine_id{};
  Side side{};
  Price price{};
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;           // Of the whole replace chain.
  Quantity cancel_quantity = kMaxQuantity;  // The lowest open quantity that a reduction requested.
  OrderAttributes attributes;
  std::uint32_t arrival_time_us = 0;        // Monotonic, modulo 2^32; only for the latency metric.
  std::uint32_t pending_replace_count = 0;  // Unanswered Replaces of this order.
  Quantity minimum_quantity = 0;            // 0 for none.
  /// The reserve price of a sell that awaits an auction; else at most `price`. Any unanswered sell
  /// may do so, because its engine can be in a call. See Outcome::kReserved.
  Price kept_reserve_price{};
  ExecutionPolicy policy;
  Side modified_side{};             // Of the newest Modify; Side{} for none.
  bool may_take_liquidity = false;  // It is unanswered, and may execute on arrival.
  bool requests_commit_time = false;
  bool is_pending_replacement = false;  // Its Replace is unanswered.
  bool is_of_previous_day = false;
  bool has_pending_reduction = false;
  bool has_unsent_reduction = false;  // To be sent when the pending one is answered.

  /// Returns what each share reserves while the order rests.
  [[nodiscard]] Price get_reserve_price() const { return std::max(price, kept_reserve_price); }
  /// Likewise, but the lower bound while the order is unanswered.
  [[nodiscard]] Price get_certain_reserve_price() const {
    return may_take_liquidity || is_pending_replacement ? price : get_reserve_price();
  }
  // What the order will have once its requested reductions have applied.
  [[nodiscard]] Quantity get_uncanceled_quantity() const {
    return std::min(open_quantity, cancel_quantity);
  }
  [[nodiscard]] Side get_final_side() const {
    return modified_side == Side{} ? side : modified_side;
  }
};
static_assert(sizeof(Order) == 64);

/// One account's orders by id. Insertion and erasure invalidate references to all of them.
///
/// Growing one table for a large book would stop the gateway for milliseconds, so the orders beyond
/// the first few thousand are spread over many tables.
class OrderTable {
 public:
  static constexpr std::uint32_t kMaxPrimarySize = 2048;

  [[nodiscard]] const Order* find(OrderId id) const {
    const Order* const order = primary_.find(id);
    return order != nullptr || !overflow_ ? order : get_shard(id).find(id);
  }
  [[nodiscard]] Order* find(OrderId id) {
    return const_cast<Order*>(std::as_const(*this).find(id));
  }

  void prefetch(OrderId id) const {
    primary_.prefetch(id);
    if (overflow_) [[unlikely]] {
      get_shard(id).prefetch(id);
    }
  }

  /// `order.id` is neither 0 nor in the table.
  void insert(const Order& order) {
    if (primary_.size() < kMaxPrimarySize) [[likely]] {
      primary_.insert(order);
      return;
    }
    if (!overflow_) {
      overflow_ = std::make_unique<Overflow>();
    }
    get_shard(order.id).insert(order);
    ++overflow_->size;
  }

  /// `id` is in the table.
  void erase(OrderId id) {
    if (!overflow_ || primary_.find(id) != nullptr) [[likely]] {
      primary_.erase(id);
      return;
    }
    get_shard(id).erase(id);
    --overflow_->size;
  }

  /// `visitor` must not insert or erase.
  void visit_entries(auto&& visitor) {
    primary_.visit_entries(visitor);
    if (overflow_) {
      for (ProbingTable<Order>& shard : overflow_->shards) {
        shard.visit_entries(visitor);
      }
    }
  }

  [[nodiscard]] std::uint32_t size() const {
    return primary_.size() + (overflow_ ? overflow_->size : 0);
  }

 private:
  /// Consecutive ids fill one table at a time. Otherwise all tables would grow in the same step.
  static constexpr std::uint32_t kRunLength = 256;

  struct Overflow {
    std::uint32_t size = 0;
    std::array<ProbingTable<Order>, 251> shards;  // A prime, so that ids with a stride spread too.
  };

  [[nodiscard]] ProbingTable<Order>& get_shard(OrderId id) const {
    return overflow_->shards[to_underlying(id) / kRunLength % overflow_->shards.size()];
  }

  ProbingTable<Order> primary_;
  std::unique_ptr<Overflow> overflow_;
};

}  // namespace kestrel::gateway
