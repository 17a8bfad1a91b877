#include "admin/admin_node.h"

#include <gmock/gmock.h>

#include "support/service_harness.h"

namespace kestrel::admin {
namespace {

using enum RequestStatus;
using testing::ElementsAre;

/// The sequencer never answers in these tests.
class AdminNodeTest : public testing::Test {
 protected:
  void submit_request(std::uint64_t request_id, EventType type) {
    const AdminRequest request{.event = {.type = type}};
    node_.submit_batch({RequestId{request_id}}, {&request, 1},
                       [this](const AdminReply& reply) { statuses_.push_back(reply.status); });
  }

  ServiceHarness harness_{{Role::kAdmin}, {}};
  AdminNode node_{harness_.context};
  std::vector<RequestStatus> statuses_;
};

TEST_F(AdminNodeTest, PendingIdAcceptsOnlyAnEqualRequestAndStopAnswersAll) {
  submit_request(1, EventType::kDeposit);
  submit_request(1, EventType::kDeposit);
  submit_request(1, EventType::kWithdrawal);
  EXPECT_THAT(statuses_, ElementsAre(kUnavailable));  // No reply has shown that the id is in use.
  node_.on_stop();
  EXPECT_THAT(statuses_, ElementsAre(kUnavailable, kUnavailable, kUnavailable));
}

TEST_F(AdminNodeTest, FullQueueStillAcceptsTheKillSwitch) {
  for (std::size_t index = 0; index <= AdminNode::kMaxPendingCount / 2; ++index) {
    submit_request(index, EventType::kDeposit);
  }
  EXPECT_THAT(statuses_, ElementsAre(kUnavailable));
  submit_request(AdminNode::kMaxPendingCount, EventType::kAccountKilled);
  EXPECT_EQ(statuses_.size(), 1U);
}

TEST_F(AdminNodeTest, RepeatsOfAPendingIdUseNoCapacityAndExpire) {
  for (std::size_t index = 0; index < AdminNode::kMaxPendingCount; ++index) {
    submit_request(1, EventType::kAccountKilled);
  }
  submit_request(2, EventType::kAccountKilled);
  EXPECT_THAT(statuses_, ElementsAre());

  node_.on_poll({.monotonic = MonotonicTime{3 * AdminNode::kSubmitTimeout}});
  submit_request(1, EventType::kAccountKilled);
  node_.on_stop();
  EXPECT_EQ(statuses_.size(), 2U);  // The last attempt of id 1, and that of id 2.
}

}  // namespace
}  // namespace kestrel::admin
