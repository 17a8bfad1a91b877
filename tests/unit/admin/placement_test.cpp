#include "admin/queries/placement.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace kestrel::admin {
namespace {

constexpr std::size_t kEngineCount = 32;

/// Zipf-distributed trades, placed round-robin.
std::vector<PlacedInstrument> make_instruments() {
  std::vector<PlacedInstrument> instruments(12'000);
  for (std::size_t index = 0; index < instruments.size(); ++index) {
    instruments[index] = {static_cast<EngineId>(index % kEngineCount), 10'000'000 / (index + 1)};
  }
  return instruments;
}

/// Returns the number of moves.
std::size_t apply_proposal(std::vector<PlacedInstrument>& instruments, std::size_t engine_count) {
  std::size_t move_count = 0;
  for (std::size_t index = 0;
       const EngineId engine_id : propose_placement(instruments, engine_count)) {
    move_count += std::exchange(instruments[index++].engine_id, engine_id) != engine_id ? 1 : 0;
  }
  return move_count;
}

TEST(PlacementTest, BalancesAllButTheInstrumentsThatFillAnEngineAndThenProposesNothing) {
  std::vector<PlacedInstrument> instruments = make_instruments();
  EXPECT_LT(apply_proposal(instruments, kEngineCount), instruments.size() / 5);
  std::vector<std::uint64_t> loads(kEngineCount);
  for (const auto& [engine_id, trade_count] : instruments) {
    loads.at(to_underlying(engine_id)) += trade_count;
  }
  std::ranges::sort(loads, std::greater{});
  EXPECT_LT(loads[0], instruments[0].trade_count * 102 / 100);
  EXPECT_LT(loads[3], loads.back() * 106 / 100);
  EXPECT_EQ(apply_proposal(instruments, kEngineCount), 0);
}

TEST(PlacementTest, SpreadsTheUntradedInstrumentsOfAnExcludedEngine) {
  std::vector<PlacedInstrument> instruments(4, {EngineId{2}});
  EXPECT_EQ(apply_proposal(instruments, 2), 4);
  EXPECT_EQ(std::ranges::count(instruments, EngineId{1}, &PlacedInstrument::engine_id), 2);
}

}  // namespace
}  // namespace kestrel::admin
