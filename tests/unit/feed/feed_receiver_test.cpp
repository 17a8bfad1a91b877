#include "client/feed_receiver.h"

#include "feed_fixture.h"

namespace kestrel::feed {
namespace {

using testing::ElementsAre;

class FeedReceiverTest : public testing::Test, private FeedTransport, private FeedListener {
 protected:
  explicit FeedReceiverTest(FeedOptions options = {}) : receiver_{*this, *this, options} {
    poll_after({});
    send_snapshot(2);
    send_packet(2, 2);
    actions_.clear();
  }

  static FeedSession get_session(std::uint64_t day_number) {
    return make_feed_session(0, day_number, EngineId{0});
  }

  void send_blocks(std::uint64_t first_number, std::uint16_t count, Bytes blocks,
                   std::uint64_t day_number = 1) {
    ByteBuffer packet;
    append_value(packet, MoldHeader{get_session(day_number), first_number, count});
    append_bytes(packet, blocks);
    receiver_.on_packet(packet, is_reply_, now_);
  }

  void send_packet(std::uint64_t first_number, std::uint64_t end_number,
                   std::uint64_t day_number = 1) {
    send_blocks(first_number, end_number - first_number, make_blocks(first_number, end_number),
                day_number);
  }

  void send_system_event(std::uint64_t number, itch::SystemCode code, std::uint64_t day_number) {
    ByteBuffer blocks;
    append_block(blocks, to_bytes(itch::SystemEvent{.header = {.type = 'S'}, .code = code}));
    send_blocks(number, 1, blocks, day_number);
  }

  void send_snapshot(std::uint64_t end_number) {
    ByteBuffer bytes;
    soup::append_login_accepted(bytes, {get_session(1)});
    for (std::uint64_t number = 1; number < end_number; ++number) {
      soup::append_packet(bytes, soup::PacketType::kSequencedData, make_message(number));
    }
    soup::append_packet(bytes, soup::PacketType::kSequencedData,
                        to_bytes(make_end_of_snapshot(end_number)));
    receiver_.on_snapshot_data(bytes, now_);
  }

  std::vector<std::string> poll_after(Duration duration) {
    now_ += duration;
    receiver_.poll(now_);
    return std::exchange(actions_, {});
  }

  MonotonicTime now_{1h};
  bool is_reply_ = false;  // Of the packets that the test sends.
  std::vector<std::string> actions_;
  FeedReceiver receiver_;

