#include "gateway/account/rate_limiter.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace kestrel
