#include "stream/server/replay_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace kestrel {
namespace {

class ReplayQueueTest : public testing::Test {
 protected:
  void add_request(ReplayPriority priority, std::uint16_t source_index, std::size_t cost,
                   Sequence min_sequence = {}) {
    const auto send_reply = [=, this] {
      served_indexes_.push_back(source_index);
      return cost;
    };
    queue_.add_request(priority, {{Role::kTool, 0, source_index}, min_sequence, send_reply, now_});
  }
  std::vector<int> serve_requests(Duration elapsed = {}, Sequence last_sequence = {}) {
    now_ += elapsed;
    queue_.serve_requests(last_sequence, now_);
    return std::exchange(served_indexes_, {});
  }

  Metrics metrics_;
  ReplayQueue queue_{metrics_};
  MonotonicTime now_{1s};
  std::vector<int> served_indexes_;
};

TEST_F(ReplayQueueTest, ServesGapRepairFirstAndLimitsWorkPerPollWithoutStarvation) {
  add_request(ReplayPriority::kBulk, 1, 1);
  add_request(ReplayPriority::kLogin, 2, 1);
  add_request(ReplayPriority::kLogin, 3, 1);
  add_request(ReplayPriority::kGapRepair, 4, ReplayQueue::kMaxCostPerPoll);
  add_request(ReplayPriority::kGapRepair, 5, 1);
  EXPECT_EQ(serve_requests(), (std::vector{4, 2, 1}));
  EXPECT_EQ(serve_requests(), (std::vector{5, 3}));
}

TEST_F(ReplayQueueTest, GapRepairPerPollGrowsWithTheTimeBetweenPolls) {
  serve_requests();
  for (std::uint16_t index = 0; index < 20; ++index) {
    add_request(ReplayPriority::kGapRepair, index, ReplayQueue::kMaxCostPerPoll);
  }
  EXPECT_EQ(serve_requests(10us).size(), 1);
  EXPECT_EQ(serve_requests(500us).size(), 4);
  EXPECT_EQ(serve_requests(10ms).size(), 8);
}

TEST_F(ReplayQueueTest, BulkWorkPerPollGrowsWithTheCommittedEvents) {
  for (std::uint16_t index = 0; index < 10; ++index) {
    add_request(ReplayPriority::kBulk, index, ReplayQueue::kMaxCostPerPoll);
  }
  const Sequence last_sequence{ReplayQueue::kMaxCostPerPoll};
  EXPECT_EQ(serve_requests().size(), 1);
  EXPECT_EQ(serve_requests({}, last_sequence).size(), ReplayQueue::kBulkCreditPerEvent);
  EXPECT_EQ(serve_requests({}, last_sequence).size(), 1);
}

TEST_F(ReplayQueueTest, RateLimitDelaysOnlyTheRequesterThatExceedsIt) {
  add_request(ReplayPriority::kBulk, 1, 10ms / ReplayQueue::kTimePerCostUnit);
  add_request(ReplayPriority::kBulk, 1, 1);
  add_request(ReplayPriority::kBulk, 2, 1);
  EXPECT_EQ(serve_requests(), std::vector{1});
  EXPECT_EQ(serve_requests(5ms), std::vector{2});
  EXPECT_EQ(serve_requests(5ms), std::vector{1});
}

TEST_F(ReplayQueueTest, RequestAheadOfReplicaWaitsUntilItsTimeout) {
  add_request(ReplayPriority::kGapRepair, 1, 1, Sequence{6});
  add_request(ReplayPriority::kGapRepair, 2, 1, Sequence{5});
  EXPECT_TRUE(serve_requests(1ms, Sequence{4}).empty());
  EXPECT_EQ(serve_requests(1ms, Sequence{5}), std::vector{2});
  EXPECT_TRUE(serve_requests(ReplayQueue::kRequestTimeout, Sequence{6}).empty());
  EXPECT_EQ(metrics_.get_value("replay_requests_dropped_total"), 1);
}

TEST_F(ReplayQueueTest, FullQueueDropsOnlyThatRequestersRequests) {
  for (std::size_t index = 0; index <= ReplayQueue::kMaxQueuedCount; ++index) {
    add_request(ReplayPriority::kBulk, 1, 1, Sequence{1});
  }
  add_request(ReplayPriority::kBulk, 2, 1);
  EXPECT_EQ(serve_requests(), std::vector{2});
  EXPECT_EQ(metrics_.get_value("replay_requests_dropped_total"), 1);
}

}  // namespace
}  // namespace kestrel
