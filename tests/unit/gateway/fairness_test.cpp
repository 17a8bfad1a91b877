#include <gtest/gtest-spi.h>

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using FairnessTest = GatewayTest;

void send_orders(TestClient& client, std::uint32_t first_order_id, std::uint32_t order_count) {
  ByteBuffer bytes;
  for (std::uint32_t index = 0; index < order_count; ++index) {
    ouch::append_packet(bytes, make_buy(first_order_id + index, 1));
  }
  client.send_bytes(bytes);
}

TEST_F(FairnessTest, OnlyTheSessionThatExceedsItsWindowIsPaused) {
  TestClient flooder = start_session("LARGE");
  TestClient bystander = start_session();
  send_orders(flooder, 1, 1000);
  send_orders(bystander, 1, 5);
  EXPECT_TRUE(flooder.get_socket().is_paused);
  EXPECT_FALSE(bystander.get_socket().is_paused);
  EXPECT_EQ(flooder.receive_packets(5ms).size(), 1000);
  EXPECT_FALSE(flooder.get_socket().is_paused);
}

TEST_F(FairnessTest, StalledEngineDoesNotKeepASessionFromTheOthers) {
  TestClient client = start_session("LARGE");
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  send_orders(client, 1, 1000);
  get_cluster().run_for(25ms);
  EXPECT_THAT(client.execute_requests(make_buy(1001, 1, 100, kEngine1Symbol)),
              ElementsAre("accepted 1001 1"));
  EXPECT_FALSE(client.get_socket().is_paused);
}

/// Expected to fail: plain-overload in journal/bugs.
TEST_F(FairnessTest, KnownBugCancelPassesTheUnreadOrdersOfAPlainClient) {
  constexpr std::uint32_t kUnreadOrderCount = 100'000;
  constexpr std::uint32_t kReadSize = 100;
  TestClient client = start_session("LARGE");
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  Packets packets;
  std::uint32_t read_count = 0;
  for (int round = 0; round < 10; ++round) {  // Engine 0 answers every 10 ms.
    get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
    for (; read_count < kUnreadOrderCount && !client.get_socket().is_paused;
         read_count += kReadSize) {
      send_orders(client, 2 + read_count, kReadSize);
    }
    if (read_count == kUnreadOrderCount) {
      client.send_requests(make_cancel(1));
    }
    get_cluster().run_for(8ms);
    get_cluster().set_delay_filter({});
    std::ranges::copy(client.receive_packets(2ms), std::back_inserter(packets));
  }
  ASSERT_THAT(packets, testing::Contains("accepted 2 1"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, testing::Contains("canceled 1 1 U")), "canceled");
}

/// Each order of the session's first account needs the release of its previous one, and it sends
/// far more of them than a round trip of 15 ms permits.
class HoldBacklogTest : public GatewayTest {
 protected:
  static constexpr std::uint32_t kRoundCount = 40;

  /// Returns the reports. A round sends nothing while the session is paused.
  Packets run_rounds(bool has_bystander, int orders_per_round = 100) {
    TestClient client = connect_client(make_login("BROKER"));
    client.receive_packets(300ms);
    Packets packets;
    std::uint32_t order_id = 0;
    for (std::uint32_t round = 1; round <= kRoundCount; ++round) {
      get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
      for (int count = 0; count < orders_per_round && !client.get_socket().is_paused; ++count) {
        ++order_id;
        client.send_requests(make_buy(order_id, 10), make_cancel(order_id));
      }
      if (has_bystander && !client.get_socket().is_paused) {
        ouch::EnterOrder order = make_buy(round, 7, 100, kEngine1Symbol);
        order.account_index = 1;
        client.send_requests(order);
      }
      get_cluster().run_for(14ms);
      get_cluster().set_delay_filter({});
      std::ranges::copy(client.receive_packets(1ms), std::back_inserter(packets));
    }
    return packets;
  }

  static auto count_bystander_accepts(const Packets& packets) {
    return std::ranges::count_if(packets, [](const std::string& packet) {
      return packet.starts_with("accepted") && packet.ends_with(" 7");
    });
  }
};

