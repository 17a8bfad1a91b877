#pragma once

#include <cstdint>
#include <optional>

#include "wire/stream_event.h"

namespace kestrel {

/// Where the current trading day starts in the stream.
struct TradingDay {
  explicit TradingDay(const Genesis& genesis)
      : day_number{genesis.market.day_number}, start_sequence{genesis.day_start_sequence} {}

  void apply_event(const StreamEvent& event) {
    if (event.type != EventType::kMarketChanged) {
      return;
    }
    const auto market = event.get_body<MarketState>();
    if (market.day_number != day_number) {
      day_number = market.day_number;
      start_sequence =
          market.phase == MarketPhase::kOpen ? std::optional{event.sequence} : std::nullopt;
    }
  }

  std::uint32_t day_number;
  /// The day's trades follow this. Unknown for a day that was closed in checkpoint format 1.
  std::optional<Sequence> start_sequence;
};

}  // namespace kestrel
