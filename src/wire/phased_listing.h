#pragma once

#include "core/instrument_listing.h"
#include "core/time.h"
#include "wire/trading_events.h"

namespace kestrel {

/// The body of the kInstrumentChanged that adds an instrument during the market's call or after its
/// closing auction. One command has both, so no order can come between. Requires kRelease041.
struct PhasedListing : InstrumentListing {
  TradingPhase phase{};
  CrossType cross{};               // kCall. With kNone, the engine selects it.
  std::uint16_t elapsed_part = 0;  // Of `duration_ms`, in units of 1 / UINT16_MAX.
  std::uint32_t duration_ms = 0;   // kCall. With 0, it lasts until a kUncross.

  [[nodiscard]] Duration get_elapsed_time() const {
    return Duration{duration_ms * 1ms} * elapsed_part / UINT16_MAX;  // A day takes 63 bits.
  }
};

}  // namespace kestrel
