#include "engine_fixture.h"

// Stamps, controls, price bands and the day roll.

namespace kestrel {
namespace {

using testing::ElementsAre;

ReplaceRequest make_replace(std::uint32_t order_id, std::uint32_t original_id,
                            std::uint32_t price) {
  return {.epoch = kFirstEpoch,
          .order_id = OrderId{order_id},
          .original_order_id = OrderId{original_id},
          .quantity = 1,
          .price = Price{price},
          .reserve_price = Price{price},
          .additional_reserved = Money{50}};
}

TEST_F(EngineTest, OrdersExpireAfterTheDeadlineAndCancelsDoNot) {
  log_time_ = LogTime{1h};
  send_stamp(0);
  log_time_ += kOrderDeadline;
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  restart_from_checkpoint();
  log_time_ += 1ns;
  send_message(make_order(0, 2, Side::kBuy, 1, 100));
  send_message(make_replace(3, 1, 101));
  send_message(CancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{1}});
  send_stamp(0);
  send_message(make_order(0, 4, Side::kBuy, 1, 100));
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 0/1 1 released 0", "rejected:10c 0/2 0 released 100",
                          "rejected:10c 0/3 0 released 50", "canceled:U 0/1 1 released 100",
                          "accepted 0/4 1 released 0"));
}

TEST_F(EngineTest, OrderExpiresIfItsStampIsFarAheadOfTheLog) {
  log_time_ = LogTime{1h};
  send_message(Stamp{.log_time = log_time_ + kOrderDeadline + 1ns});
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  EXPECT_THAT(take_responses(), ElementsAre("rejected:10c 0/1 0 released 100"));
}

TEST_F(EngineTest, NewSessionDoesNotInheritAStamp) {
  log_time_ = LogTime{1h};
  send_stamp(0);
  engine_->on_channel_closed(kGatewayA);
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  EXPECT_THAT(take_responses(), ElementsAre("rejected:10c 0/1 0 released 100"));
}

TEST_F(EngineTest, LoginChangesSurviveACheckpoint) {
  const Username username = *pad_text<Username>("TRADER");
  send_command(7, EventType::kCredentialChanged, kNoAccount, Credential{username});
  restart_from_checkpoint();
  const auto fetch_changed_classes = [&](std::uint64_t sequence) {
    send_message(CredentialRequest{.sequence = Sequence{sequence}}, kGatewayB);
    return harness_.take_messages<CredentialReply>(kGatewayB).at(0).changed_classes;
  };
  EXPECT_EQ(fetch_changed_classes(6), std::uint64_t{1} << CredentialSequences::get_index(username));
  EXPECT_EQ(fetch_changed_classes(7), 0);
}

TEST_F(EngineTest, ControlRejectsOnlyItsAccountsOrdersWithOlderStamps) {
  send_stamp(6);
  send_stamp(9, kGatewayB);
  send_message(make_order(0, 1, Side::kBuy, 1, 100));
  send_command(7, EventType::kLimitsChanged, AccountId{0}, AccountLimits{});
  send_command(8, EventType::kMassCancelOrdered, AccountId{1}, MassCancelOrder{});
  restart_from_checkpoint();
  send_message(make_order(0, 2, Side::kBuy, 1, 100));
  send_message(make_replace(3, 1, 101));
  send_message(make_order(1, 1, Side::kBuy, 1, 100));
  send_message(CancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{1}});
  send_stamp(7);
  send_message(make_order(0, 4, Side::kBuy, 1, 100));
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 0/1 1 released 0", "rejected:10d 0/2 0 released 100",
                          "rejected:10d 0/3 0 released 50", "accepted 1/1 1 released 0",
                          "canceled:U 0/1 1 released 100", "accepted 0/4 1 released 0"));
  EXPECT_EQ(harness_.take_messages<CommandApplied>(make_sequencer_node()).size(), 2U);
}

TEST_F(EngineTest, ControlOutlastsATakeover) {
  send_command(7, EventType::kSymbolRestricted, AccountId{0}, SymbolRestriction{});
  EnterRequest order = make_order(0, 1, Side::kBuy, 1, 100);
  order.epoch = fence_account(0).epoch;
  send_stamp(6, kGatewayB);
  send_message(order, kGatewayB);
  EXPECT_THAT(take_responses(kGatewayB), ElementsAre("rejected:10d 0/1 0 released 100"));
}

