#include "wire/ouch.h"

#include <string_view>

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

bool detail::is_neutral_option(OptionTag tag, Bytes value) {
  using namespace std::string_view_literals;
  using enum OptionTag;
  const std::string_view text{reinterpret_cast<const char*>(value.data()), value.size()};
  switch (tag) {
    case kFirm:  // A label, which an order's terms do not include. So is kLocateBroker.
    case kLocateBroker:
      return text.size() == sizeof(Firm);
    case kMinQuantity:
      return text == "\0\0\0\0"sv || text == "\0\0\0\1"sv;
    case kMaxFloor:
    case kPegOffset:
    case kDiscretionPegOffset:
    case kRandomReserves:
    case kExpireTime:
      return text == "\0\0\0\0"sv;
    case kDiscretionPrice:
      return text == "\0\0\0\0\0\0\0\0"sv;
    case kGroupId:
    case kSelfMatchGroup:
      return text == "\0\0"sv || (tag == kSelfMatchGroup && text == "  ");
    case kRoute:
      return text == "    ";
    case kPriceType:
    case kDiscretionPriceType:
      return text == "L" || text == " ";
    case kCustomerType:
    case kPostOnly:
    case kTradeNow:
      return text == "N" || text == " ";
    case kSharesLocated:
      return text == "N" || text == "Y" || text == " ";
    case kHandleInstructions:
      return text == " ";
    case kSelfMatchStrategy:
      return text == "*" || text == " ";
    default:
      return false;
  }
}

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

const char* get_cancel_reason_name(CancelReason reason) {
  switch (reason) {
    case CancelReason::kUser:
      return "user";
    case CancelReason::kImmediateOrCancel:
      return "immediate_or_cancel";
    case CancelReason::kExpired:
      return "expired";
    case CancelReason::kSupervisory:
      return "supervisory";
    case CancelReason::kSystem:
      return "system";
    case CancelReason::kSelfTrade:
      return "self_trade";
    case CancelReason::kReservePrice:
      return "reserve_price";
    case CancelReason::kPriceBand:
      return "price_band";
    case CancelReason::kPostOnly:
      return "post_only";
    case CancelReason::kHalted:
      return "halted";
  }
  return "unknown";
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
    case RejectReason::kInvalidMinimumQuantity:
      return "invalid_minimum_quantity";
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
    case RejectReason::kPositionLimit:
      return "position_limit";
    case RejectReason::kEngineNotAllowed:
      return "engine_not_allowed";
    case RejectReason::kFirmSuspended:
      return "firm_suspended";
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
    case RejectReason::kCallInProgress:
      return "call_in_progress";
    case RejectReason::kCrossInProgress:
      return "cross_in_progress";
    case RejectReason::kOutcomeUnknown:
      return "outcome_unknown";
  }
  return "unknown";
}

}  // namespace kestrel::ouch
