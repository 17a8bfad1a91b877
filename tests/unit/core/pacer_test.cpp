#include "core/pacer.h"

#include <gtest/gtest.h>

#include <set>

namespace kestrel {
namespace {

TEST(PacerTest, ZeroIntervalAllowsEverySend) {
  Pacer pacer{0s, 1};
  EXPECT_TRUE(pacer.try_send(MonotonicTime{1s}));
  EXPECT_TRUE(pacer.try_send(MonotonicTime{1s}));
}

TEST(PacerTest, BusyLinksSendOncePerIntervalAtDifferentTimes) {
  std::set<MonotonicTime> send_times;
  for (std::uint32_t key = 0; key < 20; ++key) {
    Pacer pacer{500us, key};
    ASSERT_TRUE(pacer.try_send(MonotonicTime{1s})) << "an idle link must not wait";
    for (MonotonicTime now{1s}; now <= MonotonicTime{1s + 5ms}; now += 1us) {
      if (pacer.try_send(now)) {
        send_times.insert(now);
      }
    }
  }
  EXPECT_EQ(send_times.size(), 20U * 10);
}

}  // namespace
}  // namespace kestrel
