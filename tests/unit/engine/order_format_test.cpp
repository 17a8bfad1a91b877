#include <bit>

#include "engine_fixture.h"

// The fields of requests and responses, under the current and the earlier rules.

namespace kestrel {
namespace {

using testing::ElementsAre;

ReplaceRequest make_replace(std::uint32_t order_id, std::uint32_t original_id) {
  return {.epoch = kFirstEpoch,
          .order_id = OrderId{order_id},
          .original_order_id = OrderId{original_id},
          .quantity = 1,
          .price = Price{101},
          .reserve_price = Price{101},
          .additional_reserved = Money{1}};
}

TEST_F(EngineTest, EveryUnsupportedPolicyIsRejectedAndReleasesItsReservation) {
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  take_responses();
  std::set<std::uint32_t> supported_bits{0x02, 0x20, 0x40, 0x41, 0x42};
  for (const std::uint32_t cross : {0x08, 0x10, 0x18}) {
    supported_bits.insert({cross, cross | 0x01, cross | 0x40, cross | 0x41});
  }
  for (std::uint32_t bits = 2; bits <= UINT8_MAX; ++bits) {
    if (supported_bits.contains(bits)) {
      continue;
    }
    EnterRequest order = make_order(0, 2 * bits, Side::kBuy, 1, 100);
    ReplaceRequest replace = make_replace(2 * bits + 1, 1);
    order.policy = replace.policy = std::bit_cast<ExecutionPolicy>(static_cast<std::uint8_t>(bits));
    send_message(order);
    send_message(replace);
    ASSERT_THAT(take_responses(),
                ElementsAre(fmt::format("rejected:107 0/{} 0 released 100", 2 * bits),
                            fmt::format("rejected:107 0/{} 0 released 1", 2 * bits + 1)));
  }
  EXPECT_EQ(engine_->get_account_totals(AccountId{0}).open_order_count, 1);
}

TEST_F(EngineTest, UnsupportedSelfTradeModeIsRejected) {
  EnterRequest order = make_order(0, 1, Side::kBuy, 1, 100);
  order.self_trade_prevention = SelfTradePrevention{3};
  send_message(order);
  EXPECT_THAT(take_responses(), ElementsAre("rejected:107 0/1 0 released 100"));
}

TEST_F(EngineTest, ResponsesNameTheInstrument) {
  const auto send_order = [&](EnterRequest order) {
    order.instrument_id = InstrumentId{1};
    send_message(order);
  };
  send_order(make_order(0, 1, Side::kBuy, 3, 100));
  send_order(make_order(1, 1, Side::kSell, 1, 100));
  send_message(ModifyRequest{
      .side = Side::kBuy, .epoch = kFirstEpoch, .order_id = OrderId{1}, .quantity = 1});
  ReplaceRequest replace = make_replace(2, 1);
  replace.quantity = 2;
  send_message(replace);
  send_message(CancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{2}});
  send_order(make_order(0, 3, Side::kBuy, 1, to_underlying(kMaxPrice) + 1));
  std::vector<Outcome> outcomes;
  for (const OrderResponse& response : harness_.take_messages<OrderResponse>(kGatewayA)) {
    outcomes.push_back(Outcome{response.outcome});
    EXPECT_EQ(response.instrument_id, InstrumentId{1}) << "response " << outcomes.size();
  }
  using enum Outcome;
  EXPECT_THAT(outcomes, ElementsAre(kAccepted, kAccepted, kExecuted, kExecuted, kModified,
                                    kReplaced, kCanceled, kRejected));
}

TEST_F(EngineTest, RestatementHasTheAttributesOfEitherRequestLayout) {
  std::vector<OrderAttributes> expected;
  std::uint32_t order_id = 0;
  for (const char display : {'Y', 'A', 'N'}) {
    for (const char capacity : {'A', 'P', 'R', 'O'}) {
      const OrderAttributes attributes{*pad_text<ClientOrderId>("FOURTEEN-CHARS"), display,
                                       capacity};
      EnterRequest order = make_order(0, ++order_id, Side::kBuy, 1, 100);
      order.attributes = attributes;
      send_message(order);
      send_message(SupersededEnterRequest{.quantity = 1,
                                          .side = pack_side(Side::kBuy),
                                          .order_id = OrderId{++order_id},
                                          .epoch = kFirstEpoch,
                                          .price = Price{100},
                                          .reserve_price = Price{100},
                                          .attributes = attributes});
      expected.insert(expected.end(), 2, attributes);
    }
  }
  send_message(FenceRequest{.epoch = Epoch{9}}, kGatewayB);
  const auto orders = harness_.take_messages<OpenOrder>(kGatewayB);
  ASSERT_EQ(orders.size(), expected.size());
  for (std::size_t index = 0; index < orders.size(); ++index) {
    EXPECT_TRUE(std::ranges::equal(to_bytes(orders[index].attributes), to_bytes(expected[index])))
        << index;
  }
}

TEST_F(EngineTest, NewBandOfEarlierRulesCancelsWithTheReservePriceReason) {
  engine_->set_rule_version(RuleVersion::kViewGaps);
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  Instrument instrument = make_instrument(0, 1);
  instrument.upper_band = Price{99};
  send_command(1, EventType::kInstrumentChanged, kNoAccount, instrument);
  const auto responses = harness_.take_messages<SupersededOrderResponse>(kGatewayA);
  ASSERT_EQ(responses.size(), 2);
  EXPECT_EQ(responses[1].outcome, Outcome::kCanceled);
  EXPECT_EQ(+responses[1].code, to_underlying(CancelReason::kReservePrice));
}

TEST_F(EngineTest, RulesOfRelease040ClearTheRequestCounterAndChangeTheResponse) {
  engine_->set_rule_version(RuleVersion::kViewGaps);
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  EXPECT_EQ(harness_.take_messages<SupersededOrderResponse>(kGatewayA).size(), 1);
  engine_->set_rule_version(RuleVersion::kRelease040);
  send_message(make_order(0, 2, Side::kBuy, 1, 100));
  EXPECT_THAT(take_responses(), ElementsAre("accepted 0/2 1 released 0"));
  EXPECT_EQ(fence_account(0).expiry_checksum, 0);
}

}  // namespace
}  // namespace kestrel
