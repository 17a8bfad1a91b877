#include <map>
#include <random>

#include "engine_fixture.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using enum CommandProgress;

constexpr NodeId kSequencer = make_sequencer_node();

/// Account 0 rests sells 1 to 6, of 10 shares at 101 to 106. A page has two orders.
class BookJobsTest : public EngineTest {
 protected:
  BookJobsTest() {
    engine_->set_page_size(2);
    for (std::uint32_t id = 1; id <= 6; ++id) {
      send_message(make_order(0, id, Side::kSell, 10, 100 + id));
    }
    take_responses();
  }

  [[nodiscard]] bool is_timer_due() const {
    return harness_.channels.get_timer_time() == WallTime{};
  }

  void run_page() {
    engine_->on_timer({.log = log_time_});
    finish_command(*engine_);
  }

  void run_all_pages() {
    while (is_timer_due()) {
      run_page();
    }
  }

  void log_in(NodeId gateway, std::uint64_t epoch) {
    send_message(FenceRequest{.epoch = Epoch{epoch}}, gateway);
  }

  void kill_account() { send_command(7, EventType::kAccountKilled, {}, EpochChange{Epoch{3}}); }

  std::uint64_t count_open_orders() { return harness_.metrics.get_value("engine_open_orders"); }

  void cancel_by_halt() {
    Instrument instrument = make_instrument(0, 1);
    instrument.engine_id = EngineId{1};
    send_message(InstrumentHandover{.instrument = instrument}, kSequencer);
    send_command(7, EventType::kTradingAction, kNoAccount,
                 TradingAction{.kind = TradingAction::Kind::kHalt, .cancels_orders = true});
  }

  /// Cancels the sells below `price`.
  void set_lower_band(std::uint32_t price) {
    Instrument instrument = make_instrument(0, 1);
    instrument.lower_band = Price{price};
    send_command(7, EventType::kInstrumentChanged, kNoAccount, instrument);
  }

  std::vector<std::pair<std::uint64_t, CommandProgress>> take_confirmations() {
    std::vector<std::pair<std::uint64_t, CommandProgress>> confirmations;
    for (const auto& message : harness_.take_messages<CommandApplied>(kSequencer)) {
      confirmations.emplace_back(to_underlying(message.sequence), message.progress);
    }
    return confirmations;
  }

  std::vector<std::uint32_t> list_restated_ids() {
    std::vector<std::uint32_t> ids;
    for (const OpenOrder& order : harness_.peek_messages<OpenOrder>(kGatewayB)) {
      ids.push_back(to_underlying(order.order_id));
    }
    return ids;
  }
};

