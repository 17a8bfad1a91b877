#include <gtest/gtest-spi.h>

#include <random>

#include "engine_fixture.h"
#include "support/naive_auction.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum TradingAction::Kind;
using enum CrossType;

constexpr std::uint32_t kUpperBand = 110;
constexpr Instrument kInstrument{
    *pad_text<Symbol>("ACME"), InstrumentId{4}, EngineId{1}, false, Price{1}, Price{90},
    Price{kUpperBand}};
constexpr Instrument kOtherInstrument{
    *pad_text<Symbol>("OTHER"), InstrumentId{5}, EngineId{1}, false, Price{1}, Price{90},
    Price{kUpperBand}};
constexpr TradingScope kScope{kInstrument.symbol, kInstrument.id, kInstrument.engine_id};
constexpr TradingScope kMarketScope;
constexpr ExecutionPolicy kMarket{{.is_market = true}};

class AuctionTest : public EngineTest {
 protected:
  AuctionTest() {
    apply_event(EventType::kInstrumentChanged, kInstrument);
    apply_event(EventType::kInstrumentChanged, kOtherInstrument);
  }

  void apply_message(const auto& message, NodeId peer = kGatewayA) {
    engine_->on_messages(peer, to_bytes(message), {.wall = time_});
    finish_command(*engine_);
  }

  void apply_event(EventType type, const auto& body, AccountId account_id = kNoAccount) {
    EngineCommand command{.event = make_event(type, account_id, body)};
    command.event.sequence = Sequence{++sequence_};
    apply_message(command, make_sequencer_node());
    send_stamp(sequence_);
  }

  void apply_action(const TradingAction& action) { apply_event(EventType::kTradingAction, action); }

  /// Reserves as a gateway does, and returns the order's id.
  std::uint32_t enter_order(std::uint32_t account, Side side, Quantity quantity,
                            std::uint32_t price, ExecutionPolicy policy = {},
                            const Instrument& instrument = kInstrument) {
    EnterRequest request = make_order(account, ++last_order_id_, side, quantity, price,
                                      is_buy(side) ? price : kUpperBand);
    request.instrument_id = instrument.id;
    request.policy = policy;
    apply_message(request);
    return last_order_id_;
  }

  [[nodiscard]] bool is_timer_due() const { return harness_.channels.get_timer_time() <= time_; }

  void apply_timer() {
    engine_->on_timer({.wall = time_});
    finish_command(*engine_);
  }

  /// Also restarts, so that each test covers checkpoints.
  void advance_time(Duration duration) {
    restart_from_checkpoint();
    for (time_ += duration; is_timer_due();) {
      apply_timer();
    }
  }

  /// Returns the responses other than acceptances and reservations.
  std::vector<std::string> take_changes() {
    std::vector<std::string> lines = take_responses();
    std::erase_if(lines, [](const std::string& line) {
      return line.starts_with("accepted") || line.starts_with("reserved");
    });
    return lines;
  }

  /// Returns the feed's messages of one type, since the first call after a restart.
  template <typename Message>
  std::vector<Message> list_feed_messages() {
    FeedWriter& feed = engine_->get_feed();
    if (!feed.is_recording()) {
      feed.write_image({});
    }
    std::vector<Message> messages;
    for (Bytes records = feed.get_records(); !records.empty();) {
      itch::visit_message(consume_block(records), [&](const auto& message) {
        if constexpr (std::same_as<decltype(message), const Message&>) {
          messages.push_back(message);
        }
      });
    }
    return messages;
  }

  void set_rules(const TradingRules& rules) {
    apply_event(EventType::kTradingRulesChanged, TradingRulesChange{.rules = rules});
  }

  /// Returns the newest reported status of kInstrument.
  InstrumentStatus get_status() {
    InstrumentStatus status;
    for (const StatusReport& report : harness_.peek_messages<StatusReport>(make_sequencer_node())) {
      status = report.status.instrument_id == kInstrument.id ? report.status : status;
    }
    return status;
  }

  WallTime time_{1h};
  std::uint64_t sequence_ = 0;
  std::uint32_t last_order_id_ = 0;
};

