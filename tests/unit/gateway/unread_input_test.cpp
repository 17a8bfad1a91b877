#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using testing::HasSubstr;

/// Input that has reached the gateway's transport, and is unread when the market opens.
class UnreadInputTest : public GatewayTest {
 protected:
  void change_phase(MarketPhase phase) {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = phase});
  }

  /// The next bytes that `client` sends stand for the unread input.
  void roll_day_with_unread_input(TestClient& client) {
    change_phase(MarketPhase::kClosing);
    client.receive_packets();
    client.get_socket().has_unread_input = true;
    change_phase(MarketPhase::kOpen);
    EXPECT_THAT(client.receive_packets(), IsEmpty());
    client.get_socket().has_unread_input = false;
  }
};

TEST_F(UnreadInputTest, IsRejectedBeforeTheStartOfDayAndUsesUpNoOrderId) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  roll_day_with_unread_input(client);
  client.get_socket().has_unread_input = true;
  EXPECT_THAT(client.execute_requests(make_buy(2, 1), make_cancel(1)),
              ElementsAre("rejected 2 market_closed"));
  client.get_socket().has_unread_input = false;
  EXPECT_THAT(client.execute_requests(make_replace(2, 3, 1), ouch::MassCancel{OrderId{4}}),
              ElementsAre("rejected 3 market_closed", "rejected 4 market_closed", "event S"));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(UnreadInputTest, HeartbeatOnlyDelaysTheStartOfDay) {
  TestClient client = start_session();
  roll_day_with_unread_input(client);
  ByteBuffer heartbeat;
  soup::append_packet(heartbeat, soup::PacketType::kClientHeartbeat);
  client.send_bytes(heartbeat);
  EXPECT_THAT(client.receive_packets(1ms), ElementsAre("event S"));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(UnreadInputTest, IncludesAPartlyReadPacket) {
  TestClient client = start_session();
  client.execute_requests(ouch::AccountQuery{});
  ByteBuffer packet;
  ouch::append_packet(packet, make_buy(1, 1));
  client.send_bytes(Bytes{packet}.first(5));
  change_phase(MarketPhase::kClosing);
  client.receive_packets();
  change_phase(MarketPhase::kOpen);
  EXPECT_THAT(client.receive_packets(), IsEmpty());
  client.send_bytes(Bytes{packet}.subspan(5));
  EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 1 market_closed", "event S"));
}

TEST_F(UnreadInputTest, EndsAlthoughNoReadEndsAtAPacketBoundary) {
  TestClient client = start_session();
  client.execute_requests(ouch::AccountQuery{});
  roll_day_with_unread_input(client);
  ByteBuffer packets;
  for (const std::uint32_t order_id : {1, 2, 3}) {
    ouch::append_packet(packets, make_buy(order_id, 1));
  }
  client.send_bytes(Bytes{packets}.first(5));
  client.send_bytes(Bytes{packets}.subspan(5, packets.size() - 10));
  EXPECT_THAT(client.receive_packets(),
              ElementsAre("rejected 1 market_closed", "event S", "accepted 2 1"));
}

TEST_F(UnreadInputTest, EndsAfter16MiBIfTheTransportNeverDrains) {
  TestClient client = start_session();
  roll_day_with_unread_input(client);
  client.get_socket().has_unread_input = true;
  ByteBuffer block;
  while (block.size() < 1 << 20) {
    soup::append_debug(block, std::string(64 - soup::kHeaderSize, 'x'));
  }
  for (int block_count = 0; block_count < 15; ++block_count) {
    client.send_bytes(block);
  }
  EXPECT_THAT(client.receive_packets(), IsEmpty());
  client.send_bytes(block);
  EXPECT_THAT(client.receive_packets(), ElementsAre("event S"));
}

TEST_F(UnreadInputTest, ResendOfAnEarlierSessionsOrderClosesTheSession) {
  start_session().execute_requests(make_buy(1, 1), make_cancel(1));
  TestClient client = start_session();
  roll_day_with_unread_input(client);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)),
              ElementsAre("event S", HasSubstr("requests were unread"), "closed"));
}

TEST_F(UnreadInputTest, ResendOfTheSessionsOwnOrderClosesIt) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  roll_day_with_unread_input(client);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)),
              ElementsAre("event S", HasSubstr("requests were unread"), "closed"));
}

TEST_F(UnreadInputTest, OrderBehindAnAnswerOfTheNewDayClosesTheSession) {
  constexpr int kQueryCount = 1025;  // One more than a session defers.
  TestClient client = start_session();
  roll_day_with_unread_input(client);
  ByteBuffer requests;
  for (int count = 0; count < kQueryCount; ++count) {
    ouch::append_packet(requests, kBalanceQuery);
  }
  ouch::append_packet(requests, make_buy(1, 1));
  client.send_bytes(requests);
  std::vector<testing::Matcher<std::string>> expected{"event S"};
  expected.insert(expected.end(), kQueryCount, StartsWith("balance"));
  expected.insert(expected.end(), {HasSubstr("requests were unread"), "closed"});
  EXPECT_THAT(client.receive_packets(), testing::ElementsAreArray(expected));
}

TEST_F(UnreadInputTest, OrderBehindABalanceQueryIsRejectedWithoutAClose) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  roll_day_with_unread_input(client);
  EXPECT_THAT(client.execute_requests(kBalanceQuery, make_buy(2, 1), kBalanceQuery),
              ElementsAre("rejected 2 market_closed", "event S", StartsWith("balance"),
                          StartsWith("balance")));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(UnreadInputTest, QueryIsAnsweredBeforeALogout) {
  TestClient client = start_session();
  roll_day_with_unread_input(client);
  ByteBuffer packets;
  ouch::append_packet(packets, kBalanceQuery);
  soup::append_packet(packets, soup::PacketType::kLogoutRequest);
  client.send_bytes(packets);
  EXPECT_THAT(client.receive_packets(), ElementsAre("event S", StartsWith("balance"), "closed"));
}

TEST_F(UnreadInputTest, OrderBehindAPendingLoginClosesTheSession) {
  change_phase(MarketPhase::kClosing);
  get_cluster().run_for(20ms);
  get_cluster().set_delay_filter([](NodeId /*source*/, NodeId destination, MessageKind /*kind*/) {
    return destination == kGateway0;
  });
  TestClient client = connect_client(make_login("TRADER"));
  client.get_socket().has_unread_input = true;
  change_phase(MarketPhase::kOpen);
  get_cluster().set_delay_filter({});
  ASSERT_THAT(client.receive_packets(), ElementsAre("login 1", "event S"));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)),
              ElementsAre(HasSubstr("requests were unread"), "closed"));
}

}  // namespace
}  // namespace kestrel::gateway
