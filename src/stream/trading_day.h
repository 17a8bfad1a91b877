#pragma once

#include <cstdint>
#include <optional>

#include "wire/stream_event.h"

namespace kestrel {

[[nodiscard]] inline bool is_day_start(const StreamEvent& event) {
  return event.type == EventType::kMarketChanged &&
         event.get_body<MarketState>().phase == MarketPhase::kOpen;
}

/// Where the current trading day starts in the stream.
struct TradingDay {
  explicit TradingDay(const Genesis& genesis)
      : day_number{genesis.market.day_number},
        start_sequence{genesis.day_start_sequence},
        start_time{genesis.day_start_time} {}

  void apply_event(const StreamEvent& event) {
    if (event.type != EventType::kMarketChanged) {
      return;
    }
    const auto market = event.get_body<MarketState>();
    if (market.day_number != day_number) {
      day_number = market.day_number;
      start_sequence = is_day_start(event) ? std::optional{event.sequence} : std::nullopt;
      start_time = event.get_body<MarketOpen>().time;
      is_from_first_release = market.engine_count == 0 || !start_sequence;
    }
  }

  /// Returns whether `start_sequence` is only a lower bound. A genesis from before version 0.2.0
  /// has 0 for a start that was unknown, and later ones inherit it until the next day.
  [[nodiscard]] bool is_start_omitted() const {
    return start_sequence == Sequence{} && day_number > 1;
  }

  std::uint32_t day_number;
  /// The day's trades follow this. Unknown for a day that was closed in checkpoint format 1.
  std::optional<Sequence> start_sequence;
  WallTime start_time;  // See MarketOpen. WallTime{} if unknown.
  /// Version 0.1.0 started this day, so the engines' counts of its executions include earlier
  /// days'.
  bool is_from_first_release = false;
};

}  // namespace kestrel
