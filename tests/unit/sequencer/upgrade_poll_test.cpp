#include "sequencer/upgrade_poll.h"

#include <gtest/gtest.h>

#include "support/service_harness.h"

namespace kestrel {
namespace {

constexpr RuleVersion kNextVersion{to_underlying(kOldestRuleVersion) + 1};
constexpr RuleVersion kNewestVersion{to_underlying(kOldestRuleVersion) + 2};
constexpr NodeId kGateway = make_gateway_node(GatewayId{0});
constexpr NodeId kAdmin{Role::kAdmin};

class UpgradePollTest : public testing::Test {
 protected:
  UpgradePollTest() {
    harness_.context.versions = std::make_shared<VersionState>(kNewestVersion);
    set_max_version(kNewestVersion);
    poll_.emplace(harness_.context);
  }

  void set_max_version(RuleVersion version) {
    harness_.context.versions->set_config({make_sequencer_node(), kGateway, kAdmin}, version);
  }

  /// Returns the requests of the next round.
  std::vector<RecordedDatagram> start_round() {
    poll_->poll(now_ += UpgradePoll::kRoundDuration);
    return harness_.transport.take_datagrams();
  }

  std::optional<RuleVersion> send_reply(const RecordedDatagram& request, RuleVersion newest) {
    answer_version_request({make_sequencer_node(), request.kind, request.payload},
                           VersionState{newest}, harness_.transport);
    const RecordedDatagram reply = harness_.transport.take_datagrams().at(0);
    return poll_->on_reply({request.destination, reply.kind, reply.payload}, now_);
  }

  ServiceHarness harness_{make_sequencer_node(), {}};
  std::optional<UpgradePoll> poll_;
  MonotonicTime now_;
};

TEST_F(UpgradePollTest, ActivatesTheLowestVersionOnceEveryNodeHasAnswered) {
  const auto requests = start_round();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(send_reply(requests[0], kNextVersion), std::nullopt);
  EXPECT_EQ(send_reply(requests[0], kNextVersion), std::nullopt);
  EXPECT_EQ(send_reply(requests[1], kNewestVersion), kNextVersion);
}

TEST_F(UpgradePollTest, OneOldNodePreventsTheActivation) {
  const auto requests = start_round();
  EXPECT_EQ(send_reply(requests.at(0), kOldestRuleVersion), std::nullopt);
  EXPECT_EQ(send_reply(requests.at(1), kNewestVersion), std::nullopt);
}

TEST_F(UpgradePollTest, AnswersOfAnEarlierOrExpiredRoundDoNotCount) {
  const auto earlier_requests = start_round();
  EXPECT_EQ(send_reply(earlier_requests.at(0), kNewestVersion), std::nullopt);
  const auto requests = start_round();
  EXPECT_EQ(send_reply(requests.at(1), kNewestVersion), std::nullopt);
  EXPECT_EQ(send_reply(earlier_requests.at(0), kNewestVersion), std::nullopt);
  now_ += UpgradePoll::kRoundDuration;
  EXPECT_EQ(send_reply(requests.at(0), kNewestVersion), std::nullopt);
}

TEST_F(UpgradePollTest, SendsNothingWithoutAVersionToActivate) {
  set_max_version(kOldestRuleVersion);
  EXPECT_TRUE(start_round().empty());
  set_max_version(kNewestVersion);
  ASSERT_TRUE(harness_.context.versions->observe_version(kNewestVersion));
  EXPECT_TRUE(start_round().empty());
}

}  // namespace
}  // namespace kestrel