TEST_F(EngineTest, NewBandCancelsTheOrdersThatWouldTradeOutsideIt) {
  const auto set_band = [&](std::uint32_t lower_band, std::uint32_t upper_band) {
    Instrument instrument = make_instrument(0, 1);
    instrument.lower_band = Price{lower_band};
    instrument.upper_band = Price{upper_band};
    send_command(1, EventType::kInstrumentChanged, kNoAccount, instrument);
  };
  for (std::uint32_t order_id = 1; order_id <= 3; ++order_id) {
    send_message(make_order(0, order_id, Side::kBuy, 1, 49 + order_id));
    send_message(make_order(1, order_id, Side::kSell, 1, 92 + order_id));
  }
  take_responses();
  set_band(95, 105);
  restart_from_checkpoint();
  send_message(make_order(2, 1, Side::kSell, 1, 94));
  send_message(make_replace(4, 1, 106));
  send_message(make_order(2, 2, Side::kBuy, 1, 105));
  set_band(10, 51);
  EXPECT_THAT(take_responses(),
              ElementsAre("canceled:D 1/1 1 released 93", "canceled:D 1/2 1 released 94",
                          "rejected:26 2/1 0 released 94", "rejected:26 0/4 0 released 50",
                          "accepted 2/2 1 released 0", "executed@95 1/3 1 released 0",
                          "executed@95 2/2 1 released 10", "canceled:D 0/3 1 released 52"));
}

TEST_F(EngineTest, MarketOpenRestartsTheDaysCounters) {
  send_message(make_order(0, UINT32_MAX, Side::kBuy, 5, 100));
  send_message(make_order(1, 1, Side::kSell, 3, 100));
  set_market(1, 1, MarketPhase::kClosing);
  set_market(2, 2, MarketPhase::kOpen);
  send_stamp(2);
  send_message(make_order(0, 1, Side::kSell, 1, 90));
  send_message(make_order(1, 1, Side::kBuy, 1, 90));
  restart_from_checkpoint();
  const FenceReply reply = fence_account(0);
  EXPECT_EQ(reply.day_number, 2U);
  EXPECT_EQ(reply.highest_order_id, OrderId{1});
  EXPECT_EQ(reply.execution_count, 2U);
  EXPECT_EQ(reply.day_execution_count, 1U);
  EXPECT_EQ(reply.carried_counter.units, 300U);
  EXPECT_EQ(reply.buy_counter - reply.carried_counter, Money{-90});
}

TEST_F(EngineTest, NoRequestOfAnEarlierDayAffectsTheNewDay) {
  send_stamp(1);
  set_market(2, 1, MarketPhase::kClosing);
  set_market(3, 2, MarketPhase::kOpen);
  EnterRequest order = make_order(0, 1, Side::kBuy, 2, 100);
  order.epoch = fence_account(0).epoch;
  send_stamp(3, kGatewayB);
  send_message(order, kGatewayB);
  const Epoch epoch{20};
  send_message(FenceRequest{.epoch = epoch});
  restart_from_checkpoint();

  order.epoch = epoch;
  order.order_id = OrderId{900};
  send_message(order);
  send_message(CancelRequest{.epoch = epoch, .order_id = OrderId{1}});
  send_message(ModifyRequest{.side = Side::kBuy, .epoch = epoch, .order_id = OrderId{1}});
  send_message(MassCancelRequest{.epoch = epoch, .order_id = OrderId{901}});
  send_message(MassCancelRequest{.reason = CancelReason::kSystem, .epoch = epoch});
  EXPECT_THAT(take_responses(),
              ElementsAre("rejected:10d 0/900 0 released 200", "rejected:10d 0/1 0 released 0",
                          "rejected:10d 0/1 0 released 0", "rejected:10d 0/901 0 released 0",
                          "canceled:Z 0/1 2 released 200", "ignored 0/0 0 released 0"));
  last_epoch_ = to_underlying(epoch);
  EXPECT_EQ(fence_account(0).highest_order_id, OrderId{1});
}

TEST_F(EngineTest, CloseShrinksCheckpointsAndKeepsAnIncompleteOneIntact) {
  const std::size_t empty_size = serialize_state(*engine_).size();
  for (std::uint32_t order_id = 1; order_id <= 1'000; ++order_id) {
    send_message(make_order(0, order_id, Side::kBuy, 1, 100));
  }
  send_message(MassCancelRequest{.epoch = kFirstEpoch});
  const ByteBuffer expected = serialize_state(*engine_);
  CheckpointWriter checkpoint;
  engine_->save_state(checkpoint);
  set_market(1, 1, MarketPhase::kClosing);
  set_market(2, 2, MarketPhase::kOpen);
  send_stamp(2);
  send_message(make_order(1, 1, Side::kBuy, 1, 100));
  EXPECT_TRUE(checkpoint.take_bytes() == expected);
  EXPECT_EQ(serialize_state(*engine_).size(), empty_size + sizeof(Order));
}

}  // namespace
}  // namespace kestrel
