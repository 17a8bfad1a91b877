#pragma once

#include <cstdint>

namespace kestrel {

// Enumerators that reach clients have their OUCH 5.0 values.

enum class Side : char { kBuy = 'B', kSell = 'S', kSellShort = 'T', kSellShortExempt = 'E' };
enum class TimeInForce : char { kDay = '0', kImmediateOrCancel = '3' };

/// The purpose of an auction. These values are stored.
enum class CrossType : std::uint8_t { kNone, kOpening, kClosing, kReopening };

/// The two reports of a match always differ in it. A client gets an auction's code in upper case.
enum class Liquidity : char {
  kAdded = 'A',
  kRemoved = 'R',
  kOpeningSell = 'O',
  kOpeningBuy = 'o',
  kClosingSell = 'C',
  kClosingBuy = 'c',
  kReopeningSell = 'K',
  kReopeningBuy = 'k',
};

/// In an auction, the seller takes the maker's role.
[[nodiscard]] constexpr Liquidity select_liquidity(CrossType cross, bool is_maker) {
  return Liquidity{(is_maker ? "AOCK" : "Rock")[static_cast<int>(cross) & 3]};
}
/// The maker's report directly precedes the other one.
[[nodiscard]] constexpr bool is_maker_report(Liquidity liquidity) {
  return liquidity != Liquidity::kRemoved && static_cast<char>(liquidity) < 'a';
}
[[nodiscard]] constexpr bool is_auction_report(Liquidity liquidity) {
  return liquidity != Liquidity::kAdded && liquidity != Liquidity::kRemoved;
}

/// Returns the liquidity of the match's other report.
[[nodiscard]] constexpr Liquidity get_opposite_liquidity(Liquidity liquidity) {
  if (is_auction_report(liquidity)) {
    return Liquidity{static_cast<char>(static_cast<char>(liquidity) ^ ('a' - 'A'))};
  }
  return liquidity == Liquidity::kAdded ? Liquidity::kRemoved : Liquidity::kAdded;
}

/// What an engine does when an order would execute against an order of the same account.
enum class SelfTradePrevention : std::uint8_t { kOff, kCancelNewest, kCancelOldest };

/// An account's broken executions in this generation, modulo 2^16.
using BreakCount = std::uint16_t;

enum class CancelReason : char {
  kUser = 'U',
  kImmediateOrCancel = 'I',
  kExpired = 'T',      // End of the trading day.
  kSupervisory = 'S',  // Kill switch or a risk desk's mass cancel.
  kSystem = 'Z',       // Cancel-on-disconnect or an invalid replace.
  kSelfTrade = 'Q',
  kReservePrice = 'K',  // It would execute above its reserve price, or beyond a market collar.
  kPriceBand = 'D',     // A new band lies below a buy or above a sell.
  kPostOnly = 'G',      // It would have taken liquidity.
  kHalted = 'H',
};

enum class RejectReason : std::uint16_t {
  kMarketClosed = 0x02,
  kInvalidDisplay = 0x03,
  kHalted = 0x07,
  kSweepNotAllowed = 0x08,
  kInvalidSide = 0x09,
  kAccountNotAuthorized = 0x0C,  // UserRefIdx selects no account of this login.
  kInvalidMinimumQuantity = 0x0D,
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
  kInvalidOrderId = 0x10B,   // UserRefNum is 0.
  kExpired = 0x10C,          // The engine did not log the order within its deadline.
  kStaleControl = 0x10D,     // The order was checked before a newer control or market open.
  kOutcomeUnknown = 0x10E,   // The resend of an order that is not live, but may have executed.
  kCallInProgress = 0x118,   // Nothing executes on arrival during a call.
  kCrossInProgress = 0x119,  // The instrument's auction is executing.
  kPositionLimit = 0x120,
  kFirmSuspended = 0x128,
  kEngineNotAllowed = 0x130,  // The instrument's engine is outside the account's engine set.
};

[[nodiscard]] constexpr bool is_buy(Side side) { return side == Side::kBuy; }

}  // namespace kestrel
