#include "engine_fixture.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FeedWriterTest : public EngineTest {
 protected:
  FeedWriterTest() {
    engine_->get_feed().write_image({});
    std::ignore = take_feed();
  }

  /// Returns each record as its type and fields. References count from the engine's base.
  std::vector<std::string> take_feed() {
    std::vector<std::string> lines;
    FeedWriter& feed = engine_->get_feed();
    for (Bytes records = feed.get_records(); !records.empty();) {
      const Bytes record = consume_block(records);
      std::string& line = lines.emplace_back(1, static_cast<char>(record.front()));
      itch::visit_message(record, [&](const auto& message) { line += format_fields(message); });
    }
    feed.discard_records(feed.get_records().size());
    return lines;
  }

  static std::string format_fields(const auto& message) {
    std::string text;
    if constexpr (requires { message.original_reference; }) {
      text += fmt::format(" #{}", static_cast<std::uint32_t>(message.original_reference));
    }
    if constexpr (requires { message.order_reference; }) {
      text += fmt::format(" #{}", static_cast<std::uint32_t>(message.order_reference));
    }
    if constexpr (requires { message.quantity; }) {
      text += fmt::format(" {}", +message.quantity);
    }
    if constexpr (requires { message.price; }) {
      text += fmt::format("@{}", +message.price);
    }
    if constexpr (requires { message.code; }) {
      text += fmt::format(" {}", static_cast<char>(message.code));
    }
    if constexpr (requires { message.state; }) {
      text += fmt::format(" {}", static_cast<char>(message.state));
    }
    return text;
  }

  void replace_order(std::uint32_t original_id, Quantity quantity, std::uint32_t price) {
    ReplaceRequest request;
    request.account_id = AccountId{0};
    request.epoch = kFirstEpoch;
    request.original_order_id = OrderId{original_id};
    request.order_id = OrderId{original_id + 1};
    request.quantity = quantity;
    request.price = request.reserve_price = Price{price};
    request.additional_reserved = Money{1'000'000};
    send_message(request);
  }

  void cancel_order(std::uint32_t order_id, Quantity remaining_quantity) {
    CancelRequest request;
    request.account_id = AccountId{0};
    request.epoch = kFirstEpoch;
    request.order_id = OrderId{order_id};
    request.quantity = remaining_quantity;
    send_message(request);
  }

  void add_instrument(std::uint64_t sequence, bool is_halted) {
    Instrument instrument = make_instrument(4, 1);
    instrument.symbol = *pad_text<Symbol>("NEW");
    instrument.is_halted = is_halted;
    send_command(sequence, EventType::kInstrumentChanged, kNoAccount, instrument);
  }
};

TEST_F(FeedWriterTest, ShowsMakersAndOnlyTheRemainderOfATaker) {
  send_message(make_order(0, 1, Side::kSell, 10, 100));
  send_message(make_order(1, 1, Side::kBuy, 25, 101));
  EXPECT_THAT(take_feed(), ElementsAre("A #1 10@100", "E #1 10", "A #2 15@101"));
}

TEST_F(FeedWriterTest, AnnouncesABreakOnlyForAListedInstrument) {
  BreakOrder order;
  order.instrument_id = InstrumentId{4};
  order.buyer.account_id = AccountId{0};
  order.seller.account_id = AccountId{1};
  send_command(1, EventType::kBreakOrdered, kNoAccount, order);
  EXPECT_TRUE(take_feed().empty());
  add_instrument(2, /*is_halted=*/false);
  std::ignore = take_feed();
  send_command(3, EventType::kBreakOrdered, kNoAccount, order);
  EXPECT_THAT(take_feed(), ElementsAre("B"));
}

TEST_F(FeedWriterTest, ReductionIsACancelAndRemovalIsADelete) {
  send_message(make_order(0, 1, Side::kBuy, 10, 100));
  cancel_order(1, 4);
  cancel_order(1, 0);
  EXPECT_THAT(take_feed(), ElementsAre("A #1 10@100", "X #1 6", "D #1"));
}

TEST_F(FeedWriterTest, ReplaceIsOneMessageUnlessItMatchesOrEndsTheOrder) {
  send_message(make_order(1, 1, Side::kSell, 5, 105));
  send_message(make_order(0, 1, Side::kBuy, 10, 100));
  std::ignore = take_feed();
  replace_order(1, 10, 101);
  EXPECT_THAT(take_feed(), ElementsAre("U #2 #3 10@101"));
  replace_order(2, 10, 105);
  EXPECT_THAT(take_feed(), ElementsAre("D #3", "E #1 5", "A #4 5@105"));
  replace_order(3, 5, 105);
  EXPECT_THAT(take_feed(), ElementsAre("D #4"));
}

TEST_F(FeedWriterTest, AnnouncesANewInstrumentAndEachChangeOfItsState) {
  add_instrument(1, false);
  add_instrument(2, false);
  add_instrument(3, true);
  EXPECT_THAT(take_feed(), ElementsAre("R", "H T", "H H"));
}

TEST_F(FeedWriterTest, EachDayIsASessionThatStartsWithTheDirectory) {
  add_instrument(1, false);
  send_message(make_order(0, 1, Side::kBuy, 10, 100));
  std::ignore = take_feed();
  set_market(2, 1, MarketPhase::kClosing);
  set_market(3, 1, MarketPhase::kClosed);
  EXPECT_THAT(take_feed(), ElementsAre("S M", "D #1", "S E"));
  set_market(4, 2, MarketPhase::kOpen);
  EXPECT_THAT(take_feed(), ElementsAre("S C", "#", "S O", "R", "H T", "S S", "S Q"));
  EXPECT_EQ(engine_->get_feed().get_next_position(), (FeedPosition{2, 6}));
}

TEST_F(FeedWriterTest, CheckpointKeepsTheNumberAndAnImageUsesNone) {
  add_instrument(1, true);
  send_message(make_order(0, 1, Side::kBuy, 10, 100));
  const FeedPosition expected_position = engine_->get_feed().get_next_position();
  restart_from_checkpoint();
  engine_->get_feed().write_image(engine_->list_displayed_orders());
  EXPECT_THAT(take_feed(), ElementsAre("#", "S O", "S S", "S Q", "R", "H H", "A #1 10@100", "#"));
  EXPECT_EQ(engine_->get_feed().get_next_position(), expected_position);
}

TEST_F(FeedWriterTest, AfterAnUpgradeWaitsForEverySymbolAndThenAddsTheRestingOrders) {
  engine_.emplace(harness_.context, harness_.channels).get_feed().write_image({});
  std::ignore = take_feed();
  engine_->set_rule_version(RuleVersion::kViewGaps);
  send_message(FenceRequest{.account_id = AccountId{0}, .epoch = kFirstEpoch});
  add_instrument(1, false);
  send_message(make_order(0, 1, Side::kBuy, 10, 100));
  engine_->set_rule_version(RuleVersion::kRelease040);
  send_message(make_order(0, 2, Side::kBuy, 20, 100));
  EXPECT_THAT(take_feed(), IsEmpty());
  add_instrument(0, false);
  EXPECT_THAT(take_feed(),
              ElementsAre("#", "S O", "R", "H T", "A #1 10@100", "A #2 20@100", "S S", "S Q"));
}

}  // namespace
}  // namespace kestrel
