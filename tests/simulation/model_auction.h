#pragma once

#include <vector>

#include "simulation/ground_truth.h"
#include "support/naive_auction.h"

namespace kestrel::simulation {

/// A priced auction, against which the engine's steps are checked. Until one of its orders is
/// reduced, its matches are the naive auction's. After that, only its marginal orders may differ.
class ModelAuction {
 public:
  /// `terms` has no orders. `orders` take part, oldest first.
  ModelAuction(const Checks& checks, NaiveAuction terms, std::vector<TrueOrder*> orders);

  [[nodiscard]] std::int64_t get_price() const { return auction_.price; }
  [[nodiscard]] const std::vector<TrueOrder*>& get_orders() const { return orders_; }
  /// Returns null unless the order takes part and is open.
  [[nodiscard]] TrueOrder* find_order(AccountId account_id, OrderId order_id) const;

  // Each of these takes orders of get_orders.

  /// Returns whether the auction cancels what it leaves of `order`.
  [[nodiscard]] bool cancels_remainder(const TrueOrder& order) const;
  [[nodiscard]] bool is_uncovered(const TrueOrder& order) const;
  /// Returns false, and records nothing, unless the rules allow the match.
  [[nodiscard]] bool try_add_match(const TrueOrder& sell, const TrueOrder& buy, Quantity quantity,
                                   std::int64_t price);

  /// A request or a control reduces an order of the instrument.
  void on_reduction() { has_reduction_ = true; }
  void check_result() const;

 private:
  [[nodiscard]] std::size_t get_index(const TrueOrder& order) const;
  [[nodiscard]] bool is_marginal(const NaiveAuction::Order& order) const;

  const Checks& checks_;
  NaiveAuction auction_;
  std::vector<TrueOrder*> orders_;
  std::vector<std::int64_t> executed_quantities_;  // Indexed like `orders_`.
  std::size_t match_count_ = 0;
  bool has_reduction_ = false;
};

}  // namespace kestrel::simulation