 private:
  void send_request(std::size_t server_index, Bytes request) override {
    const auto header = load_value<MoldHeader>(request);
    actions_.push_back(
        fmt::format("request {}+{} at {}", +header.message_number, +header.count, server_index));
  }
  void open_snapshot(std::size_t server_index, Bytes /*login*/) override {
    actions_.push_back(fmt::format("snapshot at {}", server_index));
  }
  void close_snapshot() override {}
  void on_message(const MarketBook& /*book*/, std::uint64_t number, Bytes /*message*/) override {
    actions_.push_back(std::to_string(number));
  }
  void on_reset(const MarketBook& /*book*/) override { actions_.emplace_back("reset"); }
};

TEST_F(FeedReceiverTest, RequestsAGapFromEachReplicaInTurnAndDeliversEachMessageOnce) {
  EXPECT_TRUE(receiver_.is_current(now_));
  send_packet(4, 6);
  EXPECT_FALSE(receiver_.is_current(now_));
  EXPECT_THAT(poll_after({}), ElementsAre("request 2+2 at 0"));
  EXPECT_THAT(poll_after(29ms), ElementsAre());
  EXPECT_THAT(poll_after(1ms), ElementsAre("request 2+2 at 1"));
  send_packet(2, 5);
  send_packet(3, 7);
  EXPECT_THAT(poll_after({}), ElementsAre("2", "3", "4", "5", "6"));
  EXPECT_TRUE(receiver_.is_current(now_));
}

TEST_F(FeedReceiverTest, GapThatNoReplicaFillsEndsWithASnapshot) {
  send_packet(10, 12);
  EXPECT_THAT(poll_after(1s), ElementsAre("snapshot at 0"));
  send_packet(12, 15);
  send_snapshot(13);
  EXPECT_THAT(actions_, ElementsAre("reset", "13", "14"));
  EXPECT_EQ(receiver_.get_book().get_order_count(), 13);
}

TEST_F(FeedReceiverTest, SilentFeedIsProbedAndThenNotCurrent) {
  EXPECT_THAT(poll_after(1499ms), ElementsAre());
  EXPECT_THAT(poll_after(1ms), ElementsAre("request 2+26 at 0"));
  EXPECT_TRUE(receiver_.is_current(now_));
  EXPECT_FALSE(receiver_.is_current(now_ + 1500ms));
}

TEST_F(FeedReceiverTest, IgnoresMalformedPacketsAndEarlierSessions) {
  const ByteBuffer blocks = make_blocks(2, 4);
  send_blocks(2, 1, blocks);
  send_blocks(2, 3, blocks);
  send_blocks(2, 2, Bytes{blocks}.first(blocks.size() - 1));
  send_blocks(UINT64_MAX, 2, blocks);
  send_packet(2, 4, 0);
  EXPECT_THAT(poll_after({}), ElementsAre());
  send_packet(1, 3, 2);
  EXPECT_THAT(poll_after({}), ElementsAre("reset", "1", "2"));
}

TEST_F(FeedReceiverTest, RecoversFromAContradictionAndFromAPacketOfAFalseSession) {
  send_packet(2, 3);
  send_blocks(3, 1, make_blocks(2, 3));
  EXPECT_THAT(poll_after({}), ElementsAre("2", "snapshot at 0"));
  send_packet(5, 6, 99);
  send_snapshot(4);
  send_packet(4, 5);
  EXPECT_THAT(poll_after({}), ElementsAre("reset", "4"));
  EXPECT_TRUE(receiver_.is_current(now_));
}

TEST_F(FeedReceiverTest, PacketThatHasWaitedInItsSocketDoesNotMakeTheBookCurrent) {
  now_ += 10s;
  const MoldHeader heartbeat{get_session(1), 2};
  receiver_.on_packet(to_bytes(heartbeat), false, now_, 3s);
  EXPECT_FALSE(receiver_.is_current(now_));
  receiver_.on_packet(to_bytes(heartbeat), false, now_, 1s);
  EXPECT_TRUE(receiver_.is_current(now_));
}

TEST_F(FeedReceiverTest, NewSessionIsCurrentOnlyOnceItsDirectoryIsComplete) {
  send_packet(1, 1, 2);
  EXPECT_FALSE(receiver_.is_current(now_));
  send_system_event(1, itch::SystemCode::kFirstMessage, 2);
  EXPECT_FALSE(receiver_.is_current(now_));
  send_system_event(2, itch::SystemCode::kSystemOpen, 2);
  EXPECT_TRUE(receiver_.is_current(now_));
}

TEST_F(FeedReceiverTest, LargeGapBehindAFreshSnapshotIsRequested) {
  poll_after({});
  send_packet(600'000, 600'000);
  EXPECT_THAT(poll_after({}), ElementsAre("snapshot at 0"));
  send_snapshot(3);
  send_packet(1'200'000, 1'200'000);
  EXPECT_THAT(poll_after({}), testing::Contains("request 3+26 at 0"));
}

TEST_F(FeedReceiverTest, PollingSubscriberOfABusyFeedIsCurrentAfterEachPoll) {
  is_reply_ = true;
  poll_after(2s);
  send_packet(2, 3);
  EXPECT_FALSE(receiver_.is_current(now_));
  for (std::uint64_t number = 3; number < 50; ++number) {
    EXPECT_THAT(poll_after(100ms),
                ElementsAre(std::to_string(number - 1), fmt::format("request {}+1 at 0", INT64_MAX),
                            fmt::format("request {}+26 at 0", number)));
    send_packet(number + 1, number + 1);
    EXPECT_FALSE(receiver_.is_current(now_));
    send_packet(number, number + 1);
    EXPECT_TRUE(receiver_.is_current(now_));
  }
}

TEST_F(FeedReceiverTest, ReplyThatReachesAnOutdatedEndDoesNotMakeTheBookCurrent) {
  is_reply_ = true;
  poll_after(2s);
  send_packet(3, 3);
  now_ += 500ms;
  send_packet(2, 3);
  EXPECT_FALSE(receiver_.is_current(now_));
}

TEST_F(FeedReceiverTest, PollingSubscriberGetsTheEndOfADayBeforeTheNextDay) {
  is_reply_ = true;
  send_packet(1, 1, 2);
  send_packet(2, 3);
  EXPECT_THAT(actions_, ElementsAre("2"));
  EXPECT_FALSE(receiver_.is_current(now_));
}

TEST_F(FeedReceiverTest, SlowlyPollingSubscriberRequestsTheMessagesOfAWholeInterval) {
  is_reply_ = true;
  poll_after(2s);
  send_packet(2, 28);
  EXPECT_THAT(poll_after(1s), testing::IsSupersetOf({"request 28+26 at 0", "request 54+26 at 0"}));
  send_packet(70, 70);
  send_packet(28, 54);
  send_packet(54, 70);
  EXPECT_TRUE(receiver_.is_current(now_ + 1s));
}

TEST_F(FeedReceiverTest, GapWithAnOutdatedEndIsRequestedTogetherWithTheEnd) {
  is_reply_ = true;
  poll_after(2s);
  send_packet(40, 40);
  send_packet(2, 28);
  EXPECT_THAT(poll_after(900ms), testing::IsSupersetOf({fmt::format("request {}+1 at 0", INT64_MAX),
                                                        std::string{"request 54+26 at 0"}}));
  send_packet(78, 78);
  send_packet(28, 54);
  send_packet(54, 78);
  EXPECT_TRUE(receiver_.is_current(now_));
}

TEST_F(FeedReceiverTest, LongEndOfADayEndsWithASnapshot) {
  is_reply_ = true;
  for (std::uint64_t number = 2; number < 4; ++number) {
    send_packet(1, 1, 2);
    send_packet(number, number + 1);
    EXPECT_THAT(poll_after(1s), testing::Not(testing::Contains("snapshot at 0")));
  }
  EXPECT_THAT(poll_after(1s), ElementsAre("snapshot at 0"));
}

struct CompleteFeedTest : FeedReceiverTest {
  CompleteFeedTest() : FeedReceiverTest{{.uses_snapshots = false}} {}
};

TEST_F(CompleteFeedTest, DeliversTheEndOfADayBeforeTheNextDay) {
  send_packet(1, 3);
  send_packet(1, 2, 2);
  EXPECT_FALSE(receiver_.is_current(now_));
  EXPECT_THAT(poll_after({}), ElementsAre("1", "2", "request 3+26 at 0"));
  send_system_event(3, itch::SystemCode::kLastMessage, 1);
  send_packet(1, 2, 2);
  EXPECT_THAT(actions_, ElementsAre("3", "reset", "1"));
}

TEST(BookOrderTableTest, EqualsAMapWhileOldOrdersAreDisplaced) {
  std::mt19937_64 random{1};
  BookOrderTable table;
  std::map<std::uint64_t, BookOrder> expected_orders;
  for (std::uint32_t step = 1; step < 50'000; ++step) {
    const std::uint64_t id = random() % 2 == 0 ? step : random() % step + (step % 2 << 20);
    BookOrder* const order = table.find_order(id);
    ASSERT_EQ(order != nullptr, expected_orders.contains(id)) << id;
    if (order != nullptr) {
      ASSERT_EQ(*order, expected_orders.extract(id).mapped());
      table.erase_order(*order);
    } else if (id != 0) {
      table.insert_order(expected_orders[id] = {.id = id, .quantity = step});
    }
  }
  std::map<std::uint64_t, BookOrder> orders;
  table.visit_orders([&](const BookOrder& order) { orders[order.id] = order; });
  EXPECT_TRUE(orders == expected_orders && table.get_size() == orders.size());
}

TEST(MarketBookTest, AggregatesLevelsAndRecordsTradesAtTheMakersPrice) {
  MarketBook book;
  const auto apply = [&](auto message) {
    message.header.locate = 1;
    return book.apply_message(to_bytes(message));
  };
  ASSERT_TRUE(apply(itch::Directory{.symbol = kSymbol}));
  ASSERT_TRUE(apply(itch::AddOrder{.order_reference = 1, .side = 'B', .quantity = 5, .price = 90}));
  ASSERT_TRUE(apply(itch::AddOrder{.order_reference = 2, .side = 'B', .quantity = 7, .price = 80}));
  ASSERT_TRUE(apply(itch::AddOrder{.order_reference = 3, .side = 'S', .quantity = 9, .price = 99}));
  ASSERT_TRUE(apply(itch::OrderReplace{
      .original_reference = 2, .order_reference = 4, .quantity = 6, .price = 90}));
  ASSERT_TRUE(apply(itch::OrderExecuted{.order_reference = 1, .quantity = 2, .match_number = 1}));
  ASSERT_TRUE(apply(itch::OrderExecuted{.order_reference = 3, .quantity = 9, .match_number = 2}));
  EXPECT_FALSE(apply(itch::OrderCancel{.order_reference = 1, .quantity = 4}));
  EXPECT_FALSE(apply(itch::OrderDelete{.order_reference = 3}));

  const BookInstrument& instrument = *book.find_instrument("TEST");
  EXPECT_THAT(instrument.bids, ElementsAre(testing::Pair(Price{90}, BookLevel{9, 2})));
  EXPECT_TRUE(instrument.offers.empty());
  EXPECT_EQ(instrument.trades.at(0).price, Price{99});
  ASSERT_TRUE(apply(itch::BrokenTrade{.match_number = 2}));
  ASSERT_EQ(instrument.trades.size(), 1);
  EXPECT_EQ(instrument.trades[0].price, Price{90});
}

}  // namespace
}  // namespace kestrel::feed