TEST_F(BookJobsTest, AnotherAccountIsServedDuringARestatement) {
  log_in(kGatewayB, 3);
  run_page();
  send_message(make_order(1, 1, Side::kBuy, 1, 50));
  EXPECT_THAT(take_responses(), ElementsAre("accepted 1/1 1 released 0"));
  EXPECT_THAT(list_restated_ids(), ElementsAre(1, 2));
  EXPECT_THAT(harness_.peek_messages<RestatementEnd>(kGatewayB), IsEmpty());

  run_all_pages();
  EXPECT_THAT(list_restated_ids(), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_THAT(harness_.peek_messages<RestatementEnd>(kGatewayB), SizeIs(1));
}

TEST_F(BookJobsTest, AnOrderIsRestatedOnceAndBeforeItChanges) {
  send_message(make_order(0, 7, Side::kSell, 10, 100));
  log_in(kGatewayB, 3);
  send_message(make_order(1, 1, Side::kBuy, 4, 100));
  restart_from_checkpoint();
  send_message(make_order(1, 2, Side::kBuy, 4, 100));
  run_all_pages();
  EXPECT_THAT(list_restated_ids(), ElementsAre(7, 1, 2, 3, 4, 5, 6));
  EXPECT_EQ(Quantity{harness_.peek_messages<OpenOrder>(kGatewayB).at(0).open_quantity}, 10U);
  EXPECT_EQ(harness_.peek_messages<PagedFenceReply>(kGatewayB).at(0).execution_count, 0U);
}

TEST_F(BookJobsTest, PagesWaitForTheGatewayButNeverStop) {
  log_in(kGatewayB, 3);
  run_page();
  run_page();
  EXPECT_THAT(list_restated_ids(), SizeIs(3));
  harness_.confirm_messages(kGatewayB);
  run_page();
  EXPECT_THAT(list_restated_ids(), ElementsAre(4, 5));
}

class PageGrowthTest : public BookJobsTest {
 protected:
  PageGrowthTest() {
    for (std::uint32_t id = 7; id <= 200; ++id) {
      send_message(make_order(0, id, Side::kSell, 1, 106));
    }
    take_responses();
  }

  /// Returns the number of orders that each page closes, with a page every second.
  std::vector<std::uint64_t> list_page_sizes() {
    std::vector<std::uint64_t> sizes;
    while (sizes.size() < 9) {
      take_responses();
      restart_from_checkpoint();
      engine_->set_page_size(2);
      const std::uint64_t order_count = count_open_orders();
      log_time_ += 1s;
      run_page();
      sizes.push_back(order_count - count_open_orders());
    }
    return sizes;
  }
};

TEST_F(PageGrowthTest, PagesOfALongHaltGrowToALimit) {
  cancel_by_halt();
  EXPECT_THAT(list_page_sizes(), ElementsAre(2, 2, 2, 2, 4, 8, 16, 32, 32));
}

TEST_F(PageGrowthTest, PagesOfALongKillGrowToALimit) {
  kill_account();
  EXPECT_THAT(list_page_sizes(), ElementsAre(2, 2, 2, 2, 4, 8, 16, 32, 32));
}

TEST_F(PageGrowthTest, PagesOfAClientsMassCancelKeepTheirSize) {
  send_message(MassCancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{201}});
  EXPECT_THAT(list_page_sizes(), testing::Each(2));
}

TEST_F(BookJobsTest, AKillTakesEffectAtOnceAndIsConfirmedAfterItsLastCancel) {
  kill_account();
  send_message(make_order(0, 7, Side::kSell, 1, 100));
  send_message(make_order(1, 1, Side::kBuy, 1, 102));
  EXPECT_THAT(take_responses(),
              ElementsAre(testing::StartsWith("rejected:"), "canceled:S 0/1 10 released 1010",
                          "canceled:S 0/2 10 released 1020", "accepted 1/1 1 released 0"));
  send_command(8, EventType::kLoginDisabled, AccountId{1}, EpochChange{});
  EXPECT_THAT(harness_.peek_messages<CommandApplied>(kSequencer), IsEmpty());

  restart_from_checkpoint();
  run_all_pages();
  EXPECT_THAT(take_responses(), SizeIs(4));
  EXPECT_EQ(harness_.take_messages<CommandApplied>(kSequencer).at(0).sequence, Sequence{8});
}

TEST_F(BookJobsTest, AKillDoesNotWaitForTheGatewayOfAnotherAccountsCancel) {
  send_command(7, EventType::kMassCancelOrdered, {}, MassCancelOrder{});
  run_page();
  send_command(8, EventType::kAccountKilled, AccountId{1}, EpochChange{Epoch{3}});
  restart_from_checkpoint();
  engine_->set_page_size(2);
  run_page();
  EXPECT_EQ(harness_.take_messages<CommandApplied>(kSequencer).at(0).sequence, Sequence{8});
}

TEST_F(BookJobsTest, AMassCancelSparesLaterOrdersAndEndsBeforeTheNextLogin) {
  send_message(MassCancelRequest{.epoch = kFirstEpoch, .order_id = OrderId{7}});
  send_message(make_order(0, 8, Side::kSell, 1, 100));
  log_in(kGatewayB, 3);
  EXPECT_THAT(take_responses(),
              ElementsAre("ignored 0/7 0 released 0", "accepted 0/8 1 released 0"));
  run_all_pages();
  const auto responses = harness_.take_messages<OrderResponse>(kGatewayA);
  ASSERT_THAT(responses, SizeIs(7));
  EXPECT_EQ(responses.back().code, to_underlying(MassCancelProgress::kFinished));
  EXPECT_THAT(list_restated_ids(), ElementsAre(8));
}

