#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/ids.h"

namespace kestrel::admin {

struct PlacedInstrument {
  EngineId engine_id{};
  std::uint64_t trade_count = 0;
};

/// Returns an engine below `engine_count` for each of `instruments`. It balances their trades with
/// few moves, and spreads the instruments of the other engines also if they have no trade.
[[nodiscard]] std::vector<EngineId> propose_placement(std::span<const PlacedInstrument> instruments,
                                                      std::size_t engine_count);

}  // namespace kestrel::admin
