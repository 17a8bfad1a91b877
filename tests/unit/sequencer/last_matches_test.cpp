#include "sequencer/last_matches.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr InstrumentId kInstrument{1};

TEST(LastMatchesTest, ReplacementFollowsEveryBreak) {
  LastMatches matches;
  matches.set_match(kInstrument, MatchNumber{4});
  EXPECT_FALSE(matches.find_replacement(kInstrument));
  for (const std::uint64_t number : {2, 4, 3}) {
    matches.add_break(MatchNumber{number}, {MatchNumber{number - 1}});
  }
  EXPECT_EQ(matches.find_replacement(kInstrument).value_or(LastMatches::Match{}).number,
            MatchNumber{1});
}

TEST(LastMatchesTest, SearchEndsIfMatchIsItsOwnPredecessor) {
  LastMatches matches;
  matches.set_match(kInstrument, MatchNumber{4});
  matches.add_break(MatchNumber{4}, {MatchNumber{4}});
  EXPECT_TRUE(matches.find_replacement(kInstrument));
}

}  // namespace
}  // namespace kestrel
