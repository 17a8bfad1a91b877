#include "engine_fixture.h"
#include "wire/engine_set_messages.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(EngineTest, SellExecutesAboveItsLimitAndReleasesSurplusWhenItRests) {
  send_message(make_order(0, 1, Side::kBuy, 4, 105));
  send_message(make_order(1, 1, Side::kSell, 10, 100, 110));
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 0/1 4 released 0", "accepted 1/1 10 released 0",
                          "executed@105 0/1 4 released 0", "executed@105 1/1 4 released 80"));
  const auto trades = harness_.take_messages<Trade>(make_sequencer_node());
  ASSERT_EQ(trades.size(), 1U);
  EXPECT_EQ(trades[0].taker.reserve_price, Price{105});
  EXPECT_EQ(get_engine_id(trades[0].match_number), EngineId{1});
}

TEST_F(EngineTest, CancelsSellInsteadOfExecutingAboveItsReservePrice) {
  send_message(make_order(0, 1, Side::kBuy, 4, 105));
  take_responses();
  send_message(make_order(1, 1, Side::kSell, 10, 100, 104));
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 1/1 10 released 0", "canceled:K 1/1 10 released 1040"));
}

TEST_F(EngineTest, FenceRestatesOrdersRejectsOldOwnerAndReroutesExecutions) {
  send_message(make_order(0, 7, Side::kBuy, 4, 100));
  take_responses();
  send_message(FenceRequest{.account_id = AccountId{0}, .epoch = Epoch{4}}, kGatewayB);
  EXPECT_EQ(harness_.peek_messages<OpenOrder>(kGatewayB).at(0).open_quantity, 4U);
  const FenceReply reply = harness_.take_messages<FenceReply>(kGatewayB).at(0);
  EXPECT_EQ(reply.net_reserved.units, 400U);
  EXPECT_EQ(reply.highest_order_id, OrderId{7});

  send_message(make_order(0, 8, Side::kBuy, 1, 100));
  send_message(FenceRequest{.account_id = AccountId{0}, .epoch = Epoch{3}});
  EXPECT_THAT(take_responses(),
              ElementsAre("rejected:103 0/8 0 released 100", "rejected:103 0/0 0 released 0"));
  send_message(make_order(1, 1, Side::kSell, 9, 100));
  EXPECT_THAT(take_responses(kGatewayB), ElementsAre("executed@100 0/7 4 released 0"));
}

TEST_F(EngineTest, ReplaceThatRacedAFillMustStillBeCovered) {
  send_message(make_order(0, 1, Side::kBuy, 10, 100));
  send_message(make_order(1, 1, Side::kSell, 6, 100));
  take_responses();
  ReplaceRequest replace{.epoch = kFirstEpoch,
                         .account_id = AccountId{0},
                         .order_id = OrderId{2},
                         .original_order_id = OrderId{1},
                         .quantity = 20,
                         .price = Price{50},
                         .reserve_price = Price{50},
                         .additional_reserved = Money{299}};
  send_message(replace);
  replace.order_id = OrderId{3};
  replace.additional_reserved = Money{300};
  send_message(replace);
  replace.order_id = OrderId{4};
  send_message(replace);
  EXPECT_THAT(take_responses(),
              ElementsAre("rejected:15 0/2 0 released 299", "replaced 0/3 14 released 0",
                          "ignored 0/4 0 released 300"));
}

