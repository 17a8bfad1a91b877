#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <utility>

#include "core/probing_table.h"
#include "gateway/object_pool.h"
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

using OrderPool = ObjectPool<Order>;

/// One account's orders by id. Insertion and erasure invalidate references to all of them.
///
/// The orders are in the gateway's pool, so a new one takes a cached line. The object itself
/// indexes four, which are all that most accounts have, and a hash table indexes the next few
/// thousand. Growing one table for a large book would stop the gateway for milliseconds, and so
/// would returning each of its orders to the pool. The rest are therefore stored in many tables.
class OrderTable {
 public:
  static constexpr std::uint32_t kMaxPrimarySize = 2048;

  explicit OrderTable(OrderPool& pool) : pool_{pool} {}
  OrderTable(const OrderTable&) = delete;
  OrderTable& operator=(const OrderTable&) = delete;
  ~OrderTable() {
    visit_pooled_orders([this](Order& order) { pool_.destroy_object(&order); });
  }

  [[nodiscard]] const Order* find(OrderId id) const {
    const Order* const order = find_pooled_order(id);
    return order != nullptr || !overflow_ ? order : get_shard(id).find(id);
  }
  [[nodiscard]] Order* find(OrderId id) {
    return const_cast<Order*>(std::as_const(*this).find(id));
  }

  /// Starts loading what `find` reads.
  void prefetch_index(OrderId id) const {
    if (primary_.size() > 0) {
      primary_.prefetch(id);
    }
    if (overflow_) [[unlikely]] {
      get_shard(id).prefetch(id);
    }
  }
  /// Follows prefetch_index.
  void prefetch_order(OrderId id) const {
    if (const Order* const order = find_pooled_order(id)) {
      prefetch_line(order);
    }
  }

  /// `order.id` is neither 0 nor in the table.
  void insert(const Order& order) {
    KESTREL_ASSERT(order.id != OrderId{} && find_pooled_order(order.id) == nullptr,
                   "id {} is 0 or in use", order.id);
    if (const unsigned free_mask = match_inline_ids({}); free_mask != 0) {
      inline_ids_[std::countr_zero(free_mask)] = order.id;
      inline_orders_[std::countr_zero(free_mask)] = pool_.create_object(order);
    } else if (primary_.size() < kMaxPrimarySize) [[likely]] {
      primary_.insert({order.id, pool_.create_object(order)});
    } else {
      insert_overflow_order(order);
    }
  }

  /// `id` is in the table.
  void erase(OrderId id) {
    if (const unsigned mask = match_inline_ids(id); mask != 0) {
      inline_ids_[std::countr_zero(mask)] = {};
      pool_.destroy_object(std::exchange(inline_orders_[std::countr_zero(mask)], nullptr));
    } else if (const Entry* const entry = primary_.find(id)) [[likely]] {
      pool_.destroy_object(entry->order);
      primary_.erase(id);
    } else {
      get_shard(id).erase(id);
      --overflow_->size;
    }
  }

  /// `visitor` must not insert or erase.
  void visit_entries(auto&& visitor) {
    visit_pooled_orders(visitor);
    if (overflow_) {
      for (ProbingTable<Order>& shard : overflow_->shards) {
        shard.visit_entries(visitor);
      }
    }
  }

  [[nodiscard]] bool is_large() const {
    return primary_.size() >= kMaxPrimarySize || (overflow_ && overflow_->size > 0);
  }
  [[nodiscard]] std::uint32_t size() const {
    return static_cast<std::uint32_t>(kInlineCount - std::ranges::count(inline_ids_, OrderId{})) +
           primary_.size() + (overflow_ ? overflow_->size : 0);
  }

 private:
  static constexpr std::uint32_t kInlineCount = 4;
  /// Consecutive ids fill one table at a time. Otherwise all tables would grow in the same step.
  static constexpr std::uint32_t kRunLength = 256;

  struct Entry {
    OrderId id{};
    Order* order = nullptr;
  };

  struct Overflow {
    std::uint32_t size = 0;
    std::array<ProbingTable<Order>, 251> shards;  // A prime, so that ids with a stride spread too.
  };

  /// Returns a bit for each element of `inline_ids_` that equals `id`.
  [[nodiscard]] unsigned match_inline_ids(OrderId id) const {
    const __m128i matches = _mm_cmpeq_epi32(std::bit_cast<__m128i>(inline_ids_),
                                            _mm_set1_epi32(std::bit_cast<int>(id)));
    return _mm_movemask_ps(_mm_castsi128_ps(matches));
  }

  [[nodiscard]] const Order* find_pooled_order(OrderId id) const {
    if (const unsigned mask = match_inline_ids(id); mask != 0) {
      return inline_orders_[std::countr_zero(mask)];
    }
    const Entry* const entry = primary_.size() > 0 ? primary_.find(id) : nullptr;
    return entry == nullptr ? nullptr : entry->order;
  }

  void visit_pooled_orders(auto&& visitor) {
    for (Order* const order : inline_orders_) {
      if (order != nullptr) {
        visitor(*order);
      }
    }
    primary_.visit_entries([&](const Entry& entry) { visitor(*entry.order); });
  }

  [[gnu::noinline]] void insert_overflow_order(const Order& order) {
    if (!overflow_) {
      overflow_ = std::make_unique<Overflow>();
    }
    get_shard(order.id).insert(order);
    ++overflow_->size;
  }

  [[nodiscard]] ProbingTable<Order>& get_shard(OrderId id) const {
    return overflow_->shards[to_underlying(id) / kRunLength % overflow_->shards.size()];
  }

  std::array<OrderId, kInlineCount> inline_ids_{};
  std::array<Order*, kInlineCount> inline_orders_{};  // Null where the id is 0.
  ProbingTable<Entry> primary_;
  std::unique_ptr<Overflow> overflow_;
  OrderPool& pool_;
};

}  // namespace kestrel::gateway
