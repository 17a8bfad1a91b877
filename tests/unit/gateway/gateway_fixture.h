#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <string_view>

#include "unit/gateway/test_client.h"
#include "unit/gateway/test_cluster.h"

namespace kestrel::gateway {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;
using testing::UnorderedElementsAre;

// Both instruments have tick size 2 and the band 90 to 110.
inline constexpr Symbol kEngine0Symbol = *pad_text<Symbol>("AAA");
inline constexpr Symbol kEngine1Symbol = *pad_text<Symbol>("BBB");
inline constexpr AccountId kAccountId{1};  // Its balance is 1,000.
inline constexpr AccountId kLargeAccountId{2};
inline constexpr NodeId kGateway0 = make_gateway_node(GatewayId{0});
inline constexpr NodeId kGateway1 = make_gateway_node(GatewayId{1});
inline constexpr ouch::AccountQuery kBalanceQuery{.is_balance_query = true};

ouch::EnterOrder make_buy(std::uint32_t order_id, Quantity quantity, ouch::RawPrice price = 100,
                          Symbol symbol = kEngine0Symbol);
ouch::EnterOrder make_sell(std::uint32_t order_id, Quantity quantity, ouch::RawPrice price = 100,
                           Symbol symbol = kEngine0Symbol);
ouch::ReplaceOrder make_replace(std::uint32_t original_order_id, std::uint32_t order_id,
                                Quantity quantity, ouch::RawPrice price = 100);
ouch::CancelOrder make_cancel(std::uint32_t order_id, Quantity quantity = 0);
soup::LoginRequest make_login(std::string_view username);

/// Selects the datagrams from `gateway` to the replicas of one engine.
TestCluster::DatagramFilter select_engine_requests(NodeId gateway, std::uint16_t engine_index);
/// Selects the live stream and its retransmits on their way to `gateway`.
TestCluster::DatagramFilter select_stream(NodeId gateway);

/// The logins are TRADER (kAccountId), COD (the same, with cancel-on-disconnect), LARGE
/// (kLargeAccountId) and BROKER (both accounts).
class GatewayTest : public testing::Test {
 protected:
  GatewayTest();

  /// Starts the cluster on first use, so a test can change `config` and `genesis` before that.
  TestCluster& get_cluster();

  /// Sends a login and does not wait for the answer.
  TestClient connect_client(const soup::LoginRequest& request, std::uint16_t gateway_index = 0);
  /// Starts a session, and expects that it has no orders to restate.
  TestClient start_session(std::string_view username = "TRADER", std::uint16_t gateway_index = 0);

  std::optional<RequestStatus> execute_admin_request(const StreamEvent& event,
                                                     InstrumentChange change = {});
  /// Commits an event of kAccountId.
  void change_account(EventType type, const auto& body) {
    ASSERT_EQ(execute_admin_request(make_event(type, kAccountId, body)), RequestStatus::kOk);
  }
  void change_reference_data(EventType type, const auto& body, InstrumentChange change = {}) {
    ASSERT_EQ(execute_admin_request(make_event(type, kNoAccount, body), change),
              RequestStatus::kOk);
  }

  [[nodiscard]] Credential make_credential(std::string_view username) const;
  std::uint64_t get_metric(const std::string& name) {
    return get_cluster().get_gateway(0).metrics.get_value(name);
  }

  ClusterConfig config;
  Genesis genesis;

 private:
  std::optional<TestCluster> cluster_;
};

}  // namespace kestrel::gateway
