#pragma once

#include <array>
#include <cstdint>

#include "core/flag.h"
#include "core/money.h"
#include "core/padded_text.h"
#include "migrate/v1/message_type.h"
#include "migrate/v1/order.h"

// Messages on the channel between a gateway and an engine.

namespace kestrel::v1 {

// The most frequent messages use bit-fields, because three replicas journal each request.
inline constexpr int kEpochBitCount = 56;
inline constexpr int kQuantityBitCount = 24;
static_assert(get_generation_base(UINT8_MAX) >> kEpochBitCount == 0 &&
              kMaxQuantity >> kQuantityBitCount == 0);

/// Client fields that an engine stores only to restate them.
struct OrderAttributes {
  ClientOrderId client_order_id{};
  char display = 'Y';
  char capacity = 'P';
};

/// The gateway has reserved `reserve_price` * `quantity`.
struct EnterRequest {
  MessageType type = MessageType::kEnterRequest;
  TimeInForce time_in_force = TimeInForce::kDay;
  InstrumentId instrument_id{};
  AccountId account_id{};
  Epoch epoch : kEpochBitCount{};
  SelfTradePrevention self_trade_prevention : 8 {};
  OrderId order_id{};
  Quantity quantity : kQuantityBitCount = 0;
  Side side : 8 {};
  Price price{};
  Price reserve_price{};  // At least `price`; equal to it for a buy.
  OrderAttributes attributes;
};
static_assert(sizeof(EnterRequest) == 48);

/// The gateway has reserved `additional_reserved`. The engine rejects the request with
/// kReplaceNotAllowed unless that amount and the original order's remaining reservation cover
/// `reserve_price` * the new open quantity.
struct ReplaceRequest {
  MessageType type = MessageType::kReplaceRequest;
  std::uint8_t padding = 0;
  TimeInForce time_in_force = TimeInForce::kDay;
  SelfTradePrevention self_trade_prevention{};
  AccountId account_id{};
  Epoch epoch{};
  OrderId order_id{};
  OrderId original_order_id{};
  Quantity quantity = 0;  // Caps the chain: includes what it has already executed.
  Price price{};
  Price reserve_price{};
  std::uint32_t tail_padding = 0;
  Money additional_reserved;
  OrderAttributes attributes;
};

struct CancelRequest {
  MessageType type = MessageType::kCancelRequest;
  CancelReason reason = CancelReason::kUser;
  std::uint16_t padding = 0;
  AccountId account_id{};
  Epoch epoch{};
  OrderId order_id{};
  Quantity quantity = 0;  // The open quantity to leave.
};

struct MassCancelRequest {
  MessageType type = MessageType::kMassCancelRequest;
  CancelReason reason = CancelReason::kUser;
  InstrumentId instrument_id = kNoInstrument;  // kNoInstrument selects all.
  AccountId account_id{};
  Epoch epoch{};
  OrderId order_id{};  // The number that the request uses up; 0 for none.
  Side side{};         // Side{} selects all.
  std::array<std::uint8_t, 3> padding{};
};

struct FenceRequest {
  MessageType type = MessageType::kFenceRequest;
  Flag cancel_on_disconnect = false;  // Cancel the account's orders if this channel closes.
  Flag is_sessionless = false;        // The account was acquired for a withdrawal.
  std::uint8_t padding = 0;
  AccountId account_id{};
  Epoch epoch{};
};

/// Each comment names the OrderResponse fields that the outcome sets.
enum class Outcome : std::uint8_t {
  kAccepted,  // quantity; reference is the order reference number.
  kReplaced,  // original_order_id; quantity now open, before any execution; reference.
  kExecuted,  // quantity, price; reference is the match number; code is the Liquidity.
  kCanceled,  // quantity removed; code is the CancelReason.
  kRejected,  // code is the RejectReason. Any request, a fence too, can get kStaleEpoch.
  kIgnored,   // The request changed nothing, or a mass cancel has finished.
};

/// A committed change to an order. It has the epoch of the account's current fence and goes to
/// that fence's gateway; only a kStaleEpoch reject echoes the request's epoch to its sender.
struct OrderResponse {
  MessageType type = MessageType::kOrderResponse;
  Outcome outcome{};
  std::uint16_t code = 0;
  AccountId account_id{};
  Epoch epoch{};
  OrderId order_id{};
  OrderId original_order_id{};  // Also set when a replace is rejected or ignored.
  Quantity quantity : kQuantityBitCount = 0;
  /// Set on the last response to each request, to the type of that request; else MessageType{}.
  MessageType completed_request : 8 {};
  Price price{};
  Money released;  // To subtract from net_reserved, whatever the outcome.
  std::uint64_t reference = 0;
};
static_assert(sizeof(OrderResponse) == 48);

/// One of the resting orders that precede a FenceReply.
struct OpenOrder {
  MessageType type = MessageType::kOpenOrder;
  Side side{};
  InstrumentId instrument_id{};
  AccountId account_id{};
  Epoch epoch{};
  OrderId order_id{};
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;  // Of its replace chain.
  Price price{};                   // Also its reserve price.
  std::uint64_t order_reference = 0;
  OrderAttributes attributes;
};

struct FenceReply {
  MessageType type = MessageType::kFenceReply;
  std::array<std::uint8_t, 3> padding{};
  AccountId account_id{};
  Epoch epoch{};
  MoneyCounter net_reserved;
  std::uint64_t execution_count = 0;  // The account's trade reports at this engine, ever.
  MatchNumber last_match_number{};    // Of the newest of them; 0 for none.
  OrderId highest_order_id{};
  std::uint32_t tail_padding = 0;
};

}  // namespace kestrel::v1

// Clang cannot evaluate this check on bit-fields. Neither struct has a `bool`.
template <>
consteval bool kestrel::check_any_bytes_are_valid<kestrel::v1::EnterRequest>() {
  return true;
}
template <>
consteval bool kestrel::check_any_bytes_are_valid<kestrel::v1::OrderResponse>() {
  return true;
}
