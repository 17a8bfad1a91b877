#include "wire/ouch.h"

namespace kestrel::ouch {
namespace {

template <typename Variant>
DecodeResult<Variant> decode_variant(Bytes bytes) {
  DecodeResult<Variant> decoded;
  const auto store_message = [&](const auto& message) { *decoded = message; };
  if (const auto result = detail::Dispatcher<Variant>::decode(bytes, store_message); !result) {
    decoded = tl::unexpected{result.error()};
  }
  return decoded;
}

}  // namespace

DecodeResult<Request> decode_request(Bytes bytes) { return decode_variant<Request>(bytes); }

DecodeResult<Report> decode_report(Bytes bytes) { return decode_variant<Report>(bytes); }

const char* get_error_message(DecodeError error) {
  switch (error) {
    case DecodeError::kEmptyMessage:
      return "OUCH message is empty";
    case DecodeError::kUnknownMessageType:
      return "OUCH message type is unknown";
    case DecodeError::kTruncatedMessage:
      return "OUCH message is truncated: it is shorter than its type requires";
    case DecodeError::kAppendageLengthMismatch:
      return "OUCH appendage length differs from the number of remaining bytes";
    case DecodeError::kInvalidOptionLength:
      return "OUCH option length is 0 or exceeds the appendage";
    case DecodeError::kInvalidOptionValue:
      return "OUCH option value has the wrong size for its tag, or an engine id above 63";
  }
  return "unknown OUCH error";
}

const char* get_reject_reason_name(RejectReason reason) {
  switch (reason) {
    case RejectReason::kMarketClosed:
      return "market_closed";
    case RejectReason::kInvalidDisplay:
      return "invalid_display";
    case RejectReason::kHalted:
      return "halted";
    case RejectReason::kSweepNotAllowed:
      return "sweep_not_allowed";
    case RejectReason::kInvalidSide:
      return "invalid_side";
    case RejectReason::kAccountNotAuthorized:
      return "account_not_authorized";
    case RejectReason::kInvalidQuantity:
      return "invalid_quantity";
    case RejectReason::kInvalidCross:
      return "invalid_cross";
    case RejectReason::kReplaceNotAllowed:
      return "replace_not_allowed";
    case RejectReason::kUnknownSymbol:
      return "unknown_symbol";
    case RejectReason::kInvalidPrice:
      return "invalid_price";
    case RejectReason::kInsufficientBalance:
      return "insufficient_balance";
    case RejectReason::kRestrictedSymbol:
      return "restricted_symbol";
    case RejectReason::kOutsidePriceBand:
      return "outside_price_band";
    case RejectReason::kMessageRateLimit:
      return "message_rate_limit";
    case RejectReason::kOrderNotionalLimit:
      return "order_notional_limit";
    case RejectReason::kOrderQuantityLimit:
      return "order_quantity_limit";
    case RejectReason::kUnavailable:
      return "unavailable";
    case RejectReason::kStreamGap:
      return "stream_gap";
    case RejectReason::kOverloaded:
      return "overloaded";
    case RejectReason::kStaleEpoch:
      return "stale_epoch";
    case RejectReason::kAccountKilled:
      return "account_killed";
    case RejectReason::kOpenOrderLimit:
      return "open_order_limit";
    case RejectReason::kInvalidTick:
      return "invalid_tick";
    case RejectReason::kUnsupportedOption:
      return "unsupported_option";
    case RejectReason::kUnsupportedTimeInForce:
      return "unsupported_time_in_force";
    case RejectReason::kInvalidCapacity:
      return "invalid_capacity";
    case RejectReason::kUnsupportedRequest:
      return "unsupported_request";
    case RejectReason::kInvalidOrderId:
      return "invalid_order_id";
    case RejectReason::kExpired:
      return "expired";
    case RejectReason::kStaleControl:
      return "stale_control";
  }
  return "unknown";
}

}  // namespace kestrel::ouch
