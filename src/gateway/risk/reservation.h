#pragma once

#include <algorithm>
#include <optional>

#include "core/money.h"
#include "gateway/risk/order_checks.h"

namespace kestrel {

struct Reservation {
  Price reserve_price{};      // An engine never executes the order above it.
  Money amount;               // To add to the exposure.
  bool is_truncated = false;  // With more available, `reserve_price` or `amount` would be higher.
  bool assumes_no_call = false;  // See ReplaceRequest.
  /// A Replace counts on what its original reserves above its limit. The end of an auction may
  /// already have released that.
  bool reuses_surplus = false;
};

/// Returns the highest price at which a sell of `quantity` may execute: that of the highest resting
/// buy there can be, unless the account's limit on an order's notional is lower.
[[nodiscard]] inline Price compute_max_sell_price(const Instrument& instrument, Quantity quantity,
                                                  const AccountLimits& limits) {
  const Money limit = limits.max_order_notional;
  if (limit != Money{} && compute_notional(instrument.highest_upper_band, quantity) > limit) {
    return static_cast<Price>(limit.units / quantity);
  }
  return instrument.highest_upper_band;
}

/// Returns the reservation of a new order, or std::nullopt if `available` does not cover its limit
/// price. A sell can execute above its limit, so it reserves at `max_sell_price`, or else at the
/// highest price that `available` covers.
[[nodiscard]] inline std::optional<Reservation> compute_reservation(const OrderTerms& terms,
                                                                    Price max_sell_price,
                                                                    Money available) {
  if (compute_notional(terms.price, terms.quantity) > available) {
    return std::nullopt;
  }
  Price price = is_buy(terms.side) ? terms.price : std::max(terms.price, max_sell_price);
  const bool is_truncated = compute_notional(price, terms.quantity) > available;
  if (is_truncated) {
    price = static_cast<Price>(available.units / terms.quantity);
  }
  return Reservation{price, compute_notional(price, terms.quantity), is_truncated};
}

/// As compute_reservation, for a replace: `amount` is in addition to what `original` has reserved.
/// Both quantities are open quantities. A replace that needs no more than `original` always fits.
[[nodiscard]] inline std::optional<Reservation> compute_replace_reservation(
    const OrderTerms& original, const OrderTerms& replacement, Price max_sell_price,
    Money available) {
  const Money spendable = std::max(available, Money{});
  const Money reusable = compute_notional(original.price, original.quantity);
  const auto total = compute_reservation(replacement, max_sell_price, spendable + reusable);
  if (!total) {
    return std::nullopt;
  }
  // Executions that race the replace lower both open quantities equally. The shortfall is linear
  // in them, so it peaks either with none or with all of `original` executed.
  const Quantity added_quantity =
      replacement.quantity - std::min(replacement.quantity, original.quantity);
  const Money peak_shortfall =
      std::max(total->amount - reusable, compute_notional(total->reserve_price, added_quantity));
  return Reservation{total->reserve_price, std::min(peak_shortfall, spendable),
                     total->is_truncated || peak_shortfall > spendable};
}

}  // namespace kestrel
