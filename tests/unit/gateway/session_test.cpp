#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using SessionTest = GatewayTest;

soup::LoginRequest make_resume(const TestClient& client, std::uint64_t sequence_number,
                               std::string_view username = "TRADER") {
  soup::LoginRequest request = make_login(username);
  request.session_name = client.get_session_name();
  request.sequence_number = sequence_number;
  return request;
}

TEST_F(SessionTest, AuthenticatesWithoutRegardToCase) {
  soup::LoginRequest request = make_login("trader");
  request.password = *pad_text<Password>("secret");
  EXPECT_THAT(connect_client(request).receive_packets(), ElementsAre("login 1", "event S"));
  request.password = *pad_text<Password>("WRONG");
  EXPECT_THAT(connect_client(request).receive_packets(), ElementsAre("JA", "closed"));
  EXPECT_THAT(connect_client(make_login("NOBODY")).receive_packets(), ElementsAre("JA", "closed"));
}

TEST_F(SessionTest, LoginWaitsUntilTheGatewayHasReferenceData) {
  TestCluster cluster{config, genesis};
  TestClient client{cluster, 0};
  client.send_login(make_login("TRADER"));
  client.send_requests(make_buy(1, 1));
  EXPECT_THAT(client.receive_packets(1s), ElementsAre("login 1", "event S", "accepted 1 1"));
}

TEST_F(SessionTest, MalformedInputClosesTheConnectionWithAMessage) {
  using namespace std::string_view_literals;
  for (const std::string_view input :
       {"\0\0"sv, "\xFF\xFF"sv, "\0\1?"sv, "\0\1U"sv, "\0\2U?"sv, "\0\3UO1"sv, "\0\1L"sv}) {
    TestClient client = start_session();
    client.send_bytes(std::as_bytes(std::span{input}));
    EXPECT_THAT(client.receive_packets(), ElementsAre(StartsWith("+"), "closed"));
  }
  TestClient client{get_cluster(), 0};
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)),
              ElementsAre("+unexpected packet type 0x55 before login", "closed"));
}

TEST_F(SessionTest, SendsHeartbeatsAndClosesSilentConnection) {
  config.gateway.client_timeout = 1s;
  TestClient client = start_session();
  EXPECT_THAT(client.receive_packets(900ms), IsEmpty());
  EXPECT_EQ(client.get_heartbeat_count(), 9);
  EXPECT_THAT(client.receive_packets(200ms), ElementsAre("+client_timeout expired", "closed"));
}

TEST_F(SessionTest, ClientTokenLimitsTheHeartbeatInterval) {
  config.gateway.heartbeat_interval = 500ms;
  TestClient other_client = start_session();
  TestClient client = connect_client(make_login("LARGE"));
  ByteBuffer token;
  soup::append_debug(token, "client_token=1");
  client.send_bytes(token);
  EXPECT_THAT(client.receive_packets(450ms), ElementsAre("login 1", "event S"));
  EXPECT_EQ(client.get_heartbeat_count(), 4);
  EXPECT_THAT(other_client.receive_packets(450ms), IsEmpty());
  EXPECT_EQ(other_client.get_heartbeat_count(), 1);
}

TEST_F(SessionTest, WritesOncePerPoll) {
  TestClient client = start_session();
  client.get_socket().write_count = 0;
  EXPECT_EQ(client.execute_requests(make_buy(1, 1), make_buy(2, 1), make_cancel(1)).size(), 3);
  EXPECT_EQ(client.get_socket().write_count, 1);
}

TEST_F(SessionTest, ResumeReplaysFromTheRequestedNumber) {
  TestClient first = start_session();
  first.execute_requests(make_buy(1, 5));
  first.disconnect();
  start_session("LARGE").execute_requests(make_sell(1, 2));

  EXPECT_THAT(connect_client(make_resume(first, 5)).receive_packets(), ElementsAre("JS", "closed"));
  EXPECT_THAT(connect_client(make_resume(first, 2, "LARGE")).receive_packets(),
              ElementsAre("JS", "closed"));
  TestClient second = connect_client(make_resume(first, 2));
  EXPECT_THAT(second.receive_packets(), ElementsAre("login 2", "accepted 1 5", "executed 1 2@100"));
  EXPECT_THAT(connect_client(make_resume(first, 0)).execute_requests(make_cancel(1)),
              ElementsAre("login 4", "canceled 1 3 U"));
  EXPECT_THAT(second.receive_packets(), ElementsAre("closed"));
}

