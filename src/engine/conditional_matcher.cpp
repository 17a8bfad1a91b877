#include "engine/conditional_matcher.h"

#include <algorithm>

namespace kestrel {

void ConditionalMatcher::match_order(Taker taker, Quantity minimum_quantity) {
  const InstrumentId instrument_id = taker.order.instrument_id;
  if (taker.order.open_quantity > 0 && statuses_.must_wait(instrument_id, taker.policy)) {
    return matcher_.hide_order(taker);
  }
  if (taker.policy.is_post_only() && matcher_.has_maker(taker)) {
    return matcher_.finish_order(taker, CancelReason::kPostOnly);
  }
  if (taker.policy.is_market()) {
    taker.key = compute_collar(taker);
  }
  const Quantity open_quantity = taker.order.open_quantity;
  minimum_quantity = taker.policy.get_lifetime() == ExecutionPolicy::Lifetime::kFillOrKill
                         ? open_quantity
                         : std::min(minimum_quantity, open_quantity);
  const PriceRange band = matcher_.has_maker(taker)
                              ? statuses_.update_volatility_band(instrument_id, taker.time)
                              : PriceRange{};
  if (minimum_quantity > 0) {
    match_minimum(taker, band, minimum_quantity);
  } else {
    sweep_book(taker, band);
  }
}

PriceLevels::Key ConditionalMatcher::compute_collar(const Taker& taker) const {
  const InstrumentId instrument_id = taker.order.instrument_id;
  const InstrumentRules& rules = market_.get_rules(instrument_id);
  const PriceRange collar =
      PriceRange::around(orders_.read_order(find_best_maker(taker)).price,
                         statuses_.get_rules(instrument_id).market_collar_bps);
  const PriceRange band = rules.get_band().round_inward(rules.tick_size);
  const PriceRange limits = collar.round_inward(rules.tick_size);
  const bool is_bid = is_buy(taker.order.side);
  return orders_.get_levels().make_key(
      instrument_id, is_bid,
      is_bid ? std::min(limits.upper, band.upper) : std::max(limits.lower, band.lower));
}

// It must count exactly what sweep_book would execute.
void ConditionalMatcher::match_minimum(const Taker& taker, PriceRange band,
                                       Quantity minimum_quantity) {
  steps_.run_step([this, taker, band, missing_quantity = minimum_quantity,
                   index = find_best_maker(taker), maker_count = std::uint64_t{0}]() mutable {
    const Order& maker = orders_.read_order(index);
    const SelfTradePrevention prevention = maker.account_index == taker.order.account_index
                                               ? taker.self_trade_prevention
                                               : SelfTradePrevention::kOff;
    const bool is_skipped = prevention == SelfTradePrevention::kCancelOldest;
    if (index == kNoOrder || !can_reach_maker(taker, maker) || leaves_band(taker, maker, band) ||
        prevention == SelfTradePrevention::kCancelNewest ||
        (!is_skipped && maker.price > taker.reserve_price)) {
      scan_budgets_.add_scan(taker.order.account_index, maker_count);
      matcher_.finish_order(taker, CancelReason::kImmediateOrCancel);
      return true;
    }
    missing_quantity -= is_skipped ? 0 : std::min(missing_quantity, maker.open_quantity);
    if (missing_quantity == 0) {
      sweep_book(taker, band);
      return true;
    }
    ++maker_count;
    index = orders_.get_levels().find_next_order(orders_.get_node(index));
    return false;
  });
}

bool ConditionalMatcher::can_reach_maker(const Taker& taker, const Order& maker) const {
  return orders_.make_key(maker).rank <= taker.key.get_opposite().rank;
}

bool ConditionalMatcher::leaves_band(const Taker& taker, const Order& maker,
                                     PriceRange band) const {
  const bool is_match_prevented = maker.price > taker.reserve_price ||
                                  (maker.account_index == taker.order.account_index &&
                                   taker.self_trade_prevention != SelfTradePrevention::kOff);
  return !band.contains(maker.price) &&
         (!is_match_prevented || rule_version_ < RuleVersion::kRelease041);
}

void ConditionalMatcher::sweep_book(const Taker& taker, PriceRange band) {
  steps_.run_step([this, taker, band] {
    const auto can_match = [&] {
      return matcher_.has_maker(taker) &&
             !leaves_band(taker, orders_.read_order(find_best_maker(taker)), band);
    };
    std::optional<CancelReason> cancel_reason;
    if (can_match()) {
      cancel_reason = matcher_.match_best_order(taker);
      if (!cancel_reason && can_match()) {
        return false;
      }
    }
    if (!cancel_reason && matcher_.has_maker(taker)) {
      interrupt_sweep(taker, band);
      return true;
    }
    if (!cancel_reason && taker.policy.is_market() && find_best_maker(taker) != kNoOrder) {
      cancel_reason = CancelReason::kReservePrice;  // OUCH has this code for a market collar.
    }
    matcher_.finish_order(taker, cancel_reason);
    return true;
  });
}

void ConditionalMatcher::interrupt_sweep(const Taker& taker, PriceRange band) {
  auctioneer_.start_volatility_call(taker.order.instrument_id, band);
  if (taker.policy.can_rest()) {
    matcher_.hide_order(taker);
  } else {
    matcher_.finish_order(taker, CancelReason::kImmediateOrCancel);
  }
}

}  // namespace kestrel
