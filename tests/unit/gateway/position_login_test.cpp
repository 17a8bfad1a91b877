#include <gtest/gtest-spi.h>

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr ouch::AccountQuery kEndMarkerQuery{.is_restated = true};

/// The account may be long 210 shares, and has bought 200 of them in single executions.
class PositionLoginTest : public GatewayTest {
 protected:
  void SetUp() override {
    genesis.accounts[0].balance = Money{1'000'000};
    config.stream.retention_event_count = 16;
    change_reference_data(EventType::kPositionLimitSet,
                          PositionLimit{.account_id = kAccountId, .max_long = 210});
    seller_.emplace(start_session("LARGE", 1));
    start_session("TRADER", 1).execute_requests(make_buy(1, 205));
    for (std::uint32_t order_id = 1; order_id <= 200; ++order_id) {
      seller_->send_requests(make_sell(order_id, 1));
    }
    get_cluster().run_for(100ms);
  }

  TestClient log_in() {
    TestClient client = connect_client(make_login("TRADER"));
    client.execute_requests(kEndMarkerQuery);
    return client;
  }

  static void expect_exact_limit(TestClient& client) {
    EXPECT_THAT(client.execute_requests(make_buy(2, 6, 90), make_buy(3, 5, 90)),
                ElementsAre("rejected 2 position_limit", "accepted 3 5"));
  }

  std::optional<TestClient> seller_;
};

TEST_F(PositionLoginTest, ReadsNoEventOfTheDay) {
  std::size_t request_count = 0;
  get_cluster().set_drop_filter([&](NodeId source, NodeId /*destination*/, MessageKind kind) {
    const bool is_read =
        kind == MessageKind::kAccountRequest || kind == MessageKind::kHistoryRequest;
    request_count += is_read && source == kGateway0 ? 1 : 0;
    return false;
  });
  TestClient client = log_in();
  expect_exact_limit(client);
  EXPECT_EQ(request_count, 0);
}

/// Expected to fail: first-position-limit-reads-day in journal/bugs.
TEST_F(PositionLoginTest, KnownBugFirstLimitReadsNoEventOfTheDay) {
  std::size_t request_count = 0;
  get_cluster().set_drop_filter([&](NodeId source, NodeId /*destination*/, MessageKind kind) {
    request_count += kind == MessageKind::kHistoryRequest && source == kGateway1 ? 1 : 0;
    return false;
  });
  change_reference_data(EventType::kPositionLimitSet,
                        PositionLimit{.account_id = kLargeAccountId, .max_short = 200});
  seller_->receive_packets();
  ASSERT_THAT(seller_->execute_requests(make_sell(201, 1)),
              ElementsAre("rejected 201 position_limit"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(request_count, 0), "request_count");
}

TEST_F(PositionLoginTest, NeedsNoJournalWithoutASnapshotOfPositions) {
  get_cluster().set_drop_filter([](NodeId /*source*/, NodeId /*destination*/, MessageKind kind) {
    return kind == MessageKind::kAccountReply || kind == MessageKind::kPositionReply;
  });
  TestClient client = log_in();
  client.receive_packets(100ms);
  expect_exact_limit(client);
}

TEST_F(PositionLoginTest, ExecutionBetweenTheFenceAndTheSnapshotCountsOnce) {
  get_cluster().set_delay_filter([](NodeId source, NodeId /*destination*/, MessageKind kind) {
    return source == kGateway0 && kind == MessageKind::kSnapshotRequest;
  });
  TestClient client = log_in();
  seller_->execute_requests(make_sell(201, 2));
  get_cluster().set_delay_filter([](NodeId source, NodeId /*destination*/, MessageKind kind) {
    return source == kGateway0 && kind == MessageKind::kPositionRequest;
  });
  seller_->execute_requests(make_sell(202, 1));
  seller_->execute_requests(make_sell(203, 1));
  get_cluster().set_delay_filter({});
  client.receive_packets();
  expect_exact_limit(client);
}

}  // namespace
}  // namespace kestrel::gateway
