#pragma once

#include <cstddef>

#include "wire/order_messages.h"

// Layouts from before RuleVersion::kRelease040. No node sends them, but stored logs have the
// request and must replay to the response.

namespace kestrel {

struct SupersededEnterRequest {
  MessageType type = MessageType::kSupersededEnterRequest;
  Quantity quantity : kQuantityBitCount = 0;
  PackedSide side : 2 {};
  SelfTradePrevention self_trade_prevention : 2 {};
  AccountId account_id{};
  OrderId order_id{};
  InstrumentId instrument_id{};
  EpochTag epoch;
  Price price : kPriceBitCount{};
  bool is_immediate_or_cancel : 1 = false;
  Price reserve_price{};
  OrderAttributes attributes;

  /// Keeps `type`, which the last response names.
  [[nodiscard]] EnterRequest convert_request() const {
    return EnterRequest{.type = type,
                        .quantity = quantity,
                        .side = side,
                        .self_trade_prevention = self_trade_prevention,
                        .account_id = account_id,
                        .order_id = order_id,
                        .instrument_id = instrument_id,
                        .epoch = epoch,
                        .price = price,
                        .reserve_price = reserve_price,
                        .attributes = attributes,
                        .policy = is_immediate_or_cancel
                                      ? ExecutionPolicy::make_immediate_or_cancel()
                                      : ExecutionPolicy{}};
  }
};
static_assert(sizeof(SupersededEnterRequest) == 40);

/// `completed_request` and `released` have the offsets that they have in OrderResponse.
struct SupersededOrderResponse {
  MessageType type = MessageType::kSupersededOrderResponse;
  MessageType completed_request : 7 {};
  bool is_buy : 1 = false;
  EpochTag epoch;
  AccountId account_id{};
  OrderId order_id{};
  OrderId original_order_id{};
  Quantity quantity : kQuantityBitCount = 0;
  Outcome outcome : 3 {};
  std::uint16_t code : 9 = 0;
  Price price{};
  Money released;
  std::uint64_t reference = 0;

  [[nodiscard]] static SupersededOrderResponse from_response(const OrderResponse& response) {
    const bool has_price =
        response.outcome == Outcome::kExecuted || response.outcome == Outcome::kCanceled;
    return SupersededOrderResponse{
        .completed_request = response.completed_request,
        .is_buy = response.is_buy,
        .epoch = response.epoch,
        .account_id = response.account_id,
        .order_id = response.order_id,
        .original_order_id = has_price ? OrderId{} : response.get_original_order_id(),
        .quantity = response.quantity,
        .outcome = response.outcome,
        .code = response.code,
        .price = has_price ? response.get_price() : Price{},
        .released = response.released,
        .reference = response.reference};
  }
};
static_assert(sizeof(SupersededOrderResponse) == sizeof(OrderResponse) &&
              offsetof(SupersededOrderResponse, released) == offsetof(OrderResponse, released));

// As for EnterRequest.
template <>
consteval bool check_any_bytes_are_valid<SupersededEnterRequest>() {
  return true;
}
template <>
consteval bool check_any_bytes_are_valid<SupersededOrderResponse>() {
  return true;
}

}  // namespace kestrel
