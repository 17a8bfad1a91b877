#pragma once

#include <optional>

#include "core/order.h"
#include "core/reference_data.h"
#include "stream/account_ledger.h"

namespace kestrel {

/// `price` is in 1..kMaxPrice and `quantity` is at most kMaxQuantity.
struct OrderTerms {
  Side side{};
  Price price{};
  Quantity quantity = 0;
};

[[nodiscard]] inline std::optional<RejectReason> check_instrument_rules(
    const OrderTerms& terms, const Instrument& instrument) {
  if (instrument.is_halted) {
    return RejectReason::kHalted;
  }
  if (to_underlying(terms.price) % to_underlying(instrument.tick_size) != 0) {
    return RejectReason::kInvalidTick;
  }
  if (terms.price < instrument.lower_band || terms.price > instrument.upper_band) {
    return RejectReason::kOutsidePriceBand;
  }
  return std::nullopt;
}

/// Checks the limits that do not depend on the account's other orders.
[[nodiscard]] inline std::optional<RejectReason> check_account_limits(const OrderTerms& terms,
                                                                      InstrumentId instrument_id,
                                                                      const AccountLedger& ledger) {
  const AccountLimits& limits = ledger.limits;
  if (ledger.restricted_count != 0 && ledger.is_restricted(instrument_id)) {
    return RejectReason::kRestrictedSymbol;
  }
  if (limits.max_order_quantity != 0 && terms.quantity > limits.max_order_quantity) {
    return RejectReason::kOrderQuantityLimit;
  }
  if (limits.max_order_notional != Money{} &&
      compute_notional(terms.price, terms.quantity) > limits.max_order_notional) {
    return RejectReason::kOrderNotionalLimit;
  }
  return std::nullopt;
}

}  // namespace kestrel
