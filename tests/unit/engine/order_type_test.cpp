#include "engine_fixture.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using enum ExecutionPolicy::Lifetime;

constexpr ExecutionPolicy kPostOnly{{.is_post_only = true}};
constexpr ExecutionPolicy kMarket{{.is_market = true}};
constexpr ExecutionPolicy kImmediate{{.lifetime = kImmediateOrCancel}};
constexpr ExecutionPolicy kAllOrNothing{{.lifetime = kFillOrKill}};

class OrderTypeTest : public EngineTest {
 protected:
  /// Account 1 rests one order at each of `prices`.
  void add_makers(Side side, Quantity quantity, std::initializer_list<std::uint32_t> prices) {
    for (const std::uint32_t price : prices) {
      send_message(make_order(1, ++last_maker_id_, side, quantity, price));
    }
    std::ignore = take_responses();
  }

  static EnterRequest set_policy(ExecutionPolicy policy, EnterRequest request) {
    request.policy = policy;
    return request;
  }

  static ReplaceRequest make_replace(ExecutionPolicy policy, Quantity quantity,
                                     std::uint32_t price) {
    return {.policy = policy,
            .epoch = kFirstEpoch,
            .order_id = OrderId{2},
            .original_order_id = OrderId{1},
            .quantity = quantity,
            .price = Price{price},
            .reserve_price = Price{price},
            .additional_reserved = Money{1000}};
  }

  /// Returns the responses for account 0, without their releases.
  std::vector<std::string> take_outcomes() {
    std::vector<std::string> outcomes;
    for (const std::string& line : take_responses()) {
      if (line.find(" 0/") != std::string::npos) {
        outcomes.push_back(line.substr(0, line.find(" released")));
      }
    }
    return outcomes;
  }

  std::uint32_t last_maker_id_ = 0;
};

TEST_F(OrderTypeTest, PostOnlyOrderIsCanceledWholeIfItWouldMatch) {
  add_makers(Side::kBuy, 1, {100});
  send_message(set_policy(kPostOnly, make_order(0, 1, Side::kSell, 5, 100, 110)));
  send_message(set_policy(kPostOnly, make_order(0, 2, Side::kSell, 5, 101, 110)));
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 0/1 5 released 0", "canceled:G 0/1 5 released 550",
                          "accepted 0/2 5 released 45"));
}

TEST_F(OrderTypeTest, PostOnlyReplaceThatWouldMatchEndsTheOrder) {
  add_makers(Side::kSell, 1, {101});
  send_message(make_order(0, 1, Side::kBuy, 5, 100));
  send_message(make_replace(kPostOnly, 5, 101));
  EXPECT_THAT(take_outcomes(), ElementsAre("accepted 0/1 5", "replaced 0/2 5", "canceled:G 0/2 5"));
  EXPECT_EQ(fence_account(0).net_reserved, MoneyCounter{});
}

TEST_F(OrderTypeTest, RestatementHasThePolicyAfterARestart) {
  send_message(set_policy(kPostOnly, make_order(0, 1, Side::kBuy, 5, 100)));
  restart_from_checkpoint();
  send_message(FenceRequest{.epoch = Epoch{9}}, kGatewayB);
  const OpenOrder order = harness_.take_messages<OpenOrder>(kGatewayB).at(0);
  EXPECT_EQ(ExecutionPolicy::from_bits(order.policy_bits), kPostOnly);
  EXPECT_EQ(Quantity{order.open_quantity}, 5);
}

TEST_F(OrderTypeTest, FillOrKillCountsOnlyTheQuantityWithinItsLimit) {
  add_makers(Side::kSell, 2, {100, 100, 400, 401});
  send_message(set_policy(kAllOrNothing, make_order(0, 1, Side::kBuy, 7, 400)));
  send_message(set_policy(kAllOrNothing, make_order(0, 2, Side::kBuy, 6, 400)));
  EXPECT_THAT(take_outcomes(),
              ElementsAre("accepted 0/1 7", "canceled:I 0/1 7", "accepted 0/2 6",
                          "executed@100 0/2 2", "executed@100 0/2 2", "executed@400 0/2 2"));
}

TEST_F(OrderTypeTest, MinimumQuantityExecutesAtLeastThatOrNothing) {
  add_makers(Side::kSell, 2, {100, 101});
  for (const auto& [order_id, minimum] : {std::pair{1, 5}, {2, 4}}) {
    send_message(ExtendedEnterRequest(
        set_policy(kImmediate, make_order(0, order_id, Side::kBuy, 9, 101)), minimum));
  }
  EXPECT_THAT(take_outcomes(),
              ElementsAre("accepted 0/1 9", "canceled:I 0/1 9", "accepted 0/2 9",
                          "executed@100 0/2 2", "executed@101 0/2 2", "canceled:I 0/2 5"));
}

TEST_F(OrderTypeTest, MinimumOfAReplaceIsAtMostItsOpenQuantity) {
  send_message(make_order(0, 1, Side::kBuy, 5, 100));
  add_makers(Side::kSell, 3, {100, 101});
  send_message(ExtendedReplaceRequest{make_replace(kImmediate, 5, 101), 4});
  EXPECT_THAT(take_outcomes(), ElementsAre("replaced 0/2 2", "executed@101 0/2 2"));
}