TEST_F(AuctionTest, ListingJoinsTheRestOfATimedCall) {
  PhasedListing listing{{kInstrument}, TradingPhase::kCall, kNone, UINT16_MAX / 2, 10'000};
  listing.id = InstrumentId{6};
  apply_event(EventType::kInstrumentChanged, listing);
  enter_order(0, Side::kBuy, 2, 100, {}, listing);
  enter_order(1, Side::kSell, 2, 100, {}, listing);
  advance_time(4999ms);
  EXPECT_THAT(take_changes(), IsEmpty());
  advance_time(1002ms);
  EXPECT_EQ(take_changes().size(), 2);
}

TEST_F(AuctionTest, MarketHaltRejectsOrdersAndCancelsOnlyOnRequest) {
  enter_order(0, Side::kBuy, 2, 100);
  enter_order(1, Side::kBuy, 3, 100, ExecutionPolicy{{.cross = kClosing}}, kOtherInstrument);
  apply_action({kMarketScope, kHalt});
  advance_time(1s);
  enter_order(2, Side::kSell, 1, 100);
  EXPECT_THAT(take_changes(), ElementsAre("rejected:7 2/3 0 released 110"));
  apply_action({kMarketScope, kHalt, true});
  EXPECT_THAT(take_changes(),
              ElementsAre("canceled:H 0/1 2 released 200", "canceled:H 1/2 3 released 300"));
  apply_action({kMarketScope, kResume});
  enter_order(2, Side::kSell, 1, 100);
  EXPECT_THAT(take_responses(), ElementsAre("accepted 2/4 1 released 10"));
}

TEST_F(AuctionTest, SellKeepsItsReservationUntilTheAuctionEnds) {
  apply_action({kScope, kCall});
  enter_order(0, Side::kSell, 5, 95);
  enter_order(1, Side::kBuy, 2, 104);
  EXPECT_THAT(take_responses(),
              ElementsAre("accepted 0/1 5 released 0", "reserved@110 0/1 0 released 0",
                          "accepted 1/2 2 released 0"));
  EXPECT_THAT(engine_->list_displayed_orders(), IsEmpty());
  advance_time(1s);
  apply_action({kScope, kUncross});
  EXPECT_THAT(take_responses(),
              ElementsAre("executed@95 0/1 2 released 30", "executed@95 1/2 2 released 18",
                          "reserved@95 0/1 0 released 45"));
  EXPECT_EQ(engine_->list_displayed_orders().size(), 1);
  EXPECT_EQ(get_status().phase, TradingPhase::kContinuous);
}

TEST_F(AuctionTest, SellFromBeforeTheCallIsCanceledIfThePriceExceedsItsReservation) {
  enter_order(0, Side::kSell, 5, 95);
  apply_action({kScope, kCall});
  enter_order(1, Side::kBuy, 9, 104);
  enter_order(2, Side::kSell, 2, 96);
  apply_action({kScope, kUncross});
  EXPECT_THAT(take_changes(),
              ElementsAre("canceled:K 0/1 5 released 475", "executed@104 2/3 2 released 12",
                          "executed@104 1/2 2 released 0"));
}

TEST_F(AuctionTest, CoveredSellBelowThePriceKeepsItsRemainder) {
  apply_action({kScope, kCall});
  enter_order(0, Side::kBuy, 1, 100);
  enter_order(0, Side::kBuy, 1, 98);
  enter_order(1, Side::kSell, 1, 98);
  enter_order(1, Side::kSell, 1, 99);
  apply_action({kScope, kUncross});
  EXPECT_THAT(take_changes(),
              ElementsAre("executed@100 1/3 1 released 10", "executed@100 0/1 1 released 0"));
  EXPECT_EQ(engine_->list_displayed_orders().size(), 2);
}

TEST_F(AuctionTest, OrderForAnAuctionIsAcceptedOnlyIfThatAuctionCanFollow) {
  const auto enter_for = [&](CrossType cross) {
    enter_order(0, Side::kBuy, 1, 100, ExecutionPolicy{{.cross = cross}});
  };
  enter_for(kOpening);
  enter_for(kClosing);
  apply_action({kScope, kCall});
  enter_for(kReopening);
  enter_for(kOpening);
  enter_order(0, Side::kBuy, 1, 100, ExecutionPolicy::make_immediate_or_cancel());
  enter_order(0, Side::kBuy, kUpperBand - 1, kUpperBand - 1,
              kMarket);  // Reserved for a lower band.
  apply_action({kScope, kUncross});
  EXPECT_THAT(take_changes(),
              ElementsAre("rejected:14 0/1 0 released 100", "rejected:14 0/3 0 released 100",
                          "rejected:118 0/5 0 released 100", testing::StartsWith("rejected:"),
                          "canceled:I 0/4 1 released 100"));
  EXPECT_EQ(engine_->get_account_totals(AccountId{0}).open_order_count, 1);
}

TEST_F(AuctionTest, ClosingAuctionSetsTheClosingPriceAndRejectsOrdersUntilTheNextDay) {
  enter_order(0, Side::kBuy, 2, kUpperBand,
              ExecutionPolicy{{.cross = kClosing, .is_market = true}});
  enter_order(1, Side::kSell, 3, 103);
  apply_action({.scope = kMarketScope, .kind = kCall, .cross = kClosing});
  apply_action({kMarketScope, kUncross});
  advance_time(1s);
  enter_order(0, Side::kBuy, 1, 103);
  EXPECT_THAT(take_changes(),
              ElementsAre("executed@103 1/2 2 released 0", "executed@103 0/1 2 released 14",
                          fmt::format("rejected:{:x} 0/3 0 released 103",
                                      to_underlying(RejectReason::kMarketClosed))));
  EXPECT_EQ(get_status().closing_price, Price{103});
  apply_event(EventType::kMarketChanged, MarketState{1, MarketPhase::kClosing});
  EXPECT_EQ(get_status().phase, TradingPhase::kClosed);
  apply_event(EventType::kMarketChanged, MarketState{2, MarketPhase::kOpen});
  EXPECT_EQ(get_status().phase, TradingPhase::kContinuous);
}

TEST_F(AuctionTest, HaltSuspendsATimedCall) {
  apply_action({.scope = kScope, .kind = kCall, .duration_ms = 10'000});
  advance_time(9s);
  apply_action({kMarketScope, kHalt});
  advance_time(1min);
  apply_action({kMarketScope, kResume});
  advance_time(9s);
  EXPECT_EQ(get_status().phase, TradingPhase::kCall);
  advance_time(2s);
  EXPECT_EQ(get_status().phase, TradingPhase::kContinuous);
  EXPECT_EQ(harness_.channels.get_timer_time(), WallTime::max());
}

TEST_F(AuctionTest, MatchOutsideTheVolatilityBandStartsACallThatEndsByItself) {
  apply_event(EventType::kTradingRulesChanged,
              TradingRulesChange{.rules = {.volatility_call_ms = 1000, .volatility_bps = 300}});
  enter_order(0, Side::kSell, 1, 103);
  enter_order(0, Side::kSell, 1, 104);
  enter_order(1, Side::kBuy, 2, 104,
              ExecutionPolicy{{.lifetime = ExecutionPolicy::Lifetime::kFillOrKill}});
  EXPECT_THAT(take_changes(), ElementsAre("canceled:I 1/3 2 released 208"));
  enter_order(1, Side::kBuy, 2, 104);
  EXPECT_THAT(take_changes(),
              ElementsAre("executed@103 0/1 1 released 0", "executed@103 1/4 1 released 1"));
  advance_time(999ms);
  EXPECT_TRUE(get_status().is_volatility_call);
  advance_time(101ms);
  EXPECT_THAT(take_changes(),
              ElementsAre("executed@104 0/2 1 released 0", "executed@104 1/4 1 released 0"));
  enter_order(0, Side::kSell, 1, 107);  // The band is now around 104.
  enter_order(1, Side::kBuy, 1, 107);
  EXPECT_EQ(take_changes().size(), 2);
}

TEST_F(AuctionTest, MassCancelSettlesTheOrdersThatItsOwnCancelsMakeDue) {
  engine_->set_auction_units_per_entry(1);
  apply_action({kScope, kCall});
  for (int count = 0; count < 3; ++count) {
    enter_order(0, Side::kBuy, 10, 100);
  }
  enter_order(1, Side::kSell, 15, 100);
  apply_action({kScope, kUncross});
  ASSERT_THAT(take_changes(), IsEmpty());
  apply_message(MassCancelRequest{.account_id = AccountId{0}, .epoch = kFirstEpoch});
  EXPECT_THAT(take_changes(),
              ElementsAre("canceled:U 0/1 10 released 1000", "executed@100 1/4 5 released 50",
                          "executed@100 0/2 5 released 0", "canceled:U 0/2 5 released 500",
                          "executed@100 1/4 10 released 100", "executed@100 0/3 10 released 0",
                          "ignored 0/0 0 released 0"));
}

TEST_F(AuctionTest, CrossTradeHasTheLastMatchNumberOfItsOwnAuction) {
  engine_->set_auction_units_per_entry(2);
  apply_action({kScope, kCall});
  enter_order(0, Side::kBuy, 2, 100);
  enter_order(1, Side::kSell, 1, 100);
  apply_action({kScope, kUncross});
  const Trade trade = harness_.peek_messages<Trade>(make_sequencer_node()).at(0);
  enter_order(0, Side::kBuy, 1, 100, {}, kOtherInstrument);
  enter_order(1, Side::kSell, 1, 100, {}, kOtherInstrument);
  restart_from_checkpoint();
  ASSERT_THAT(list_feed_messages<itch::CrossTrade>(), IsEmpty());
  apply_timer();
  EXPECT_EQ(MatchNumber{+list_feed_messages<itch::CrossTrade>().at(0).match_number},
            trade.match_number);
}

TEST_F(AuctionTest, FeedHasThePricesAtWhichAVolatilityCallPairsAndCanReopen) {
  ASSERT_THAT(list_feed_messages<itch::AuctionCollar>(), IsEmpty());
  set_rules({.volatility_bps = 200});
  enter_order(0, Side::kSell, 1, 107);
  enter_order(1, Side::kBuy, 3, 107);
  apply_timer();
  const auto collar = list_feed_messages<itch::AuctionCollar>().at(0);
  EXPECT_EQ((std::pair{+collar.lower_price, +collar.upper_price}), (std::pair{90U, kUpperBand}));
  const auto imbalance = list_feed_messages<itch::Imbalance>().at(0);
  EXPECT_EQ(+imbalance.paired_quantity, 1);
  EXPECT_EQ(+imbalance.reference_price, 107);

  Instrument instrument = kInstrument;
  instrument.upper_band = Price{120};
  apply_event(EventType::kInstrumentChanged, instrument);
  EXPECT_EQ(+list_feed_messages<itch::AuctionCollar>().back().upper_price, 120);
}

TEST_F(AuctionTest, PreventedMatchOutsideTheVolatilityBandStartsNoCall) {
  set_rules({.volatility_bps = 200});
  enter_order(0, Side::kBuy, 1, 105);
  const auto enter_sell = [&](std::uint32_t account, std::uint32_t price,
                              SelfTradePrevention mode) {
    EnterRequest request = make_order(account, ++last_order_id_, Side::kSell, 1, price);
    request.instrument_id = kInstrument.id;
    request.self_trade_prevention = mode;
    apply_message(request);
  };
  enter_sell(1, 104, SelfTradePrevention::kOff);  // It has reserved too little.
  enter_sell(0, 105, SelfTradePrevention::kCancelNewest);
  enter_sell(0, 105, SelfTradePrevention::kCancelOldest);
  EXPECT_THAT(take_changes(),
              ElementsAre("canceled:K 1/2 1 released 104", "canceled:Q 0/3 1 released 105",
                          "canceled:Q 0/1 1 released 105"));
  EXPECT_EQ(get_status().phase, TradingPhase::kContinuous);
}

TEST_F(AuctionTest, ChangeOfARuleKeepsTheVolatilityAnchor) {
  const auto cross_orders = [this](std::uint32_t price) {
    enter_order(0, Side::kSell, 1, price);
    enter_order(1, Side::kBuy, 1, price);
  };
  set_rules({.volatility_bps = 300});
  cross_orders(102);
  set_rules({.market_collar_bps = 100, .volatility_bps = 300});
  cross_orders(104);
  EXPECT_TRUE(get_status().is_volatility_call);
}

TEST_F(AuctionTest, NoSliceOfAnImbalanceOrAPricingVisitsAllPrices) {
  constexpr std::uint32_t kPriceCount = 50'000;
  constexpr std::uint32_t kMaxPriceCountPerSlice = 2500;
  Instrument instrument = kInstrument;
  instrument.upper_band = kMaxPrice;
  apply_event(EventType::kInstrumentChanged, instrument);
  apply_action({.scope = kScope, .kind = kCall, .duration_ms = 10'000});
  for (std::uint32_t price = 100; price < 100 + kPriceCount; ++price) {
    enter_order(0, Side::kBuy, 1, price);
    enter_order(1, Side::kSell, 1, price);
  }
  for (const Duration duration : {2s, 20s}) {
    time_ += duration;
    std::uint32_t slice_count = 1;
    for (engine_->on_timer({.wall = time_}); engine_->has_unfinished_command(); ++slice_count) {
      engine_->resume_command();
    }
    EXPECT_GT(slice_count, 2 * kPriceCount / kMaxPriceCountPerSlice);
  }
  EXPECT_TRUE(engine_->has_cross(kInstrument.id));
}

/// Account 0 has three buys, which is a large book, and a halt waits for their auction.
class HaltedAuctionTest : public AuctionTest {
 protected:
  explicit HaltedAuctionTest(RuleVersion version = kCurrentRuleVersion) {
    engine_->set_rule_version(version);
    engine_->set_auction_units_per_entry(1);
    engine_->set_page_size(1);
    for (int count = 0; count < 3; ++count) {
      enter_order(0, Side::kBuy, 1, 100);
    }
    apply_action({kScope, kCall});
    enter_order(1, Side::kSell, 1, 100);
    apply_action({kScope, kUncross});
    apply_action({kMarketScope, kHalt});
  }

  void kill_other_account_after_mass_cancel() {
    apply_message(MassCancelRequest{.account_id = AccountId{0}, .epoch = kFirstEpoch});
    apply_event(EventType::kAccountKilled, EpochChange{Epoch{9}}, AccountId{3});
  }
};

TEST_F(HaltedAuctionTest, KillPassesItAndItLacksTheOrdersOfAPagedCancel) {
  kill_other_account_after_mass_cancel();
  EXPECT_EQ(get_status().phase, TradingPhase::kCrossing);
  EXPECT_EQ(harness_.peek_messages<CommandApplied>(make_sequencer_node()).back().sequence,
            Sequence{sequence_});
  advance_time({});
  EXPECT_EQ(get_status().auction_count, 1);
  EXPECT_EQ(get_status().auction_quantity, 0);
}

class Release040HaltedAuctionTest : public HaltedAuctionTest {
 protected:
  Release040HaltedAuctionTest() : HaltedAuctionTest{RuleVersion::kRelease040} {}
};

TEST_F(Release040HaltedAuctionTest, KillCompletesItWithTheExecutionsOfAPagedCancel) {
  kill_other_account_after_mass_cancel();
  EXPECT_EQ(get_status().auction_count, 1);
  EXPECT_EQ(get_status().auction_quantity, 1);
}

TEST_F(Release040HaltedAuctionTest, KillAfterTheActivationCompletesItWithoutThoseOrders) {
  engine_->set_rule_version(RuleVersion::kRelease041);
  kill_other_account_after_mass_cancel();
  EXPECT_EQ(get_status().auction_count, 1);
  EXPECT_EQ(get_status().auction_quantity, 0);
}

/// Expected to fail: K21 in journal/bugs.
TEST_F(HaltedAuctionTest, KnownBugDayEndLeavesItToLaterEntries) {
  apply_event(EventType::kMarketChanged, MarketState{1, MarketPhase::kClosing});
  const TradingPhase phase = get_status().phase;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(phase, TradingPhase::kCrossing), "kCrossing");
}

/// An auction of several log entries, with other commands between them.
class LargeAuctionTest : public AuctionTest, public testing::WithParamInterface<int> {
 protected:
  struct TrackedOrder {
    std::uint32_t account = 0;
    std::int64_t open_quantity = 0;
    std::int64_t executed_quantity = 0;
  };

  std::uint32_t draw_below(std::size_t end) { return static_cast<std::uint32_t>(random_() % end); }

  /// The orders before the call do not cross.
  void enter_random_orders(bool is_in_call) {
    for (int count = 0; count < 3 * Auctioneer::kUnitsPerEntry; ++count) {
      const bool is_bid = draw_below(2) == 0;
      const bool is_market = is_in_call && draw_below(20) == 0;
      const std::uint32_t limit =
          is_in_call ? 98 + draw_below(5) : (is_bid ? 99 - draw_below(3) : 100 + draw_below(3));
      const std::uint32_t price = is_market ? kUpperBand : limit;
      const TrackedOrder order =
          orders_.emplace_back(TrackedOrder{draw_below(4), 1 + draw_below(9)});
      enter_order(order.account, is_bid ? Side::kBuy : Side::kSell, order.open_quantity, price,
                  is_market ? kMarket : ExecutionPolicy{});
      reserved_amount_ += order.open_quantity * (is_bid ? price : kUpperBand);
      auction_.orders.push_back(
          {is_bid, is_market, price, is_in_call ? kUpperBand : price, order.open_quantity});
    }
  }

  void reduce_random_order() {
    const std::uint32_t index = draw_below(orders_.size());
    apply_message(CancelRequest{.epoch = kFirstEpoch,
                                .account_id = AccountId{orders_[index].account},
                                .order_id = OrderId{index + 1},
                                .quantity = draw_below(3)});
  }

  void apply_responses() {
    for (const OrderResponse& response : harness_.take_messages<OrderResponse>(kGatewayA)) {
      if (response.order_id == OrderId{}) {
        continue;  // The end of a mass cancel.
      }
      reserved_amount_ -= response.released.units;
      TrackedOrder& order = orders_.at(to_underlying(response.order_id) - 1);
      if (response.outcome == Outcome::kExecuted) {
        EXPECT_EQ(to_underlying(response.get_price()), auction_.price);
        order.executed_quantity += response.quantity;
        reserved_amount_ -= auction_.price * response.quantity;
      }
      if (response.outcome == Outcome::kExecuted || response.outcome == Outcome::kCanceled) {
        order.open_quantity -= response.quantity;
      }
    }
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
  std::vector<TrackedOrder> orders_;  // By order id, from 1.
  NaiveAuction auction_{.lower_price = 90, .upper_price = kUpperBand, .reference_price = 100};
  std::int64_t reserved_amount_ = 0;
};

TEST_P(LargeAuctionTest, ReductionsAndRestartsChangeNeitherThePriceNorTheQuantity) {
  enter_random_orders(false);
  apply_action({kScope, kCall});
  enter_random_orders(true);
  while (is_timer_due()) {  // The call is still counting the displayed orders.
    for (int count = 0; count < 200; ++count) {
      reduce_random_order();
    }
    restart_from_checkpoint();
    apply_timer();
  }
  apply_responses();
  for (std::size_t index = 0; index < orders_.size(); ++index) {
    auction_.orders[index].quantity = orders_[index].open_quantity;
    auction_.orders[index].is_canceled = orders_[index].open_quantity == 0;
  }
  auction_.run_auction();

  apply_action({kScope, kUncross});
  const bool has_reductions = GetParam() % 4 != 0;
  int entry_count = 0;
  for (; is_timer_due(); ++entry_count) {
    for (int count = 0; has_reductions && count < 300; ++count) {
      reduce_random_order();
    }
    if (GetParam() % 4 == 1) {
      apply_message(MassCancelRequest{.account_id = AccountId{0}, .epoch = kFirstEpoch});
    }
    restart_from_checkpoint();
    apply_timer();
  }
  EXPECT_GE(entry_count, 1);
  apply_responses();
  EXPECT_EQ(get_status().auction_quantity, auction_.quantity);

  std::int64_t executed_quantity = 0;
  for (std::size_t index = 0; index < orders_.size(); ++index) {
    const NaiveAuction::Order& expected_order = auction_.orders[index];
    executed_quantity += orders_[index].executed_quantity;
    reserved_amount_ -= orders_[index].open_quantity * expected_order.limit;
    if (!has_reductions || expected_order.limit != auction_.price) {
      ASSERT_EQ(orders_[index].executed_quantity, expected_order.executed_quantity) << index;
    }
  }
  EXPECT_EQ(executed_quantity, 2 * auction_.quantity);
  EXPECT_EQ(reserved_amount_, 0);
  std::array<Price, 2> best_prices{kMaxPrice, Price{}};
  for (const Order* const order : engine_->list_displayed_orders()) {
    Price& price = best_prices[is_buy(order->side)];
    price = is_buy(order->side) ? std::max(price, order->price) : std::min(price, order->price);
  }
  EXPECT_LT(best_prices[1], best_prices[0]);
}

TEST_P(LargeAuctionTest, OtherInstrumentsTradeDuringItAndAHaltCompletesIt) {
  apply_action({kScope, kCall});
  enter_random_orders(true);
  apply_action({kScope, kUncross});
  ASSERT_EQ(get_status().phase, TradingPhase::kCrossing);
  std::ignore = take_responses();
  enter_order(0, Side::kBuy, 1, 100);
  enter_order(0, Side::kBuy, 1, 100, {}, kOtherInstrument);
  enter_order(1, Side::kSell, 1, 100, {}, kOtherInstrument);
  EXPECT_THAT(take_changes(),
              ElementsAre(testing::StartsWith("rejected:119"), testing::StartsWith("executed"),
                          testing::StartsWith("executed")));
  apply_action({kMarketScope, kHalt, true});
  auction_.run_auction();
  EXPECT_EQ(get_status().auction_quantity, auction_.quantity);
  EXPECT_EQ(harness_.metrics.get_value("engine_open_orders"), 0);
}

TEST_P(LargeAuctionTest, HaltWithoutCancelsFinishesAfterItButAKillDoesNot) {
  const auto get_progress = [this](std::uint64_t sequence) {
    std::vector<CommandProgress> progress;
    for (const auto& message : harness_.peek_messages<CommandApplied>(make_sequencer_node())) {
      if (message.sequence == Sequence{sequence}) {
        progress.push_back(message.progress);
      }
    }
    return progress;
  };
  std::int64_t executed_quantity = 0;
  // Returns the number of new executions of `account`.
  const auto take_executions = [&](std::uint32_t account) {
    int count = 0;
    for (const OrderResponse& response : harness_.take_messages<OrderResponse>(kGatewayA)) {
      if (response.outcome == Outcome::kExecuted) {
        executed_quantity += response.quantity;
        count += orders_.at(to_underlying(response.order_id) - 1).account == account ? 1 : 0;
      }
    }
    return count;
  };
  using enum CommandProgress;
  apply_action({kScope, kCall});
  enter_random_orders(true);
  apply_action({kScope, kUncross});
  Instrument instrument = kInstrument;
  instrument.is_halted = true;
  if (GetParam() % 2 == 0) {
    apply_event(EventType::kInstrumentChanged, instrument);
  } else {
    apply_action({kMarketScope, kHalt});
  }
  ASSERT_EQ(get_status().phase, TradingPhase::kCrossing);
  const std::uint64_t halt_sequence = sequence_;
  const bool has_kill = GetParam() % 4 < 2;
  if (has_kill) {
    apply_event(EventType::kAccountKilled, EpochChange{Epoch{9}}, AccountId{0});
    EXPECT_THAT(get_progress(sequence_), ElementsAre(kApplied));
    EXPECT_GT(take_executions(0), 0);
  }
  EXPECT_THAT(get_progress(halt_sequence), ElementsAre(kStarted, kApplied));
  EXPECT_FALSE(get_status().is_halted);
  advance_time(0s);
  auction_.run_auction();
  EXPECT_EQ(get_status().auction_quantity, auction_.quantity);
  EXPECT_THAT(get_progress(halt_sequence), ElementsAre(kStarted, kApplied, kFinished));
  EXPECT_TRUE(get_status().is_halted);
  EXPECT_EQ(take_executions(0) == 0, has_kill);
  EXPECT_EQ(executed_quantity, 2 * auction_.quantity);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeAuctionTest, testing::Range(0, 8));

}  // namespace
}  // namespace kestrel
