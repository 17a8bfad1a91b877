#include "engine_fixture.h"
#include "migrate/engine_conversion.h"
#include "migrate/v1/engine.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

/// Account 0 has bought 4 at 100 from a sell that reserved at 110. It still bids for 6 at 100 and
/// then 1 at 100, and offers 2 at 120.
ByteBuffer make_v1_checkpoint(NodeId node_id) {
  const v1::Context context{node_id, 1, 2, {.instruments = {{.tick_size = Price{1}}}}};
  v1::ChannelTable channels;
  channels.get_channel(kGatewayA).state.nonce = 1;
  v1::Engine engine{context, channels};
  const auto send_order = [&](std::uint32_t account, std::uint32_t order_id, v1::Side side,
                              Quantity quantity, std::uint32_t price, std::uint32_t reserve_price) {
    const v1::EnterRequest request{.account_id = AccountId{account},
                                   .epoch = kFirstEpoch,
                                   .order_id = OrderId{order_id},
                                   .quantity = quantity,
                                   .side = side,
                                   .price = Price{price},
                                   .reserve_price = Price{reserve_price}};
    engine.on_messages(kGatewayA, to_bytes(request), {});
  };
  for (const std::uint32_t account : {1, 0}) {
    const v1::FenceRequest fence{
        .cancel_on_disconnect = true, .account_id = AccountId{account}, .epoch = kFirstEpoch};
    engine.on_messages(kGatewayA, to_bytes(fence), {});
  }
  send_order(0, 1, v1::Side::kBuy, 10, 100, 100);
  send_order(0, 2, v1::Side::kBuy, 1, 100, 100);
  send_order(0, 3, v1::Side::kSell, 2, 120, 120);
  send_order(1, 1, v1::Side::kSell, 4, 100, 110);
  return serialize_state(engine);
}

class UpgradeTest : public EngineTest {
 protected:
  UpgradeTest() {
    const ByteBuffer checkpoint = make_v1_checkpoint(harness_.context.node_id);
    Bytes unread = checkpoint;
    const ByteBuffer converted = convert_v1_engine_checkpoint(unread);
    EXPECT_TRUE(unread.empty());
    unread = converted;
    engine_->load_state(unread);
    restart_from_checkpoint();
  }
};

TEST_F(UpgradeTest, KeepsFencesCountersAndPriority) {
  send_message(make_order(1, 2, Side::kSell, 1, 100));
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 1/2 1 released 0", "executed@100 0/1 1 released 0",
                          "executed@100 1/2 1 released 0"));
  EXPECT_EQ(to_underlying(harness_.take_messages<Trade>(make_sequencer_node()).at(0).match_number),
            get_engine_base(EngineId{1}, 0) + 2);
  // The old trade report consumes its reserve price.
  EXPECT_EQ(fence_account(1).net_reserved.units, 4U * 110 + 100);
  engine_->on_channel_closed(kGatewayA);
  EXPECT_THAT(take_responses(),
              ElementsAre("canceled:Z 0/1 5 released 500", "canceled:Z 0/2 1 released 100",
                          "canceled:Z 0/3 2 released 240"));
}

TEST_F(UpgradeTest, RepeatedMarketStateSetsTheDayWithoutARoll) {
  set_market(0, 7, MarketPhase::kOpen);
  EXPECT_THAT(harness_.take_messages<CommandApplied>(make_sequencer_node()), testing::IsEmpty());
  const FenceReply reply = fence_account(0);
  EXPECT_EQ(reply.day_number, 7U);
  EXPECT_EQ(reply.highest_order_id, OrderId{3});
  EXPECT_EQ(reply.day_execution_count, 1U);
}

TEST_F(UpgradeTest, NetCountersAreCompleteFromTheNextOpen) {
  send_message(make_order(1, 2, Side::kSell, 1, 100));
  set_market(1, 1, MarketPhase::kClosing);
  set_market(2, 2, MarketPhase::kOpen);
  const FenceReply reply = fence_account(0);
  EXPECT_EQ(reply.carried_counter.units, 100U);
  EXPECT_EQ(reply.buy_counter - reply.carried_counter, Money{});
  EXPECT_EQ(reply.sell_counter.units + reply.carried_counter.units, 0U);
}

}  // namespace
}  // namespace kestrel