TEST_F(OrderTypeTest, MinimumExcludesBidsAboveTheReservePrice) {
  add_makers(Side::kBuy, 5, {111, 100});
  send_message(set_policy(kAllOrNothing, make_order(0, 1, Side::kSell, 5, 100, 110)));
  EXPECT_THAT(take_outcomes(), ElementsAre("accepted 0/1 5", "canceled:I 0/1 5"));
}

TEST_F(OrderTypeTest, MinimumExcludesWhatSelfTradePreventionWouldStop) {
  send_message(make_order(0, 1, Side::kSell, 5, 100));
  add_makers(Side::kSell, 5, {101});
  const auto send_order = [&](std::uint32_t order_id, Quantity quantity, SelfTradePrevention mode) {
    EnterRequest request =
        set_policy(kAllOrNothing, make_order(0, order_id, Side::kBuy, quantity, 101));
    request.self_trade_prevention = mode;
    send_message(request);
  };
  send_order(2, 5, SelfTradePrevention::kCancelNewest);
  send_order(3, 6, SelfTradePrevention::kCancelOldest);
  send_order(4, 5, SelfTradePrevention::kCancelOldest);
  EXPECT_THAT(take_outcomes(), ElementsAre("accepted 0/2 5", "canceled:I 0/2 5", "accepted 0/3 6",
                                           "canceled:I 0/3 6", "accepted 0/4 5", "canceled:Q 0/1 5",
                                           "executed@101 0/4 5"));
}

TEST_F(OrderTypeTest, LongFillOrKillSpansSlices) {
  engine_->set_slice_size(1);
  for (int count = 0; count < 50; ++count) {
    add_makers(Side::kSell, 1, {100U + count * 10});
  }
  send_message(set_policy(kAllOrNothing, make_order(0, 1, Side::kBuy, 51, 1000)));
  EXPECT_THAT(take_outcomes(), ElementsAre("accepted 0/1 51", "canceled:I 0/1 51"));
  send_message(set_policy(kAllOrNothing, make_order(0, 2, Side::kBuy, 50, 1000)));
  const auto responses = harness_.take_messages<OrderResponse>(kGatewayA);
  ASSERT_EQ(responses.size(), 101);
  EXPECT_EQ(MessageType{responses.back().completed_request}, MessageType::kEnterRequest);
}

TEST_F(OrderTypeTest, MarketOrderStopsAtItsCollar) {
  add_makers(Side::kSell, 1, {1000, 1050, 1051});
  add_makers(Side::kBuy, 1, {900, 855, 854});
  send_message(set_policy(kMarket, make_order(0, 1, Side::kBuy, 3, 2000)));
  send_message(set_policy(kMarket, make_order(0, 2, Side::kSell, 3, 2000)));
  EXPECT_THAT(take_outcomes(),
              ElementsAre("accepted 0/1 3", "executed@1000 0/1 1", "executed@1050 0/1 1",
                          "canceled:K 0/1 1", "accepted 0/2 3", "executed@900 0/2 1",
                          "executed@855 0/2 1", "canceled:K 0/2 1"));
  EXPECT_EQ(fence_account(0).net_reserved, MoneyCounter{1000 + 1050 + 900 + 855});
}

TEST_F(OrderTypeTest, MarketOrderNeverRests) {
  send_message(set_policy(kMarket, make_order(0, 1, Side::kSell, 3, 2000)));
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 0/1 3 released 0", "canceled:I 0/1 3 released 6000"));
}

TEST_F(OrderTypeTest, MarketOrderStaysWithinTheBandAndItsReservation) {
  add_makers(Side::kSell, 1, {1000, 1010, 1020});
  Instrument instrument = make_instrument(0, 1);
  instrument.upper_band = Price{1015};
  send_command(1, EventType::kInstrumentChanged, kNoAccount, instrument);
  send_message(set_policy(kMarket, make_order(0, 1, Side::kBuy, 3, 1005)));
  send_message(set_policy(kMarket, make_order(0, 2, Side::kBuy, 3, 2000)));
  EXPECT_THAT(take_outcomes(),
              ElementsAre("accepted 0/1 3", "executed@1000 0/1 1", "canceled:K 0/1 2",
                          "accepted 0/2 3", "executed@1010 0/2 1", "canceled:K 0/2 2"));
}

TEST_F(OrderTypeTest, UnsupportedCombinationsAreRejected) {
  ExtendedEnterRequest reserved{set_policy(kImmediate, make_order(0, 1, Side::kBuy, 2, 1)), 2};
  reserved.reserved = 1;
  send_message(reserved);
  send_message(ExtendedEnterRequest{make_order(0, 2, Side::kBuy, 2, 1), 2});
  send_message(set_policy(ExecutionPolicy{{.lifetime = kImmediateOrCancel, .is_post_only = true}},
                          make_order(0, 3, Side::kBuy, 2, 1)));
  send_message(set_policy(ExecutionPolicy{{.is_post_only = true, .is_market = true}},
                          make_order(0, 4, Side::kBuy, 2, 1)));
  EXPECT_THAT(take_outcomes(), ElementsAre("rejected:107 0/1 0", "rejected:107 0/2 0",
                                           "rejected:107 0/3 0", "rejected:107 0/4 0"));
}

}  // namespace
}  // namespace kestrel
