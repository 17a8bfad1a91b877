#include "sequencer/trade_periods.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel {
namespace {

constexpr std::uint64_t kLength = TradePeriods::kPeriodLength;

// Two engines have 20 instruments, of which the higher ones trade rarely.
TEST(TradePeriodsTest, RangesHaveTheTradesAndAreOnePeriodLong) {
  struct Match {
    Sequence sequence{};
    MatchNumber number{};
    InstrumentId instrument_id{};
  };
  std::mt19937 random{1};
  TradePeriods periods;
  std::vector<MatchNumber> last_numbers;
  std::vector<Match> matches;
  for (Sequence sequence{1}; matches.size() < 2000; sequence = sequence + kLength / 16) {
    const std::size_t id = random() % (1 + random() % (1 + random() % 20));
    last_numbers.resize(std::max(last_numbers.size(), id + 1));
    last_numbers[id] =
        MatchNumber{get_engine_base(static_cast<EngineId>(id / 10), 0) + matches.size() + 1};
    matches.push_back({sequence, last_numbers[id], static_cast<InstrumentId>(id)});
    periods.on_trades(sequence, last_numbers);
  }
  const auto count_events = [&](SequenceRange range) {
    return std::min(range.last, matches.back().sequence) - range.after;
  };
  std::map<InstrumentId, Sequence> previous_sequences;
  for (const auto& [sequence, number, instrument_id] : matches) {
    const SequenceRange match_range = periods.find_match_range(number);
    EXPECT_TRUE(match_range.contains(sequence));
    EXPECT_LE(count_events(match_range), kLength + 1);

    const Sequence previous = std::exchange(previous_sequences[instrument_id], sequence);
    std::uint64_t event_count = 0;
    for (SequenceRange range{sequence - 1}; range.after >= std::max(previous, Sequence{1});) {
      range = periods.find_instrument_range(
          instrument_id, last_numbers[to_underlying(instrument_id)], range.after);
      ASSERT_GE(range.last, previous);
      event_count += count_events(range);
    }
    EXPECT_LE(event_count, 2 * kLength + 1);
  }
}

}  // namespace
}  // namespace kestrel
