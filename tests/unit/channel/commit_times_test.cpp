#include "channel/commit_times.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(CommitTimesTest, AreExactWhileMarksFitAndNeverEarlyAfterwards) {
  constexpr std::size_t kMessageCount = 50;
  constexpr std::size_t kMessageSize = 8;
  CommitTimeLog log;
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    log.record_time(800 + (index + 1) * kMessageSize, WallTime{index * 1us});
  }
  const ChannelDatagramHeader header{.segment = {.offset = 800}, .send_time = WallTime{1ms}};
  const ByteBuffer messages(kMessageCount * kMessageSize);
  for (const std::size_t max_count : {0, 5, 100}) {
    ByteBuffer marks;
    log.append_marks(marks, header, max_count);
    CommitTimeReader reader{{header, marks, messages}};
    for (std::size_t index = 0; index < kMessageCount; ++index) {
      const WallTime time = reader.get_commit_time(Bytes{messages}.subspan(index * kMessageSize));
      const bool is_exact = index < std::min(max_count, CommitTimeLog::kMaxMarkCount - 1);
      EXPECT_GE(time, WallTime{index * 1us});
      EXPECT_LE(time, is_exact ? WallTime{index * 1us} : header.send_time);
    }
  }
}

}  // namespace
}  // namespace kestrel