TEST_F(HoldBacklogTest, AnotherAccountOfTheSessionIsServed) {
  EXPECT_EQ(count_bystander_accepts(run_rounds(/*has_bystander=*/true)), kRoundCount);
}

/// Expected to fail: holds-stall-a-session in journal/bugs.
TEST_F(HoldBacklogTest, KnownBugAnotherAccountIsServedBeyondTheSharedWindow) {
  const Packets packets = run_rounds(/*has_bystander=*/true, /*orders_per_round=*/400);
  EXPECT_THAT(packets, testing::Each(testing::Not(StartsWith("rejected"))));
  const auto accept_count = count_bystander_accepts(packets);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(accept_count, kRoundCount), "accept_count");
}

TEST_F(HoldBacklogTest, AccountThatSharesItsSessionIsPausedInsteadOfRefused) {
  EXPECT_THAT(run_rounds(/*has_bystander=*/true),
              testing::Each(testing::Not(StartsWith("rejected"))));
}

TEST_F(HoldBacklogTest, AccountThatIsAloneIsPausedInsteadOfRefused) {
  EXPECT_THAT(run_rounds(/*has_bystander=*/false),
              testing::Each(testing::Not(StartsWith("rejected"))));
  EXPECT_GT(get_metric("gateway_session_pauses_total"), 0);
}

TEST_F(FairnessTest, BacklogRefusesOnlyTheSessionThatCausedIt) {
  TestClient flooder = start_session("LARGE");
  TestClient bystander = start_session();
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  send_orders(flooder, 1, 10'000);
  get_cluster().run_for(2 * config.gateway.overload_timeout);
  EXPECT_THAT(flooder.execute_requests(make_buy(10'001, 1)),
              ElementsAre("rejected 10001 overloaded"));
  EXPECT_THAT(bystander.execute_requests(make_buy(1, 1)), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(bystander.receive_packets(300ms), ElementsAre("accepted 1 1"));
}

TEST_F(FairnessTest, CancelOfAWholeBookMayExceedTheResumeWindow) {
  config.gateway.resume_window_bytes = 4096;
  TestClient client = start_session("LARGE");
  for (std::uint32_t order_id = 1; order_id <= 400; order_id += 40) {
    send_orders(client, order_id, 40);
    client.receive_packets(2ms);
  }
  client.get_socket().capacity = 0;
  EXPECT_THAT(client.execute_requests(ouch::MassCancel{OrderId{401}}), IsEmpty());
  client.get_socket().capacity = SIZE_MAX;
  EXPECT_EQ(client.receive_packets().size(), 401);
}

TEST_F(FairnessTest, MemoryPressureEndsOnlyTheLargestBacklog) {
  config.gateway.resume_window_bytes = 1 << 30;
  TestClient large = start_session("LARGE");
  TestClient small = start_session();
  ByteBuffer invalid_requests;
  for (int count = 0; count < 10'000; ++count) {
    ouch::append_packet(invalid_requests, ouch::CancelOrder{.account_index = 9});
  }
  large.get_socket().capacity = small.get_socket().capacity = 0;
  small.send_bytes(invalid_requests);
  for (int count = 0; count < 300 && !large.get_socket().is_closed; ++count) {
    large.send_bytes(invalid_requests);
    get_cluster().run_for(100us);
  }
  EXPECT_TRUE(large.get_socket().is_closed);
  EXPECT_THAT(small.receive_packets(), IsEmpty());
}

TEST_F(FairnessTest, FailedLoginsDelayTheChecksOfTheirAddress) {
  soup::LoginRequest request = make_login("TRADER");
  request.password = *pad_text<Password>("WRONG");
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(connect_client(request).receive_packets(1ms), ElementsAre("JA", "closed"));
  }
  TestClient wrong = connect_client(request);
  TestClient right = connect_client(make_login("TRADER"));
  EXPECT_THAT(wrong.receive_packets(200ms), IsEmpty());
  EXPECT_THAT(right.receive_packets(), IsEmpty());
  EXPECT_THAT(wrong.receive_packets(50ms), ElementsAre("JA", "closed"));
  EXPECT_THAT(right.receive_packets(), ElementsAre("login 1", "event S"));
}

}  // namespace
}  // namespace kestrel::gateway