TEST_F(SessionTest, ShortWritesKeepPacketsWhole) {
  TestClient client = connect_client(make_login("TRADER"));
  client.get_socket().capacity = 7;
  client.send_requests(make_buy(1, 1));
  Packets packets;
  for (int read_count = 0; read_count < 25; ++read_count) {
    std::ranges::copy(client.receive_packets(150ms), std::back_inserter(packets));
  }
  EXPECT_THAT(packets, ElementsAre("login 1", "event S", "accepted 1 1"));
}

TEST_F(SessionTest, SlowReaderIsClosedButItsRestatementMayExceedTheWindow) {
  config.gateway.resume_window_bytes = 4096;
  TestClient client = start_session("LARGE");
  client.get_socket().capacity = 0;
  for (std::uint32_t order_id = 1; order_id <= 100; ++order_id) {
    client.send_requests(make_buy(order_id, 1));
  }
  EXPECT_THAT(client.receive_packets(), ElementsAre("closed"));
  EXPECT_EQ(get_metric("gateway_slow_readers_total"), 1);

  TestClient next_client = connect_client(make_login("LARGE"));
  next_client.get_socket().capacity = 0;
  EXPECT_THAT(next_client.receive_packets(), IsEmpty());
  next_client.get_socket().capacity = SIZE_MAX;
  EXPECT_THAT(next_client.receive_packets(), testing::Contains(StartsWith("open")).Times(100));
}

TEST_F(SessionTest, CancelOnDisconnectCancelsOpenAndHeldOrders) {
  TestClient client = start_session("COD");
  client.send_requests(make_buy(1, 10), make_buy(2, 10));
  client.disconnect();
  EXPECT_THAT(connect_client(make_resume(client, 2, "COD")).receive_packets(),
              ElementsAre("login 2", "rejected 2 unavailable", "accepted 1 10", "canceled 1 10 Z"));
}

TEST_F(SessionTest, ClientThatAsksLearnsThatOneOfItsAccountsHasMoved) {
  ByteBuffer heartbeat;
  soup::append_packet(heartbeat, soup::PacketType::kClientHeartbeat);
  for (const bool sends_cancel : {false, true}) {
    TestClient client = start_session("BROKER");
    client.execute_requests(ouch::AccountQuery{.is_restated = true});
    start_session("TRADER", 1);
    client.send_bytes(heartbeat);
    EXPECT_THAT(client.receive_packets(), IsEmpty());
    ByteBuffer request;
    soup::append_debug(request, "report_moves");
    client.send_bytes(request);
    if (sends_cancel) {
      client.send_requests(make_cancel(1));
    } else {
      client.send_bytes(heartbeat);
    }
    EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 0 stale_epoch"));
    client.send_bytes(heartbeat);
    EXPECT_THAT(client.receive_packets(), IsEmpty());
  }
}

TEST_F(SessionTest, IdleHistoriesDoNotShrinkTheResumeWindowOfOthers) {
  const auto generate_reports = [](TestClient& client, std::size_t byte_count) {
    ByteBuffer requests;
    for (int count = 0; count < 1000; ++count) {
      ouch::append_packet(requests, ouch::AccountQuery{.account_index = 9});
    }
    for (std::size_t size = 0; size < byte_count;) {
      client.send_bytes(requests);
      size += 1000 * ouch::kMaxPacketSize<ouch::Rejected> / 2;
      client.receive_packets(100us);
    }
  };
  std::vector<TestClient> idle_clients;
  for (std::uint32_t index = 0; index < 14; ++index) {
    const std::string username = std::to_string(index);
    genesis.accounts.push_back({AccountId{10 + index}, Money{1}});
    genesis.logins.push_back({make_credential(username), {AccountId{10 + index}}});
  }
  for (std::uint32_t index = 0; index < 14; ++index) {
    idle_clients.push_back(start_session(std::to_string(index)));
    idle_clients.back().get_socket().is_recording = false;
    generate_reports(idle_clients.back(), config.gateway.resume_window_bytes);
  }
  TestClient client = start_session();
  generate_reports(client, 1 << 20);
  EXPECT_EQ(connect_client(make_resume(client, 2)).receive_packets().front(), "login 2");
}

}  // namespace
}  // namespace kestrel::gateway
