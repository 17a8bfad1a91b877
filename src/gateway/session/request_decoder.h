#pragma once

#include <algorithm>
#include <optional>

#include "gateway/client_messages.h"
#include "wire/ouch_messages.h"

// Converts OUCH requests to ClientRequests, and checks the fields that need neither reference data
// nor account state. RejectReason{} means that they are valid.

namespace kestrel::gateway {

[[nodiscard]] constexpr bool is_valid_side(Side side) {
  return side == Side::kBuy || side == Side::kSell || side == Side::kSellShort ||
         side == Side::kSellShortExempt;
}

// In the next four functions, `request` is an Enter Order or a Replace Order.

/// A minimum of one share changes nothing.
[[nodiscard]] Quantity get_minimum_quantity(const auto& request) {
  return request.minimum_quantity > 1 ? request.minimum_quantity : 0;
}

/// The result has a meaning only if `request` is valid.
[[nodiscard]] ExecutionPolicy decode_policy(const auto& request) {
  using enum ExecutionPolicy::Lifetime;
  ExecutionPolicy::Terms terms{
      .lifetime = request.time_in_force == TimeInForce::kDay ? kDay : kImmediateOrCancel,
      .is_post_only = request.post_only == ouch::kPostOnly,
      .is_market = ouch::is_market_price(request.price)};
  if constexpr (requires { request.cross; }) {
    if (request.cross != 'N') [[unlikely]] {
      terms.cross = static_cast<CrossType>(ouch::kCrossCodes.find(request.cross) & 3);
    }
  }
  if (get_minimum_quantity(request) == request.quantity) [[unlikely]] {
    terms.lifetime = kFillOrKill;
  }
  return ExecutionPolicy{terms};
}

/// Checks the options that make an order conditional.
[[nodiscard]] RejectReason validate_conditions(const auto& request) {
  if (get_minimum_quantity(request) != 0 &&
      (request.minimum_quantity > request.quantity ||
       request.time_in_force != TimeInForce::kImmediateOrCancel)) {
    return RejectReason::kInvalidMinimumQuantity;
  }
  const char post_only = request.post_only.value_or('N');
  const bool is_supported = post_only == 'N' || post_only == ' ' ||
                            (post_only == ouch::kPostOnly && decode_policy(request).is_supported());
  return is_supported ? RejectReason{} : RejectReason::kUnsupportedOption;
}

/// Checks the fields that Enter Order and Replace Order share.
template <typename Request>
[[nodiscard]] RejectReason validate_terms(const Request& request) {
  if (request.quantity == 0 || request.quantity > kMaxQuantity) {
    return RejectReason::kInvalidQuantity;
  }
  if (request.price == 0 ||
      (request.price > to_underlying(kMaxPrice) && !ouch::is_market_price(request.price))) {
    return RejectReason::kInvalidPrice;
  }
  if (request.time_in_force != TimeInForce::kDay &&
      request.time_in_force != TimeInForce::kImmediateOrCancel) {
    return RejectReason::kUnsupportedTimeInForce;
  }
  if (request.display != 'Y' && request.display != 'A') {
    return RejectReason::kInvalidDisplay;  // There are no hidden orders.
  }
  if (request.sweep != 'N') {
    return RejectReason::kSweepNotAllowed;
  }
  return request.unsupported_option ? RejectReason::kUnsupportedOption
                                    : validate_conditions(request);
}

[[nodiscard]] inline RejectReason validate_enter(const ouch::EnterOrder& request) {
  if (!is_valid_side(request.side)) {
    return RejectReason::kInvalidSide;
  }
  if (request.capacity != 'A' && request.capacity != 'P' && request.capacity != 'R' &&
      request.capacity != 'O') {
    return RejectReason::kInvalidCapacity;
  }
  if (request.cross != 'N' && (ouch::kCrossCodes.find(request.cross) == std::string_view::npos ||
                               get_minimum_quantity(request) != 0)) {
    return RejectReason::kInvalidCross;
  }
  return validate_terms(request);
}

[[nodiscard]] inline RejectReason validate_mass_cancel(const ouch::MassCancel& request) {
  if (request.unsupported_option) {
    return RejectReason::kUnsupportedOption;
  }
  return request.side_filter && !is_valid_side(*request.side_filter) ? RejectReason::kInvalidSide
                                                                     : RejectReason{};
}

[[nodiscard]] inline ClientRequest convert_request(const ouch::EnterOrder& request) {
  return {.type = RequestType::kEnter,
          .side = request.side,
          .policy = decode_policy(request),
          .invalid_reason = validate_enter(request),
          .requests_commit_time = request.requests_commit_time,
          .order_id = request.order_id,
          .quantity = request.quantity,
          .price = static_cast<Price>(request.price),
          .symbol = request.symbol,
          .attributes = {request.client_order_id, request.display, request.capacity},
          .minimum_quantity = get_minimum_quantity(request)};
}

[[nodiscard]] inline ClientRequest convert_request(const ouch::ReplaceOrder& request) {
  return {.type = RequestType::kReplace,
          .side = request.unchanged_side.value_or(Side{}),
          .policy = decode_policy(request),
          .invalid_reason = validate_terms(request),
          .order_id = request.order_id,
          .original_order_id = request.original_order_id,
          .quantity = request.quantity,
          .price = static_cast<Price>(request.price),
          .attributes = {request.client_order_id, request.display},
          .minimum_quantity = get_minimum_quantity(request)};
}

[[nodiscard]] inline ClientRequest convert_request(const ouch::CancelOrder& request) {
  return {.type = RequestType::kCancel, .order_id = request.order_id, .quantity = request.quantity};
}

/// A Rejected would read as the end of the order, so an invalid Modify is ignored.
[[nodiscard]] inline ClientRequest convert_request(const ouch::ModifyOrder& request) {
  return {
      .type = RequestType::kModify,
      .side = request.side,
      .invalid_reason = is_valid_side(request.side) ? RejectReason{} : RejectReason::kInvalidSide,
      .order_id = request.order_id,
      .quantity = request.quantity};
}

[[nodiscard]] inline ClientRequest convert_request(const ouch::MassCancel& request) {
  return {.type = RequestType::kMassCancel,
          .side = request.side_filter.value_or(Side{}),
          .has_symbol = request.symbol != ouch::kBlankSymbol,
          .invalid_reason = validate_mass_cancel(request),
          .order_id = request.order_id,
          .symbol = request.symbol,
          .attributes = {ouch::kBlankClientOrderId},
          .firm = request.firm};
}

template <char Type>
[[nodiscard]] ClientRequest convert_request(const ouch::OrderEntryControl<Type>& request) {
  return {.type = RequestType::kUnsupported,
          .invalid_reason = RejectReason::kUnsupportedRequest,
          .order_id = request.order_id,
          .attributes = {ouch::kBlankClientOrderId}};
}

}  // namespace kestrel::gateway
