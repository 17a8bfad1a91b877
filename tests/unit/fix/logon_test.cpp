#include "fix/logon.h"

#include <gtest/gtest.h>

namespace kestrel::fix {
namespace {

constexpr Username kUsername = *pad_text<Username>("U1");

TEST(LogonThrottleTest, AllowsFiveFailuresAndThenOneASecond) {
  LogonThrottle throttle;
  const MonotonicTime now{1h};
  for (int index = 0; index < 5; ++index) {
    EXPECT_TRUE(throttle.start_attempt(1, kUsername, now));
  }
  EXPECT_FALSE(throttle.start_attempt(1, kUsername, now + 999ms));
  EXPECT_TRUE(throttle.start_attempt(2, kUsername, now));
  EXPECT_TRUE(throttle.start_attempt(1, *pad_text<Username>("U2"), now));
  EXPECT_TRUE(throttle.start_attempt(1, kUsername, now + 1s));
  EXPECT_FALSE(throttle.start_attempt(1, kUsername, now + 1s));
}

TEST(LogonThrottleTest, LimitsOneAddressAcrossUsernames) {
  LogonThrottle throttle;
  int attempt_count = 0;
  for (int index = 0; index < 100; ++index) {
    const Username username = pad_text<Username>(std::to_string(index)).value();
    attempt_count += throttle.start_attempt(1, username, MonotonicTime{1h}) ? 1 : 0;
  }
  EXPECT_EQ(attempt_count, 50);
}

TEST(LogonThrottleTest, DoesNotCountSuccesses) {
  LogonThrottle throttle;
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(throttle.start_attempt(1, kUsername, MonotonicTime{1h}));
    throttle.record_success(1, kUsername);
  }
}

}  // namespace
}  // namespace kestrel::fix
