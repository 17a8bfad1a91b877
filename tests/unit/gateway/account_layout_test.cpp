#include <gtest/gtest.h>

#include "gateway/account/account.h"
#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

TEST(AccountLayoutTest, HooksOwnershipAndExposureFillTheFirstCacheLine) {
  const RiskCheck risk;
  const auto ledger_offset = reinterpret_cast<const std::byte*>(&risk.get_ledger()) -
                             reinterpret_cast<const std::byte*>(&risk);
  EXPECT_EQ(sizeof(ListHook<ChangedTag>) + sizeof(ListHook<HoldingTag>) + sizeof(OwnershipState) +
                ledger_offset,
            64);
}

using ManyEnginesTest = GatewayTest;

TEST_F(ManyEnginesTest, SellWaitsForAReleaseAtAnEngineBeyondTheInlineCounts) {
  config.engine_count = 10;
  genesis.instruments[1].engine_id = EngineId{9};
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 5, 100, kEngine1Symbol));
  EXPECT_THAT(client.execute_requests(make_cancel(1), make_sell(2, 5)),
              ElementsAre(StartsWith("canceled 1"), "accepted 2 5"));
}

}  // namespace
}  // namespace kestrel::gateway
