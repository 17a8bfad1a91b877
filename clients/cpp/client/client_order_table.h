#pragma once

#include <utility>
#include <vector>

#include "core/probing_table.h"
#include "wire/ouch_messages.h"

namespace kestrel {

/// An open order, or a numbered request that has no reply yet and may have to be resent.
struct ClientOrder {
  enum class State : std::uint8_t { kOpen, kPendingEnter, kPendingReplace, kPendingMassCancel };

  ouch::EnterOrder terms;  // A mass cancel uses symbol and side, with Side{} for both sides.
  State state = State::kOpen;
  Side modified_side{};                   // Of the newest Modify; Side{} once confirmed.
  bool has_overlapping_modifies = false;  // A side change followed one that was unanswered.
  bool is_provisional = false;  // Known only from a restatement that has not been delivered.
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;         // Of the replace chain.
  Quantity cancel_quantity = UINT32_MAX;  // The lowest open quantity that a cancel has requested.
  // The pending replaces of one order form a singly linked list; OrderId{} ends it.
  OrderId original_order_id{};
  OrderId first_replace_id{};
  OrderId next_replace_id{};
  bool has_ambiguous_execution = false;  // A restated one may be of another order with this id.
  bool may_precede_open = false;         // Older than System Event S, and not accepted after it.
  bool precedes_other_client = false;    // Until a restatement identifies it by its reference.
  Side sent_side{};  // Once every sent Modify has applied; Side{} for terms.side.
  std::uint32_t unanswered_side_change_count = 0;  // Sent in the current session.
  std::uint64_t order_reference = 0;  // Unique across days; 0 until the order is answered.

  void record_sent_side(Side side) {
    unanswered_side_change_count += side != (sent_side == Side{} ? terms.side : sent_side) ? 1 : 0;
    sent_side = side;
  }
  /// `side` is that of a Modified.
  void apply_reported_side(Side side) {
    if (std::exchange(terms.side, side) == side) {
      return;
    }
    // No single change leads from `side` to itself, so the gateway has merged the last two.
    if (unanswered_side_change_count <= (side == sent_side ? 2 : 1)) {
      unanswered_side_change_count = 0;
      sent_side = side;
    } else {
      --unanswered_side_change_count;
    }
  }

  /// Call when the gateway has reported terms.side. A resend could undo another login's Modify.
  void clear_confirmed_modify() {
    if (!has_pending_side_change()) {
      modified_side = Side{};
    }
  }

  /// After an interrupted restatement, sent_side is newer than terms.side.
  [[nodiscard]] bool has_pending_side_change() const {
    return unanswered_side_change_count > 0 ||
           (modified_side != Side{} &&
            (modified_side != terms.side || (sent_side != Side{} && sent_side != terms.side)));
  }
  [[nodiscard]] bool has_pending_cancel() const { return cancel_quantity < open_quantity; }
  [[nodiscard]] bool has_pending_reduction() const {
    return has_pending_cancel() || has_pending_side_change();
  }
  [[nodiscard]] Side get_final_side() const {
    return modified_side == Side{} ? terms.side : modified_side;
  }
};

/// Storage for the orders of all accounts of a session. The entry freed last is reused first,
/// while it is still in the cache.
struct ClientOrderPool {
  std::vector<ClientOrder> orders;
  std::vector<std::uint32_t> free_indexes;
};

/// One account's orders. An insertion into any table of the pool invalidates pointers to them.
class ClientOrderTable {
 public:
  explicit ClientOrderTable(ClientOrderPool& pool) : pool_{pool} {}

  [[nodiscard]] ClientOrder* find_order(OrderId order_id) {
    const Entry* const entry = entries_.find(order_id);
    return entry == nullptr ? nullptr : &pool_.orders[entry->pool_index];
  }

  [[nodiscard]] const ClientOrder* find_order(OrderId order_id) const {
    const Entry* const entry = entries_.find(order_id);
    return entry == nullptr ? nullptr : &pool_.orders[entry->pool_index];
  }

  /// Returns null unless `order` is a pending replace.
  [[nodiscard]] ClientOrder* find_original_order(const ClientOrder& order) {
    return order.state == ClientOrder::State::kPendingReplace ? find_order(order.original_order_id)
                                                              : nullptr;
  }

  void prefetch_id(OrderId order_id) const { entries_.prefetch(order_id); }
  /// Best called some time after prefetch_id.
  void prefetch_order(OrderId order_id) const {
    if (const Entry* const entry = entries_.find(order_id)) {
      prefetch_object(pool_.orders[entry->pool_index]);
    }
  }

  /// Keeps an existing entry with the same id. The original of a pending replace must be present.
  void insert_order(const ClientOrder& order);

  /// Marks `order` as open, and removes it from its original order's pending replaces.
  void confirm_order(ClientOrder& order);

  /// Erases `order` and, transitively, its pending replaces, which can no longer succeed. Appends
  /// the terms of those replaces to `failed_replaces`.
  void erase_order(ClientOrder& order, std::vector<ouch::EnterOrder>& failed_replaces);

  void clear();

  [[nodiscard]] std::vector<ClientOrder*> get_sorted_orders();
  [[nodiscard]] std::size_t get_order_count() const { return entries_.size(); }
  [[nodiscard]] bool has_order(OrderId order_id) const {
    return entries_.find(order_id) != nullptr;
  }
  /// Counts numbered requests without a reply, and cancels that have yet to take effect.
  [[nodiscard]] std::size_t count_unanswered_requests() const;
  /// Returns the ids of those requests, and of those cancels' orders.
  [[nodiscard]] std::vector<OrderId> list_unanswered_ids() const;
  [[nodiscard]] bool has_pending_reductions() const;
  [[nodiscard]] bool has_previous_day_entries() const;
  /// Returns whether a side change is pending beside a Replace or Mass Cancel, whose outcome
  /// depends on which came first, or beside another one of its order.
  [[nodiscard]] bool has_order_dependent_requests() const;

 private:
  struct Entry {
    OrderId id{};
    std::uint32_t pool_index = 0;
  };

  ClientOrder& get_order(OrderId order_id);
  void unlink_replace(ClientOrder& order);

  ProbingTable<Entry> entries_;
  ClientOrderPool& pool_;
};

}  // namespace kestrel
