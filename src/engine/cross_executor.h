#pragma once

#include <functional>
#include <map>

#include "engine/matcher.h"

namespace kestrel {

/// Executes priced auctions, a few matches at a time, so that other instruments keep trading.
///
/// The price and the quantity are final from the start. So before an order is reduced, it is
/// settled: it executes, out of turn, what the auction cannot get from any other order at its
/// limit.
class CrossExecutor {
 public:
  CrossExecutor(OrderStore& orders, AuctionBook& book, Matcher& matcher, StepQueue& steps,
                const EntryTime& time)
      : orders_{orders}, book_{book}, matcher_{matcher}, steps_{steps}, time_{time} {}

  void set_rule_version(RuleVersion version) { rule_version_ = version; }

  void start_cross(InstrumentId instrument_id, CrossType type, const CrossPlan& plan);
  [[nodiscard]] bool has_cross(InstrumentId instrument_id) const {
    return crosses_.contains(instrument_id);
  }
  /// Makes one match, or else cancels or displays one remainder. Returns false if no work is left.
  bool advance_cross(InstrumentId instrument_id);
  /// Returns the number of the cross's last match. Without one, and under kRelease040, it returns
  /// the engine's.
  MatchNumber end_cross(InstrumentId instrument_id);

  /// Returns whether the resting order must be settled before it is reduced.
  [[nodiscard]] bool is_unsettled(OrderIndex index) const {
    return !crosses_.empty() && get_due_quantity(index) > 0;
  }
  /// Only adds a step. A reduction of one order can unsettle the others at its limit.
  void settle_order(OrderIndex index);
  /// Adds the step with which kRelease040 precedes a mass cancel: it settles the orders that are
  /// due before any is canceled. Later rules omit it, because it visits the account's whole book.
  void settle_account(AccountIndex account_index, std::function<bool(const Order&)> is_selected);

  /// Call it before a settled order is reduced to `remaining_quantity`.
  void on_reduction(OrderIndex index, Quantity remaining_quantity) {
    if (!crosses_.empty()) [[unlikely]] {
      reduce_surplus(index, remaining_quantity);
    }
  }

  [[nodiscard]] bool is_empty() const { return crosses_.empty(); }
  void clear() { crosses_.clear(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, crosses_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, crosses_); }

 private:
  struct Cross {
    CrossPlan plan;  // Its `quantity` is what has yet to execute.
    CrossType type{};
    Flag is_displaying =
        false;  // The displayed book has remainders, which have released their surplus.
    Flag has_last_match = false;
    std::uint8_t padding = 0;
    std::uint32_t last_match_number = 0;  // Modulo 2^32.
  };

  /// Returns null unless the order can execute in a cross that has matches left.
  [[nodiscard]] const Cross* find_cross(OrderIndex index) const;
  [[nodiscard]] Quantity get_due_quantity(OrderIndex index) const;
  void reduce_surplus(OrderIndex index, Quantity remaining_quantity);
  [[nodiscard]] bool is_uncovered(const Cross& cross, OrderIndex index) const;
  /// Matches at most `max_quantity`, or cancels the sell if it has reserved too little.
  void match_orders(Cross& cross, OrderIndex sell_index, OrderIndex buy_index,
                    Quantity max_quantity);
  /// Returns false if no remainder is left.
  bool remove_remainder(InstrumentId instrument_id, Cross& cross);

  OrderStore& orders_;
  AuctionBook& book_;
  Matcher& matcher_;
  StepQueue& steps_;
  const EntryTime& time_;  // Of the log entry that is being applied.
  RuleVersion rule_version_ = kCurrentRuleVersion;
  std::map<InstrumentId, Cross> crosses_;
};

}  // namespace kestrel