TEST_F(EngineTest, OneOrderSweepsTwentyThousand) {
  for (std::uint32_t order_id = 1; order_id <= 20'000; ++order_id) {
    send_message(make_order(0, order_id, Side::kSell, 1, 100 + order_id % 500));
  }
  send_message(make_order(1, 1, Side::kBuy, 20'000, 600));
  const auto trades = harness_.take_messages<Trade>(make_sequencer_node());
  EXPECT_EQ(trades.size(), 20'000U);
  EXPECT_TRUE(std::ranges::is_sorted(trades, {}, &Trade::price));
  EXPECT_EQ(harness_.metrics.get_value("engine_open_orders"), 0U);
}

TEST_F(EngineTest, KillSwitchCancelsAndFencesWithoutTheOwner) {
  send_message(make_order(0, 1, Side::kBuy, 4, 100));
  take_responses();
  send_command(1, EventType::kAccountKilled, AccountId{0}, EpochChange{Epoch{3}});
  send_message(make_order(0, 2, Side::kBuy, 1, 100));
  EXPECT_THAT(take_responses(),
              ElementsAre("canceled:S 0/1 4 released 400", "rejected:103 0/2 0 released 100"));
  EXPECT_EQ(harness_.take_messages<CommandApplied>(make_sequencer_node()).size(), 1U);
}

TEST_F(EngineTest, EndOfDayExpiresOrdersAndRejectsNewOnes) {
  send_message(make_order(0, 1, Side::kBuy, 4, 100));
  take_responses();
  set_market(1, 1, MarketPhase::kClosing);
  restart_from_checkpoint();
  send_message(make_order(0, 2, Side::kBuy, 1, 100));
  EXPECT_THAT(take_responses(),
              ElementsAre("canceled:T 0/1 4 released 400", "rejected:2 0/2 0 released 100"));
}

TEST_F(EngineTest, FenceReplySumsTheExpiriesOfEveryDaySinceRelease041) {
  std::uint64_t sequence = 0;
  for (std::uint32_t day_number = 1; day_number <= 3; ++day_number) {
    engine_->set_rule_version(day_number == 1 ? RuleVersion::kRelease040 : kCurrentRuleVersion);
    send_stamp(sequence);
    send_message(make_order(0, 1, Side::kBuy, 1, 100));
    send_message(make_order(0, 2, Side::kBuy, 1, 100));
    send_message(CancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{1}});
    set_market(++sequence, day_number, MarketPhase::kClosing);
    set_market(++sequence, day_number + 1, MarketPhase::kOpen);
  }
  restart_from_checkpoint();
  EXPECT_EQ(fence_account(0).expiry_checksum,
            compute_expiry_term(2, OrderId{2}) + compute_expiry_term(3, OrderId{2}));
  EXPECT_EQ(fence_account(1).expiry_checksum, 0U);
}

TEST_F(EngineTest, RejectsUnknownInstrumentsAndPricesBetweenTicks) {
  const auto send_order = [&](std::uint32_t order_id, std::uint16_t instrument,
                              std::uint32_t price) {
    EnterRequest order = make_order(0, order_id, Side::kBuy, 1, price);
    order.instrument_id = InstrumentId{instrument};
    send_message(order);
  };
  restart_from_checkpoint();
  send_order(1, 2, 100);
  send_order(2, 4, 100);
  send_order(3, 3, 101);
  send_order(4, 3, 100);
  send_message(ReplaceRequest{.epoch = kFirstEpoch,
                              .order_id = OrderId{5},
                              .original_order_id = OrderId{4},
                              .quantity = 1,
                              .price = Price{99},
                              .reserve_price = Price{99}});
  EXPECT_THAT(take_responses(),
              ElementsAre("rejected:17 0/1 0 released 100", "rejected:17 0/2 0 released 100",
                          "rejected:106 0/3 0 released 101", "accepted 0/4 1 released 0",
                          "rejected:106 0/5 0 released 0"));
}

TEST_F(EngineTest, IgnoresOrderIdZero) {
  send_message(make_order(0, 0, Side::kBuy, 1, 100));
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  send_message(ReplaceRequest{.epoch = kFirstEpoch,
                              .original_order_id = OrderId{1},
                              .quantity = 1,
                              .price = Price{100},
                              .reserve_price = Price{100}});
  EXPECT_THAT(take_responses(),
              testing::ElementsAre("ignored 0/0 0 released 100", "accepted 0/1 1 released 0",
                                   "ignored 0/0 0 released 0"));
}

TEST_F(EngineTest, ClosedChannelCancelsOnlyAccountsThatAskedForIt) {
  send_message(make_order(0, 1, Side::kBuy, 4, 100));
  send_message(make_order(1, 1, Side::kBuy, 5, 100));
  send_message(
      FenceRequest{.cancel_on_disconnect = true, .account_id = AccountId{1}, .epoch = Epoch{3}});
  take_responses();
  engine_->on_channel_closed(kGatewayB);
  EXPECT_THAT(take_responses(), IsEmpty());
  engine_->on_channel_closed(kGatewayA);
  EXPECT_THAT(take_responses(), ElementsAre("canceled:Z 1/1 5 released 500"));
}

TEST_F(EngineTest, SilentGatewayLosesOrdersOnceAndKeepsTrading) {
  send_message(
      FenceRequest{.cancel_on_disconnect = true, .account_id = AccountId{0}, .epoch = Epoch{3}});
  EnterRequest order = make_order(0, 1, Side::kBuy, 4, 100);
  order.epoch = Epoch{3};
  send_message(order);
  send_message(make_order(1, 1, Side::kBuy, 5, 100));
  take_responses();
  engine_->on_peer_silent(kGatewayA);
  engine_->on_peer_silent(kGatewayA);
  order.order_id = OrderId{2};
  send_message(order);
  EXPECT_THAT(take_responses(),
              ElementsAre("canceled:Z 0/1 4 released 400", "accepted 0/2 4 released 0"));
}

TEST_F(EngineTest, FormerOwnerIsRejectedWhenItsEpochHasTheCurrentTag) {
  const Epoch epoch{to_underlying(kFirstEpoch) + 65'536};
  ASSERT_EQ(EpochTag{epoch}, kFirstEpoch);
  send_message(FenceRequest{.account_id = AccountId{0}, .epoch = epoch}, kGatewayB);
  send_message(FenceRequest{.account_id = AccountId{1}, .epoch = epoch});
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  send_message(MassCancelRequest{.account_id = AccountId{1}, .epoch = kFirstEpoch});
  EXPECT_THAT(take_responses(),
              ElementsAre("rejected:103 0/1 0 released 100", "rejected:103 1/0 0 released 0"));
}

TEST_F(EngineTest, ExecutedReleasesABuysPriceImprovement) {
  send_message(make_order(0, 1, Side::kSell, 4, 90));
  send_message(make_order(1, 1, Side::kBuy, 10, 100));
  EXPECT_THAT(take_responses(), testing::Contains("executed@90 1/1 4 released 40"));
  EXPECT_EQ(engine_->get_account_totals(AccountId{1}).net_reserved.units, 4U * 90 + 6 * 100);
  EXPECT_EQ(engine_->get_account_totals(AccountId{1}).open_order_count, 1U);
}

TEST_F(EngineTest, ModifyAndPartialCancelKeepPriority) {
  const auto send_modify = [&](std::uint32_t order_id, Side side, Quantity quantity) {
    send_message(ModifyRequest{
        .side = side, .epoch = kFirstEpoch, .order_id = OrderId{order_id}, .quantity = quantity});
  };
  send_message(make_order(0, 1, Side::kSell, 10, 100));
  send_message(make_order(0, 2, Side::kSell, 10, 100));
  take_responses();
  send_modify(1, Side::kSell, 11);
  send_modify(1, Side::kBuy, 5);
  send_modify(3, Side::kSell, 5);
  send_modify(1, Side::kSellShort, 11);
  send_modify(1, Side::kSellShort, 7);
  send_message(CancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{1}, .quantity = 6});
  send_message(make_order(1, 1, Side::kBuy, 6, 100));
  send_modify(2, Side::kSell, 0);
  EXPECT_THAT(take_responses(),
              ElementsAre("ignored 0/1 0 released 0", "ignored 0/1 0 released 0",
                          "ignored 0/3 0 released 0", "modified:T 0/1 10 released 0",
                          "modified:T 0/1 7 released 300", "canceled:U 0/1 1 released 100",
                          "accepted 1/1 6 released 0", "executed@100 0/1 6 released 0",
                          "executed@100 1/1 6 released 0", "modified:S 0/2 0 released 1000"));
  EXPECT_EQ(harness_.take_messages<Trade>(make_sequencer_node()).at(0).maker_side,
            Side::kSellShort);
  EXPECT_EQ(harness_.metrics.get_value("engine_open_orders"), 0U);
}

TEST_F(EngineTest, FenceReplyOfEarlierRulesEstimatesTheRequestsOfTheLastSecond) {
  engine_->set_rule_version(RuleVersion::kViewGaps);
  log_time_ = LogTime{10'900ms};
  send_stamp(0);
  for (std::uint32_t order_id = 1; order_id <= 100; ++order_id) {
    send_message(make_order(0, order_id, Side::kBuy, 1, 100));
    send_message(CancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{order_id}});
  }
  EXPECT_EQ(fence_account(0).expiry_checksum, 100U);
  log_time_ = LogTime{11'250ms};
  EXPECT_EQ(fence_account(0).expiry_checksum, 75U);
  log_time_ = LogTime{12s};
  EXPECT_EQ(fence_account(0).expiry_checksum, 0U);
}

TEST_F(EngineTest, KillFenceCancelsOrdersOnlyOfEarlierEpochsAndGrantsNothing) {
  const FenceRequest kill_fence{.is_kill = true, .epoch = Epoch{3}};
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  for (int count = 0; count < 2; ++count) {
    send_message(kill_fence, kGatewayB);
    const FenceReply reply = harness_.take_messages<FenceReply>(kGatewayB).at(0);
    EXPECT_TRUE(reply.is_kill);
    EXPECT_EQ(reply.highest_order_id, OrderId{1});
  }
  EnterRequest order = make_order(0, 2, Side::kBuy, 1, 100);
  order.epoch = kill_fence.epoch;
  send_message(order, kGatewayB);
  EXPECT_EQ(harness_.metrics.get_value("engine_open_orders"), 0U);

  send_message(FenceRequest{.epoch = Epoch{4}});
  order.epoch = Epoch{4};
  send_message(order);
  send_message(kill_fence, kGatewayB);
  EXPECT_EQ(harness_.metrics.get_value("engine_open_orders"), 1U);
}

TEST_F(EngineTest, RemovalFromAnEngineSetReportsTheCountersAndRejectsOrdersUntilALaterFence) {
  send_message(make_order(0, 1, Side::kBuy, 5, 100));
  send_message(make_order(1, 1, Side::kSell, 4, 100));
  set_market(1, 1, MarketPhase::kClosing);
  send_command(2, EventType::kEngineSetChanged, kNoAccount,
               EngineSetChange{.engines = 1, .next_engines = 1, .void_epoch = kFirstEpoch});
  const auto counters = harness_.take_messages<FinalCounters>(make_sequencer_node()).at(0);
  EXPECT_EQ(counters.engine_id, EngineId{1});
  EXPECT_EQ(counters.net_reserved.units, 400U);
  EXPECT_EQ(counters.execution_count, 1U);
  set_market(3, 2, MarketPhase::kOpen);
  restart_from_checkpoint();
  take_responses();

  send_stamp(3);
  EnterRequest order = make_order(0, 1, Side::kBuy, 1, 100);
  send_message(order);
  EXPECT_THAT(take_responses(), ElementsAre("rejected:130 0/1 0 released 100"));
  send_message(FenceRequest{.epoch = Epoch{3}});
  order.epoch = Epoch{3};
  send_message(order);
  EXPECT_THAT(take_responses(), ElementsAre("accepted 0/1 1 released 0"));
}

TEST_F(EngineTest, SessionlessFenceRestatesNoOrder) {
  send_message(make_order(0, 1, Side::kBuy, 4, 100));
  send_message(FenceRequest{.is_sessionless = true, .epoch = Epoch{3}}, kGatewayB);
  EXPECT_THAT(harness_.peek_messages<OpenOrder>(kGatewayB), IsEmpty());
  EXPECT_EQ(harness_.take_messages<FenceReply>(kGatewayB).at(0).net_reserved.units, 400U);
}

TEST_F(EngineTest, DropsRequestsWithAmountsThatWouldOverflow) {
  send_message(make_order(0, 1, Side::kBuy, 4, 100));
  take_responses();
  send_message(make_order(0, 2, Side::kBuy, kMaxQuantity + 1, 100));
  send_message(ReplaceRequest{.epoch = kFirstEpoch,
                              .order_id = OrderId{3},
                              .original_order_id = OrderId{1},
                              .additional_reserved = Money{INT64_MAX}});
  EXPECT_THAT(take_responses(), IsEmpty());
  EXPECT_EQ(fence_account(0).net_reserved.units, 400U);
}

}  // namespace
}  // namespace kestrel
