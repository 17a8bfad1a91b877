#pragma once

#include "engine/auctioneer.h"
#include "engine/scan_budgets.h"

namespace kestrel {

/// Matches the orders that have a condition: post-only, a minimum quantity, a market order's
/// collar, a volatility band or an auction. Plain orders go to the Matcher directly, and so pay for
/// none of them.
class ConditionalMatcher {
 public:
  ConditionalMatcher(const OrderStore& orders, const MarketTable& market, StatusTable& statuses,
                     Auctioneer& auctioneer, Matcher& matcher, ScanBudgets& scan_budgets,
                     StepQueue& steps)
      : orders_{orders},
        market_{market},
        statuses_{statuses},
        auctioneer_{auctioneer},
        matcher_{matcher},
        scan_budgets_{scan_budgets},
        steps_{steps} {}

  void set_rule_version(RuleVersion version) { rule_version_ = version; }

  /// As Matcher::match_order. `minimum_quantity` is 0 for none.
  void match_order(Taker taker, Quantity minimum_quantity);

 private:
  [[nodiscard]] OrderIndex find_best_maker(const Taker& taker) const {
    return orders_.get_levels().find_best_order(taker.key.get_opposite().book_index);
  }
  /// Returns the limit of a market order.
  [[nodiscard]] PriceLevels::Key compute_collar(const Taker& taker) const;
  /// Sweeps if that would execute `minimum_quantity`, and otherwise cancels the order.
  void match_minimum(const Taker& taker, PriceRange band, Quantity minimum_quantity);
  [[nodiscard]] bool can_reach_maker(const Taker& taker, const Order& maker) const;
  /// Returns whether meeting `maker` would be a match outside the volatility band `band`.
  [[nodiscard]] bool leaves_band(const Taker& taker, const Order& maker, PriceRange band) const;
  /// A match outside the volatility band `band` starts a call instead.
  void sweep_book(const Taker& taker, PriceRange band);
  void interrupt_sweep(const Taker& taker, PriceRange band);

  const OrderStore& orders_;
  const MarketTable& market_;
  StatusTable& statuses_;
  Auctioneer& auctioneer_;
  Matcher& matcher_;
  ScanBudgets& scan_budgets_;
  StepQueue& steps_;
  RuleVersion rule_version_ = kCurrentRuleVersion;
};

}  // namespace kestrel
