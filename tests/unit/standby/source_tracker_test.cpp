#include "standby/source_tracker.h"

#include <gtest/gtest.h>

namespace kestrel::standby {
namespace {

constexpr MonotonicTime kStartTime{1s};

ReplyHeader make_header(std::uint64_t last_sequence, bool is_healthy = true) {
  return {.status = {Sequence{last_sequence}, is_healthy}};
}

TEST(SourceTrackerTest, IsCurrentAsOfTheNewestRequestWhoseSequenceIsSynced) {
  SourceTracker tracker;
  tracker.on_reply(kStartTime, make_header(10), 1, Sequence{9});
  EXPECT_EQ(tracker.get_current_time(), std::nullopt);
  tracker.on_reply(kStartTime + 1s, make_header(20), 1, Sequence{19});
  EXPECT_EQ(tracker.get_current_time(), kStartTime);
  tracker.on_reply(kStartTime + 2s, make_header(20), 1, Sequence{20});
  EXPECT_EQ(tracker.get_current_time(), kStartTime + 2s);
}

TEST(SourceTrackerTest, UnhealthyReplicaDoesNotShowThatTheStandbyIsCurrent) {
  SourceTracker tracker;
  const std::uint8_t first_index = tracker.get_replica_index();
  tracker.on_reply(kStartTime, make_header(10, /*is_healthy=*/false), 0, Sequence{10});
  EXPECT_EQ(tracker.get_current_time(), std::nullopt);
  EXPECT_NE(tracker.get_replica_index(), first_index);
}

TEST(SourceTrackerTest, LeavesAReplicaWhoseFilesLagButNotAnIdleOne) {
  SourceTracker tracker;
  const std::uint8_t first_index = tracker.get_replica_index();
  tracker.on_reply(kStartTime, make_header(10), 0, Sequence{10});
  tracker.on_reply(kStartTime + 10s, make_header(10), 0, Sequence{10});
  tracker.on_reply(kStartTime + 20s, make_header(11), 0, Sequence{10});
  EXPECT_EQ(tracker.get_replica_index(), first_index);
  tracker.on_reply(kStartTime + 20s + SourceTracker::kStallTimeout, make_header(11), 0,
                   Sequence{10});
  EXPECT_NE(tracker.get_replica_index(), first_index);
}

}  // namespace
}  // namespace kestrel::standby
