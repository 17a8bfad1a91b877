#include "stream/load_scale.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(LoadScaleTest, FollowsASustainedRateButNotAJumpAndDecays) {
  LoadScale load;
  MonotonicTime now{1s};
  Sequence last{get_generation_base(1)};
  const auto run_load = [&](std::uint64_t count_per_ms, Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      load.observe_sequence(last = last + count_per_ms, now);
    }
    return load.scale_count(1);
  };
  EXPECT_EQ(run_load(2900, 1s), 1);
  last = last + 1'000'000'000;
  EXPECT_EQ(run_load(2900, 1s), 1);
  EXPECT_EQ(run_load(13'400, 300ms), 5);
  EXPECT_EQ(run_load(0, 1s), 4);
  EXPECT_EQ(run_load(0, 15s), 1);
  EXPECT_EQ(run_load(1'000'000, 1s), LoadScale::kMaxFactor);
}

}  // namespace
}  // namespace kestrel
