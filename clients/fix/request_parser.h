#pragma once

#include <tl/expected.hpp>

#include "fix/engine/message.h"
#include "fix/order.h"
#include "wire/ouch_messages.h"

namespace kestrel::fix {

/// Values of OrdRejReason (103).
enum class OrderRejectCode : std::uint8_t {
  kUnknownSymbol = 1,
  kExchangeClosed = 2,
  kExceedsLimit = 3,
  kUnknownOrder = 5,
  kDuplicateOrder = 6,
  kUnsupportedCharacteristic = 11,
  kIncorrectQuantity = 13,
  kUnknownAccount = 15,
  kOther = 99,
};

struct OrderRejection {
  OrderRejectCode code;
  std::string text;
};

/// Validates a NewOrderSingle or OrderCancelReplaceRequest of the login `username`. The result has
/// no ids. It is never malformed for OUCH, which would cancel the original of a replace.
[[nodiscard]] tl::expected<ouch::EnterOrder, OrderRejection> parse_order(
    const Message& request, const std::string& username);

/// Returns the value of Side (54).
[[nodiscard]] std::string format_side(Side side);

[[nodiscard]] OrderRejection convert_reject_reason(RejectReason reason);

}  // namespace kestrel::fix
