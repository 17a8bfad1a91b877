#include <list>
#include <random>

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr Money kBalance{60'000};

/// A client that pipelines, reuses numbers and moves without waiting for any answer.
class RandomRequestsTest : public GatewayTest, public testing::WithParamInterface<unsigned> {
 protected:
  std::uint32_t draw_below(std::uint32_t bound) { return random_() % bound; }

  void send_random_request(TestClient& client) {
    order_id_ += draw_below(3);
    const std::uint32_t earlier_id = order_id_ - draw_below(8);
    const Quantity quantity = draw_below(40);
    const ouch::RawPrice price = 96 + 2 * draw_below(5);
    const Symbol symbol = draw_below(2) == 0 ? kEngine0Symbol : kEngine1Symbol;
    const ouch::Request requests[] = {
        make_buy(order_id_, quantity, price - 4, symbol),
        make_sell(order_id_, quantity, price, symbol),
        make_replace(earlier_id, order_id_, quantity, price),
        make_cancel(earlier_id, quantity / 8),
        ouch::ModifyOrder{OrderId{earlier_id}, draw_below(2) == 0 ? Side::kBuy : Side::kSellShort,
                          quantity / 2},
        ouch::MassCancel{.order_id = OrderId{order_id_}, .symbol = symbol}};
    std::visit([&](const auto& request) { client.send_requests(request); },
               requests[draw_below(101) / 20]);
  }

 private:
  std::mt19937 random_{GetParam()};
  std::uint32_t order_id_ = 8;
};

TEST_P(RandomRequestsTest, StaysWithinTheBalanceAndReleasesEveryReservation) {
  genesis.accounts[0].balance = kBalance;
  std::list<TestClient> clients{start_session()};
  for (int step = 0; step < 2000; ++step) {
    if (draw_below(100) == 0 || clients.back().get_socket().is_closed) {
      clients.push_back(connect_client(make_login("TRADER"), draw_below(2)));
    }
    if (draw_below(20) == 0) {
      const NodeId gateway = draw_below(2) == 0 ? kGateway0 : kGateway1;
      get_cluster().set_delay_filter(select_engine_requests(gateway, draw_below(2)));
    }
    if (draw_below(500) == 0) {
      get_cluster().send_admin_request(
          {.account_id = kAccountId, .type = EventType::kAccountKilled});
      get_cluster().send_admin_request(
          {.account_id = kAccountId, .type = EventType::kAccountReinstated});
    }
    send_random_request(clients.back());
    get_cluster().run_for(draw_below(4) * 100us);
  }
  get_cluster().set_delay_filter({});
  get_cluster().run_for(100ms);

  TestClient client = connect_client(make_login("TRADER"));
  client.execute_requests(ouch::MassCancel{OrderId{100'000}});
  ASSERT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre(StartsWith("balance 60000 reserved 0 ")));
  const Money filled = *client.get_last_report<ouch::AccountQueryResponse>().filled;
  EXPECT_GT(filled, Money{kBalance.units / 2});
  EXPECT_LE(filled, kBalance);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRequestsTest, testing::Range(0U, 10U));

}  // namespace
}  // namespace kestrel::gateway
