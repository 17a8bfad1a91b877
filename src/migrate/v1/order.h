#pragma once

#include <cstdint>

namespace kestrel::v1 {

// Enumerators that reach clients have their OUCH 5.0 values.

enum class Side : char { kBuy = 'B', kSell = 'S', kSellShort = 'T', kSellShortExempt = 'E' };
enum class TimeInForce : char { kDay = '0', kImmediateOrCancel = '3' };
enum class Liquidity : char { kAdded = 'A', kRemoved = 'R' };

/// What an engine does when an order would execute against an order of the same account.
enum class SelfTradePrevention : std::uint8_t { kOff, kCancelNewest, kCancelOldest };

enum class CancelReason : char {
  kUser = 'U',
  kImmediateOrCancel = 'I',
  kExpired = 'T',      // End of the trading day.
  kSupervisory = 'S',  // Kill switch or a risk desk's mass cancel.
  kSystem = 'Z',       // Cancel-on-disconnect or an invalid replace.
  kSelfTrade = 'Q',
  kReservePrice = 'K',  // The next execution would exceed the order's reserve price.
};

enum class RejectReason : std::uint16_t {
  kMarketClosed = 0x02,
  kInvalidDisplay = 0x03,
  kHalted = 0x07,
  kSweepNotAllowed = 0x08,
  kInvalidSide = 0x09,
  kAccountNotAuthorized = 0x0C,  // UserRefIdx selects no account of this login.
  kInvalidQuantity = 0x13,
  kInvalidCross = 0x14,
  kReplaceNotAllowed = 0x15,
  kUnknownSymbol = 0x17,
  kInvalidPrice = 0x1D,
  kInsufficientBalance = 0x20,
  kRestrictedSymbol = 0x22,
  kOutsidePriceBand = 0x26,
  kMessageRateLimit = 0x29,
  kOrderNotionalLimit = 0x30,
  kOrderQuantityLimit = 0x31,
  // Kestrel extensions.
  kUnavailable = 0x100,  // A hold or login timed out.
  kStreamGap = 0x101,    // The balance is unknown until a gap is repaired.
  kOverloaded = 0x102,   // A queue on the order path is full.
  kStaleEpoch = 0x103,   // Another gateway owns the account.
  kAccountKilled = 0x104,
  kOpenOrderLimit = 0x105,
  kInvalidTick = 0x106,
  kUnsupportedOption = 0x107,
  kUnsupportedTimeInForce = 0x108,
  kInvalidCapacity = 0x109,
  kUnsupportedRequest = 0x10A,
  kInvalidOrderId = 0x10B,  // UserRefNum is 0.
};

[[nodiscard]] constexpr bool is_buy(Side side) { return side == Side::kBuy; }

}  // namespace kestrel::v1
