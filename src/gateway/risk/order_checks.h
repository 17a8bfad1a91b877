#pragma once

#include <optional>

#include "core/order.h"
#include "core/reference_data.h"
#include "stream/risk_settings.h"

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

/// A limit of 0 is disabled.
[[nodiscard]] inline std::optional<RejectReason> check_order_size(const OrderTerms& terms,
                                                                  Quantity max_quantity,
                                                                  Money max_notional) {
  if (max_quantity != 0 && terms.quantity > max_quantity) {
    return RejectReason::kOrderQuantityLimit;
  }
  if (max_notional != Money{} && compute_notional(terms.price, terms.quantity) > max_notional) {
    return RejectReason::kOrderNotionalLimit;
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
  return check_order_size(terms, limits.max_order_quantity, limits.max_order_notional);
}

/// Checks the state of the account's firm and the limits of the instrument.
[[nodiscard]] inline std::optional<RejectReason> check_risk_settings(const OrderTerms& terms,
                                                                     InstrumentId instrument_id,
                                                                     const AccountLedger& ledger,
                                                                     const RiskSettings& settings) {
  if (const Firm& firm = settings.get_firm(ledger.firm_id); firm.is_blocked()) {
    return firm.is_killed ? RejectReason::kAccountKilled : RejectReason::kFirmSuspended;
  }
  const InstrumentLimits limits = settings.get_instrument_limits(instrument_id);
  return check_order_size(terms, limits.max_order_quantity, limits.max_order_notional);
}

}  // namespace kestrel
