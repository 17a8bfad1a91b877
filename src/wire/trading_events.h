#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/flag.h"
#include "core/ids.h"
#include "core/order.h"
#include "core/padded_text.h"
#include "core/trading_rules.h"

// The bodies of the stream events about halts, auctions and price controls. See docs/market.md.

namespace kestrel {

/// One instrument, or the whole market. A request sets only `symbol`.
struct TradingScope {
  Symbol symbol{};  // Symbol{} for the market.
  InstrumentId instrument_id = kNoInstrument;
  EngineId engine_id{};
  std::uint8_t padding = 0;

  [[nodiscard]] bool is_market() const { return symbol == Symbol{}; }
};

/// An operator's command to the engines. The market's halt and an instrument's are independent. The
/// latter is Instrument::is_halted, which the sequencer changes with an event of its own.
struct TradingAction {
  enum class Kind : std::uint8_t {
    kHalt,
    kResume,
    kCall,  // Also lifts the halt of its scope.
    kUncross,
  };

  TradingScope scope;
  Kind kind{};
  Flag cancels_orders = false;  // kHalt
  CrossType cross{};            // kCall. With kNone, the engine selects opening or reopening.
  /// kHalt of the market. Set by a restore or a promotion, and by the sequencer until that halt
  /// ends.
  Flag holds_credentials = false;
  std::uint32_t duration_ms = 0;  // kCall. With 0, it lasts until a kUncross.
};

/// The rules of a scope. An instrument inherits its unset fields from the market's rules, and those
/// from kDefaultTradingRules. In a request, an unset field keeps its value, unless `is_reset`.
struct TradingRulesChange {
  TradingScope scope;
  TradingRules rules;
  Flag is_reset = false;
  std::array<std::uint8_t, 3> padding{};
};

/// An instrument's newest trade that no break has voided.
struct LastPriceChange {
  TradingScope scope;
  Price price{};               // 0 for none.
  MatchNumber match_number{};  // 0 if it is unknown.
  Flag is_of_today = false;
  std::array<std::uint8_t, 7> padding{};
};

enum class TradingPhase : std::uint8_t {
  kContinuous,
  kCall,      // Orders wait for the auction.
  kCrossing,  // The call has ended, and its auction is executing.
  kClosed,    // Until the next trading day or call.
};

/// What an instrument's engine has reported. It follows every trade that preceded the change.
struct InstrumentStatus {
  InstrumentId instrument_id{};
  TradingPhase phase{};
  CrossType cross{};       // Of kCall and kCrossing.
  Flag is_halted = false;  // By its own halt or the market's.
  Flag is_volatility_call = false;
  /// The duration of a call that ends by itself, for a new generation. Requires kRelease041.
  std::uint16_t call_seconds = 0;
  // The result of the newest auction. Without a match, the price is the reference price.
  std::uint64_t auction_quantity = 0;
  Price auction_price{};
  /// The official price of the newest closing auction, which was on the day `closing_day`.
  Price closing_price{};
  std::uint32_t closing_day = 0;
  std::uint32_t auction_count = 0;  // In this generation.

  bool operator==(const InstrumentStatus&) const = default;

  /// Rounds up to seconds, and down to the 18 hours that fit.
  void set_call_duration(std::uint32_t duration_ms) {
    call_seconds =
        static_cast<std::uint16_t>(std::min<std::uint32_t>((duration_ms + 999) / 1000, UINT16_MAX));
  }
  void leave_call(TradingPhase next_phase) {
    phase = next_phase;
    cross = CrossType::kNone;
    is_volatility_call = false;
    call_seconds = 0;
  }
};

}  // namespace kestrel
