#include "gateway/scheduling/rate_limiter.h"

#include <gtest/gtest.h>
#include <array>
#include <random>
#include <ranges>
#include <utility>
#include <vector>

namespace kestrel {
namespace {

int count_acquired_tokens(RateLimiter& limiter, std::uint32_t rate, Duration time) {
  int token_count = 0;
  for (int attempt = 0; attempt < 100; ++attempt) {
    token_count += limiter.try_acquire(rate, MonotonicTime{time}) ? 1 : 0;
  }
  return token_count;
}

TEST(RateLimiterTest, RefillsAtTheRateUpToOneSecondOfMessages) {
  RateLimiter limiter;
  EXPECT_EQ(count_acquired_tokens(limiter, 10, 0ms), 10);
  EXPECT_EQ(count_acquired_tokens(limiter, 10, 99ms), 0);
  EXPECT_EQ(count_acquired_tokens(limiter, 10, 100ms), 1);
  EXPECT_EQ(count_acquired_tokens(limiter, 10, 1h), 10);
}

TEST(RateLimiterTest, ZeroRateIsUnlimited) {
  RateLimiter limiter;
  EXPECT_EQ(count_acquired_tokens(limiter, 0, 0ms), 100);
}

TEST(RateLimiterTest, ReductionAndRaiseKeepTheCountOfUsedTokens) {
  RateLimiter limiter;
  ASSERT_EQ(count_acquired_tokens(limiter, 20, 0ms), 20);
  limiter.change_rate(3, MonotonicTime{});
  limiter.change_rate(20, MonotonicTime{});
  EXPECT_EQ(count_acquired_tokens(limiter, 20, 0ms), 0);
  limiter.change_rate(4, MonotonicTime{500ms});
  EXPECT_EQ(count_acquired_tokens(limiter, 4, 500ms), 2);
  limiter.change_rate(20, MonotonicTime{500ms});
  EXPECT_EQ(count_acquired_tokens(limiter, 20, 500ms), 8);
}

TEST(RateLimiterTest, TokensOfAHigherRateRefillWhileTheBucketStaysEmpty) {
  RateLimiter limiter;
  ASSERT_EQ(count_acquired_tokens(limiter, 100, 0ms), 100);
  limiter.change_rate(10, MonotonicTime{});
  for (Duration time = 100ms; time <= 1s; time += 100ms) {
    ASSERT_EQ(count_acquired_tokens(limiter, 10, time), 1);
  }
  limiter.change_rate(50, MonotonicTime{1s});
  EXPECT_EQ(count_acquired_tokens(limiter, 50, 1s), 40);
}

TEST(RateLimiterTest, RequestsThatArrivedBeforeARaiseGetItsBurst) {
  for (const auto& [raise_time, expected_count] : {std::pair{500ms, 45}, std::pair{1500ms, 50}}) {
    RateLimiter limiter;
    limiter.take_over_bucket(1s, 10, MonotonicTime{});
    limiter.change_rate(50, MonotonicTime{raise_time});
    EXPECT_EQ(count_acquired_tokens(limiter, 50, 0ms), expected_count);
  }
}

TEST(RateLimiterTest, RandomChangesAndTakeoversNeitherExceedTheRateNorRefuseWithinIt) {
  struct Step {
    MonotonicTime time;
    std::uint32_t rate = 0;
    int acquired_count = 0;
  };
  constexpr std::array<std::uint32_t, 6> kRates{1, 3, 7, 20, 21, 90};
  constexpr std::array<Duration, 6> kDelays{0ms, 0ms, 1ms, 50ms, 340ms, 900ms};
  constexpr double kTolerance = 1e-3;  // In tokens.
  for (std::uint32_t seed = 1; seed <= 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random{seed};
    RateLimiter limiter;
    std::vector<Step> steps{{.time = {}, .rate = 20}};
    double max_used_count = 0;  // If every token refilled at the current rate.
    while (steps.size() < 100) {
      const Duration delay = kDelays[random() % kDelays.size()];
      Step step{steps.back().time + delay, steps.back().rate};
      max_used_count =
          std::max(0.0, max_used_count - step.rate * static_cast<double>(delay / 1.0s));
      const bool is_takeover = random() % 5 == 0;
      if (is_takeover) {
        const RateLimiter previous = std::exchange(limiter, {});
        limiter.take_over_bucket(previous.get_refill_duration(step.time),
                                 previous.get_refill_rate(), step.time);
      }
      if (is_takeover || random() % 2 == 0) {
        step.rate = kRates[random() % kRates.size()];
        limiter.change_rate(step.rate, step.time);
      }
      for (auto count = random() % 2 * (random() % (2 * step.rate + 1)); count > 0; --count) {
        if (limiter.try_acquire(step.rate, step.time)) {
          ++step.acquired_count;
          ++max_used_count;
        } else {
          ASSERT_GT(max_used_count + 1 + kTolerance, step.rate);
        }
      }
      steps.push_back(step);
      int total_count = 0;
      std::uint32_t max_rate = 0;
      for (const Step& first : steps | std::views::reverse) {
        total_count += first.acquired_count;
        max_rate = std::max(max_rate, first.rate);
        ASSERT_LE(total_count, max_rate * ((step.time - first.time) / 1.0s + 1) + kTolerance);
      }
    }
  }
}

}  // namespace
}  // namespace kestrel
