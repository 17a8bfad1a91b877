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
  kStaleOrder = 8,
  kUnsupportedCharacteristic = 11,
  kIncorrectQuantity = 13,
  kUnknownAccount = 15,
  kOther = 99,
};

struct OrderRejection {
  OrderRejectCode code;
  std::string text;
};

/// Values of MassCancelRejectReason (532).
enum class MassCancelRejectCode : std::uint8_t {
  kNotSupported = 0,
  kInvalidSecurity = 1,
  kOther = 99,
};

struct MassCancelRejection {
  MassCancelRejectCode code;
  std::string text;
};

/// The only values that a login's requests may have in these fields.
struct ExpectedValues {
  std::string account;
  std::string currency;
};

/// Validates a NewOrderSingle or OrderCancelReplaceRequest. The result has no ids. It is never
/// malformed for OUCH, which would cancel the original of a replace.
[[nodiscard]] tl::expected<ouch::EnterOrder, OrderRejection> parse_order(
    const Message& request, const ExpectedValues& expected_values);

[[nodiscard]] tl::expected<void, MassCancelRejection> check_mass_cancel(
    const Message& request, const ExpectedValues& expected_values);

/// In a mass cancel, Side 2 stands for the side of the market, and so includes short sales.
[[nodiscard]] bool matches_side_filter(Side side, const Message& filter);

[[nodiscard]] bool matches_filter(const Order& order, const Message& filter);

/// Returns the value of Side (54).
[[nodiscard]] std::string format_side(Side side);

[[nodiscard]] OrderRejection convert_reject_reason(RejectReason reason);

}  // namespace kestrel::fix
