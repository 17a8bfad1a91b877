#pragma once

#include <optional>

#include "core/order.h"
#include "wire/ouch_messages.h"

// Checks of a request's fields that need neither reference data nor account state.

namespace kestrel::gateway {

[[nodiscard]] constexpr bool is_valid_side(Side side) {
  return side == Side::kBuy || side == Side::kSell || side == Side::kSellShort ||
         side == Side::kSellShortExempt;
}

/// Checks the fields that Enter Order and Replace Order share.
template <typename Request>
[[nodiscard]] std::optional<RejectReason> validate_terms(const Request& request) {
  if (request.quantity == 0 || request.quantity > kMaxQuantity) {
    return RejectReason::kInvalidQuantity;
  }
  if (request.price == 0 || request.price > to_underlying(kMaxPrice)) {
    return RejectReason::kInvalidPrice;
  }
  if (request.time_in_force != TimeInForce::kDay &&
      request.time_in_force != TimeInForce::kImmediateOrCancel) {
    return RejectReason::kUnsupportedTimeInForce;
  }
  if (request.display != 'Y' && request.display != 'N' && request.display != 'A') {
    return RejectReason::kInvalidDisplay;
  }
  if (request.sweep != 'N') {
    return RejectReason::kSweepNotAllowed;
  }
  if (request.unsupported_option) {
    return RejectReason::kUnsupportedOption;
  }
  return std::nullopt;
}

[[nodiscard]] inline std::optional<RejectReason> validate_enter(const ouch::EnterOrder& request) {
  if (!is_valid_side(request.side)) {
    return RejectReason::kInvalidSide;
  }
  if (request.capacity != 'A' && request.capacity != 'P' && request.capacity != 'R' &&
      request.capacity != 'O') {
    return RejectReason::kInvalidCapacity;
  }
  if (request.cross != 'N') {
    return RejectReason::kInvalidCross;
  }
  return validate_terms(request);
}

}  // namespace kestrel::gateway
