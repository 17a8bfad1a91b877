#include "stream/server/journal_backlog.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr std::uint64_t kOfferedCount = 1000;  // In each step of 100 ms.
constexpr std::uint64_t kMinCount = 10'000;
constexpr std::uint64_t kMaxCount = 1'000'000;

class JournalBacklogTest : public testing::Test {
 protected:
  /// Returns the number of steps that took no event.
  int run_for(Duration duration, std::uint64_t synced_count,
              std::uint64_t offered_count = kOfferedCount) {
    int refused_count = 0;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 100ms) {
      const bool is_refused = last_ - synced_ >= backlog_.get_limit();
      refused_count += is_refused ? 1 : 0;
      last_ = last_ + (is_refused ? 0 : offered_count);
      synced_ = std::min(last_, synced_ + synced_count);
      backlog_.observe_sequences(synced_, last_, kMinCount, kMaxCount, now_);
    }
    return refused_count;
  }

  JournalBacklog backlog_;
  Sequence synced_{};
  Sequence last_{};
  MonotonicTime now_{1s};
};

TEST_F(JournalBacklogTest, StallOfTenSecondsRefusesNothing) {
  EXPECT_EQ(run_for(10s, 0) + run_for(60s, kOfferedCount * 3 / 2), 0);
}

TEST_F(JournalBacklogTest, SlowDiskSetsTheRateUntilItRecovers) {
  run_for(60s, kOfferedCount / 2);
  const std::uint64_t count = last_ - synced_;
  EXPECT_LT(count, 155 * kOfferedCount) << "the load of 15 s";
  EXPECT_EQ(run_for(600s, kOfferedCount / 2), 3000);
  EXPECT_EQ(last_ - synced_, count);
  run_for(30s, 2 * kOfferedCount);
  EXPECT_EQ(backlog_.get_limit(), kMaxCount);
  EXPECT_EQ(run_for(10s, 0), 0);
}

TEST_F(JournalBacklogTest, HighRateStopsAtTheMaximalCount) {
  run_for(10s, 0, kMaxCount / 10);
  EXPECT_EQ(last_ - synced_, kMaxCount);
}

}  // namespace
}  // namespace kestrel