TEST_F(BookJobsTest, OnlyTheNewestWaitingLoginIsRestated) {
  log_in(kGatewayA, 3);
  log_in(kGatewayA, 4);
  log_in(kGatewayB, 5);
  run_all_pages();
  EXPECT_THAT(harness_.peek_messages<OpenOrder>(kGatewayA), SizeIs(6));
  EXPECT_THAT(take_responses(), ElementsAre(testing::StartsWith("rejected:")));
  EXPECT_THAT(list_restated_ids(), SizeIs(6));
}

TEST_F(BookJobsTest, TheCloseIsPagedAndPrecedesTheNextOpen) {
  set_market(1, 1, MarketPhase::kClosing);
  run_page();
  EXPECT_THAT(take_responses(), SizeIs(2));
  EXPECT_THAT(harness_.peek_messages<CommandApplied>(kSequencer), IsEmpty());
  set_market(2, 2, MarketPhase::kOpen);
  EXPECT_THAT(take_responses(), SizeIs(4));
  EXPECT_THAT(harness_.peek_messages<CommandApplied>(kSequencer), SizeIs(2));
  EXPECT_FALSE(is_timer_due());
}

TEST_F(BookJobsTest, AFilteredMassCancelIsPagedAndSparesOtherOrders) {
  send_message(make_order(0, 7, Side::kBuy, 1, 50));
  send_message(MassCancelRequest{.epoch = kFirstEpoch, .side = Side::kSell});
  send_message(make_order(0, 8, Side::kSell, 1, 120));
  run_page();
  EXPECT_GE(count_open_orders(), 6);
  restart_from_checkpoint();
  run_all_pages();
  EXPECT_EQ(count_open_orders(), 2);
  EXPECT_EQ(harness_.take_messages<OrderResponse>(kGatewayA).back().code,
            to_underlying(MassCancelProgress::kFinished));
}

TEST_F(BookJobsTest, ATakerCanExecuteTheOrdersThatAFilteredCancelVisitsNext) {
  for (std::uint32_t id = 7; id <= 9; ++id) {
    send_message(make_order(0, id, Side::kBuy, 1, 50));
  }
  send_message(make_order(0, 10, Side::kSell, 10, 100));
  send_message(make_order(0, 11, Side::kSell, 10, 99));
  send_message(make_order(0, 12, Side::kBuy, 1, 50));
  send_message(MassCancelRequest{.epoch = kFirstEpoch, .side = Side::kBuy});
  engine_->set_page_size(1);
  while (count_open_orders() > 9) {  // Until order 10 is next.
    run_page();
  }
  send_message(make_order(1, 1, Side::kBuy, 20, 100));
  send_message(make_order(1, 2, Side::kBuy, 1, 40));
  send_message(make_order(1, 3, Side::kBuy, 1, 40));
  send_message(make_order(1, 4, Side::kBuy, 1, 40));
  run_all_pages();
  EXPECT_EQ(engine_->get_account_totals(AccountId{0}).open_order_count, 6);
  EXPECT_EQ(engine_->get_account_totals(AccountId{1}).open_order_count, 3);
}

TEST_F(BookJobsTest, AKillIsConfirmedBeforeTheCancelsOfAHaltHaveFinished) {
  cancel_by_halt();
  send_command(8, EventType::kAccountKilled, AccountId{1}, EpochChange{Epoch{3}});
  EXPECT_EQ(count_open_orders(), 4);
  EXPECT_THAT(take_confirmations(),
              ElementsAre(Pair(7, kStarted), Pair(7, kApplied), Pair(8, kApplied)));
  restart_from_checkpoint();
  run_all_pages();
  EXPECT_EQ(count_open_orders(), 0);
  EXPECT_THAT(take_confirmations(), ElementsAre(Pair(7, kFinished)));
}

TEST_F(BookJobsTest, ALoginRestatesNoOrderThatAHaltHasCanceled) {
  cancel_by_halt();
  log_in(kGatewayB, 3);
  EXPECT_EQ(count_open_orders(), 4);
  run_all_pages();
  EXPECT_THAT(take_responses(), SizeIs(6));
  EXPECT_THAT(list_restated_ids(), IsEmpty());
}

