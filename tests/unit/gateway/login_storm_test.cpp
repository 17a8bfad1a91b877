#include <deque>

#include "unit/gateway/login_fixture.h"

namespace kestrel::gateway {
namespace {

using testing::Contains;

class LoginStormTest : public LoginTest {
 protected:
  std::deque<TestClient> connect_clients(std::size_t count, std::string_view username) {
    std::deque<TestClient> clients;
    for (std::uint64_t run = 1; run <= count; ++run) {
      clients.push_back(connect_client(make_numbered_login(username, {.run = run, .number = 1})));
    }
    return clients;
  }
};

TEST_F(LoginStormTest, SimultaneousLoginsOfOneAccountConflictAtMostFourTimesEach) {
  constexpr std::size_t kLoginCount = 100;
  std::deque<TestClient> clients = connect_clients(kLoginCount, "TRADER");
  get_cluster().run_for(500ms);
  std::size_t open_count = 0;
  for (TestClient& client : clients) {
    EXPECT_THAT(client.receive_packets(0ms), Contains(StartsWith("+grant=")));
    open_count += client.get_socket().is_closed ? 0 : 1;
  }
  EXPECT_EQ(open_count, 1);
  EXPECT_LE(get_metric("gateway_login_conflicts_total"), 4 * kLoginCount);
}

TEST_F(LoginStormTest, OutputWaitsAtMostTwoMillisecondsForTheSendBudget) {
  TestClient client = start_session();
  get_cluster().get_gateway(0).connections.is_send_budget_used = true;
  client.send_requests(make_buy(1, 0));
  EXPECT_THAT(client.receive_packets(1500us), IsEmpty());
  EXPECT_THAT(client.receive_packets(1ms), ElementsAre("rejected 1 invalid_quantity"));
  const std::size_t heartbeat_count = client.get_heartbeat_count();
  client.receive_packets(105ms);
  EXPECT_EQ(client.get_heartbeat_count(), heartbeat_count + 1);
}

TEST_F(LoginStormTest, LoginsPassAtTheMinimumRateWhileOutputIsLate) {
  TestClient trader = start_session();
  get_cluster().get_gateway(0).is_flush_paused = true;
  trader.execute_requests(make_buy(1, 1));
  std::deque<TestClient> clients = connect_clients(400, "LARGE");
  get_cluster().run_for(150ms);
  EXPECT_THAT(get_metric("gateway_sessions"), testing::AllOf(testing::Gt(100), testing::Lt(155)));
  clients.back().receive_packets(100ms);
  EXPECT_GT(clients.back().get_heartbeat_count(), 0);
}

class LargeLoginStormTest : public LoginStormTest {
 protected:
  static constexpr std::size_t kLoginCount = 20;

  LargeLoginStormTest() {
    for (std::uint32_t index = 0; index < kLoginCount; ++index) {
      Login login{make_credential(fmt::format("B{}", index))};
      for (std::uint32_t offset = 0; offset < 128; ++offset) {
        login.account_ids.push_back(AccountId{100 + 128 * index + offset});
        genesis.accounts.push_back({login.account_ids.back(), Money{1000}});
      }
      genesis.logins.push_back(std::move(login));
    }
  }

  void connect_brokers() {
    for (std::size_t index = 0; index < kLoginCount; ++index) {
      clients_.push_back(connect_client(make_login(fmt::format("B{}", index))));
    }
    get_cluster().run_for(50ms);
  }

  std::deque<TestClient> clients_;
};

TEST_F(LargeLoginStormTest, LoginsPassAtTheMinimumRateWhile1024AccountsAreUnfenced) {
  delay_input_from(Role::kEngine);
  connect_brokers();
  EXPECT_EQ(get_metric("gateway_sessions"), 1024 / 128);
  get_cluster().run_for(100ms);
  EXPECT_EQ(get_metric("gateway_sessions"), 1024 / 128 + 1);
  get_cluster().set_delay_filter({});
  get_cluster().run_for(50ms);
  EXPECT_EQ(get_metric("gateway_accounts"), 128 * kLoginCount);
}

TEST_F(LargeLoginStormTest, OneUnreachableEngineDelaysNoLogin) {
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  connect_brokers();
  EXPECT_EQ(get_metric("gateway_sessions"), kLoginCount);
}

TEST_F(LoginStormTest, AnnouncesALongerHeartbeatIntervalOnlyToNumberedLogins) {
  TestClient unnumbered = connect_client(make_login("LARGE"));
  TestClient numbered = connect_client(make_numbered_login("TRADER", {.run = 1, .number = 1}));
  for (TestClient* client : {&unnumbered, &numbered}) {
    client->execute_requests(kRestatedQuery);
    client->receive_packets(200ms);
  }
  std::deque<TestClient> idle_clients;
  for (int count = 0; count < 4000; ++count) {
    idle_clients.emplace_back(get_cluster(), 0);
  }
  EXPECT_THAT(numbered.receive_packets(150ms), ElementsAre("+heartbeat_interval_ms=300"));
  const auto count_heartbeats = [](TestClient& client) {
    EXPECT_THAT(client.receive_packets(0ms), IsEmpty());
    const std::size_t start_count = client.get_heartbeat_count();
    client.receive_packets(900ms);
    return client.get_heartbeat_count() - start_count;
  };
  EXPECT_LE(count_heartbeats(numbered), 3);
  EXPECT_GE(count_heartbeats(unnumbered), 7);
  std::ranges::for_each(idle_clients, &TestClient::disconnect);
  EXPECT_THAT(numbered.receive_packets(350ms), ElementsAre("+heartbeat_interval_ms=100"));
}

}  // namespace
}  // namespace kestrel::gateway