TEST_F(BookJobsTest, ABandIsPagedAndNoOrderOutsideItExecutes) {
  set_lower_band(106);
  EXPECT_THAT(take_responses(), SizeIs(2));
  send_message(make_order(1, 1, Side::kBuy, 1, 106));
  EXPECT_THAT(take_responses(), testing::IsSupersetOf({"canceled:D 0/5 10 released 1050",
                                                       "accepted 1/1 1 released 0"}));
  EXPECT_EQ(harness_.take_messages<Trade>(kSequencer).at(0).price, Price{106});
}

TEST_F(BookJobsTest, TakersCancelAtMostAPageOfTheOrdersOutsideABand) {
  for (std::uint32_t id = 7; id <= 3 * BookJobs::kPageSize; ++id) {
    send_message(make_order(0, id, Side::kSell, 1, 100));
  }
  set_lower_band(106);
  for (std::uint32_t id = 1; id <= 2; ++id) {
    send_message(make_order(1, id, Side::kBuy, 1, 106));
    EXPECT_EQ(harness_.take_messages<OrderResponse>(kGatewayA).back().code,
              to_underlying(RejectReason::kOverloaded));
  }
  EXPECT_EQ(count_open_orders(), 2 * BookJobs::kPageSize - 2);
  run_all_pages();
  send_message(make_order(1, 3, Side::kBuy, 1, 106));
  EXPECT_THAT(harness_.take_messages<Trade>(kSequencer), SizeIs(1));
}

TEST_F(BookJobsTest, AHaltLeavesAnotherJobToItsPages) {
  log_in(kGatewayB, 3);
  send_command(7, EventType::kTradingAction, kNoAccount,
               TradingAction{.kind = TradingAction::Kind::kHalt});
  EXPECT_THAT(list_restated_ids(), IsEmpty());
  EXPECT_THAT(take_confirmations(), ElementsAre(Pair(7, kApplied)));
}

TEST_F(BookJobsTest, Release040CancelsAnInstrumentAtOnce) {
  engine_->set_rule_version(RuleVersion::kRelease040);
  cancel_by_halt();
  EXPECT_EQ(count_open_orders(), 0);
  EXPECT_THAT(take_confirmations(), ElementsAre(Pair(7, kApplied)));
  EXPECT_FALSE(is_timer_due());
}

TEST_F(BookJobsTest, EarlierRulesHaveNoJobs) {
  engine_->set_rule_version(RuleVersion::kViewGaps);
  log_in(kGatewayB, 3);
  EXPECT_THAT(list_restated_ids(), SizeIs(6));
  EXPECT_THAT(harness_.peek_messages<FenceReply>(kGatewayB), SizeIs(1));
}

/// An engine, and what it has reported about each order and to the sequencer.
struct PagedEngine {
  PagedEngine(const ServiceHarness& model, std::uint32_t size)
      : harness{model.context.node_id, model.genesis}, page_size{size} {
    harness.open_channel(kGatewayA);
    engine->set_page_size(page_size);
  }

  void finish_command() {
    while (engine->has_unfinished_command()) {
      engine->resume_command();
    }
    for (const OrderResponse& response : harness.take_messages<OrderResponse>(kGatewayA)) {
      // A paged mass cancel has two answers, a waiting login may be refused, and the reject of a
      // killed account's Cancel may precede the kill's cancel.
      if (response.completed_request != MessageType::kMassCancelRequest &&
          response.completed_request != MessageType::kFenceRequest &&
          (response.completed_request != MessageType::kCancelRequest ||
           response.outcome != Outcome::kRejected)) {
        reports[{response.account_id, response.order_id}].emplace_back(
            Outcome{response.outcome}, response.code, Quantity{response.quantity},
            response.released.units);
      }
    }
  }

  void restart_from_checkpoint() {
    const ByteBuffer checkpoint = serialize_state(*engine);
    Bytes bytes = checkpoint;
    engine.emplace(harness.context, harness.channels).load_state(bytes);
    engine->set_page_size(page_size);
  }

  ServiceHarness harness;
  std::uint32_t page_size;
  std::optional<Engine> engine{std::in_place, harness.context, harness.channels};
  std::map<std::pair<AccountId, OrderId>,
           std::vector<std::tuple<Outcome, int, Quantity, std::int64_t>>>
      reports;
};

class BookJobsPropertyTest : public EngineTest, public testing::WithParamInterface<unsigned> {
 protected:
  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  ByteBuffer draw_request() {
    const auto encode = [](const auto& message) {
      return ByteBuffer(to_bytes(message).begin(), to_bytes(message).end());
    };
    const std::uint32_t account = draw_below(3);
    const AccountId account_id{account};
    Epoch& epoch = epochs_[account];
    const std::uint32_t action = draw_below(200);
    if (action < 3 || epoch == Epoch{}) {
      epoch = Epoch{++last_epoch_};
      return encode(FenceRequest{.cancel_on_disconnect = draw_below(2) == 0,
                                 .is_sessionless = draw_below(4) == 0,
                                 .is_kill = action == 0 && draw_below(2) == 0,
                                 .account_id = account_id,
                                 .epoch = epoch});
    }
    if (action < 6) {
      return encode(MassCancelRequest{
          .account_id = account_id, .epoch = epoch, .side = action == 3 ? Side::kBuy : Side{}});
    }
    const OrderId earlier_id{last_order_id_ - std::min(last_order_id_, draw_below(60))};
    if (action < 20) {
      return encode(
          CancelRequest{.epoch = epoch, .account_id = account_id, .order_id = earlier_id});
    }
    const bool is_bid = draw_below(2) == 0;
    const bool is_taker = draw_below(6) == 0;
    const std::uint32_t price = (is_bid != is_taker ? 90 : 100) + draw_below(10);
    EnterRequest order = make_order(account, ++last_order_id_, is_bid ? Side::kBuy : Side::kSell,
                                    1 + draw_below(is_taker ? 12 : 4), price, is_bid ? 0 : 110);
    order.epoch = epoch;
    order.self_trade_prevention = static_cast<SelfTradePrevention>(draw_below(3));
    // Day, immediate or cancel, fill or kill, post-only, and a market order.
    constexpr std::array<std::uint8_t, 5> kPolicyBits{0, 1, 2, 32, 65};
    order.policy = ExecutionPolicy::from_bits(kPolicyBits[is_taker ? draw_below(5) : 0]);
    if (action < 40) {
      return encode(ReplaceRequest{.epoch = epoch,
                                   .account_id = account_id,
                                   .order_id = order.order_id,
                                   .original_order_id = earlier_id,
                                   .quantity = order.quantity,
                                   .price = order.price,
                                   .reserve_price = Price{110},
                                   .additional_reserved = Money{2000}});
    }
    return encode(order);
  }

  std::mt19937 random_{GetParam()};
  std::array<Epoch, 3> epochs_{};
  std::uint32_t last_order_id_ = 0;
};

TEST_P(BookJobsPropertyTest, TradesAndEachOrdersReportsDoNotDependOnThePageSize) {
  PagedEngine whole{harness_, UINT32_MAX};
  PagedEngine paged{harness_, 1 + GetParam() % 3};
  paged.engine->set_slice_size(1);
  for (int round = 0; round < 4000; ++round) {
    const ByteBuffer request = draw_request();
    const bool is_peer_silent = draw_below(400) == 0;
    for (PagedEngine* const replica : {&whole, &paged}) {
      is_peer_silent ? replica->engine->on_peer_silent(kGatewayA)
                     : replica->engine->on_messages(kGatewayA, request, {});
      replica->finish_command();
    }
    if (draw_below(4) == 0) {
      paged.engine->on_timer({});
      paged.finish_command();
    }
    if (draw_below(500) == 0) {
      paged.restart_from_checkpoint();
    }
  }
  while (paged.harness.channels.get_timer_time() == WallTime{}) {
    paged.engine->on_timer({});
    paged.finish_command();
  }
  EXPECT_EQ(paged.reports, whole.reports);
  EXPECT_TRUE(std::ranges::equal(paged.harness.take_messages<Trade>(kSequencer),
                                 whole.harness.take_messages<Trade>(kSequencer),
                                 [](const Trade& left, const Trade& right) {
                                   return std::ranges::equal(to_bytes(left), to_bytes(right));
                                 }));
  EXPECT_GT(paged.harness.metrics.get_value("engine_orders_settled_early_total"), 20U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BookJobsPropertyTest, testing::Range(1U, 13U));

}  // namespace
}  // namespace kestrel
