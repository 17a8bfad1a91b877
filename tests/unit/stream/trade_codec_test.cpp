#include "stream/journal/trade_codec.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/crc32c.h"
#include "stream/journal/event_block.h"

namespace kestrel {
namespace {

/// Trades of four engines. `unusual_percent` of the events have one random byte changed.
std::vector<StreamEvent> make_trade_events(std::uint64_t seed, std::size_t event_count,
                                           unsigned unusual_percent) {
  std::mt19937_64 random{seed};
  std::array<std::uint64_t, 4> match_counts{5'000'000, 70'000, 0, UINT32_MAX - 10};
  std::vector<StreamEvent> events;
  TradeReport report;
  while (events.size() < event_count) {
    const bool is_maker = (events.size() + seed) % 2 == 0;
    if (is_maker) {
      const std::uint64_t engine_id = random() % match_counts.size();
      report.match_number = MatchNumber{engine_id << 56 | ++match_counts[engine_id]};
      report.time += Duration{random() % 2000};
      report.quantity = 1 + random() % 3;
      report.price = Price{static_cast<std::uint32_t>(100 * (random() % 50'000))};
      report.instrument_id = static_cast<InstrumentId>(random() % 600);
    }
    report.order_id = OrderId{static_cast<std::uint32_t>(random() % 1'000'000)};
    report.reserve_price = random() % 20 == 0 ? Price{7} : report.price;
    report.side = random() % 2 == 0 ? Side::kBuy : Side::kSell;
    report.liquidity = select_liquidity({}, is_maker);
    StreamEvent event = make_event(
        EventType::kTradeReport, AccountId{static_cast<std::uint32_t>(random() % 40'000)}, report);
    event.sequence = Sequence{(1 << 24) + events.size() + 1};
    event.previous_sequence = event.sequence - (1 + random() % 1'000'000);
    event.owner = static_cast<GatewayId>(random() % 8);
    event.journal_version = RuleVersion::kRelease041;
    if (random() % 100 < unusual_percent) {
      const auto bytes = std::as_writable_bytes(std::span{&event, 1}).subspan(sizeof(Sequence));
      bytes[random() % bytes.size()] = static_cast<std::byte>(random());
    }
    events.push_back(event);
  }
  return events;
}

ByteBuffer encode_block(EventSpan events) {
  ByteBuffer block;
  append_block(events, block);
  return block;
}

TEST(TradeCodecTest, RestoresAnyRangeOfAnyEvents) {
  std::vector<StreamEvent> decoded;
  std::size_t trade_block_count = 0;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    const auto events = make_trade_events(seed, 1 + seed * 7 % kBlockEventCount, seed % 5 * 25);
    const ByteBuffer block = encode_block(events);
    trade_block_count += has_direct_access(block) ? 0 : 1;
    ASSERT_LE(block.size(), sizeof(BlockHeader) + events.size() * sizeof(StreamEvent));
    ASSERT_TRUE(decode_block(block, events.front().sequence, SIZE_MAX, decoded)) << seed;
    ASSERT_EQ(decoded, events) << seed;
    const EventSpan suffix = EventSpan{events}.subspan(seed % events.size());
    ASSERT_TRUE(decode_block(block, suffix.front().sequence, 3, decoded));
    ASSERT_TRUE(std::ranges::equal(decoded, suffix.first(std::min<std::size_t>(3, suffix.size()))));
  }
  EXPECT_GT(trade_block_count, 2000);
}

TEST(TradeCodecTest, AReportTakesLessThan13Bytes) {
  EXPECT_LT(encode_block(make_trade_events(2, kBlockEventCount, 0)).size(), 13 * kBlockEventCount);
}

TEST(TradeCodecTest, BlockWithAReportOfEarlierRulesKeepsTheReleasedEncoding) {
  auto events = make_trade_events(2, kBlockEventCount, 0);
  for (StreamEvent& event : events) {
    event.journal_version = {};
    ASSERT_TRUE(has_direct_access(encode_block(events)));
  }
}

TEST(TradeCodecTest, TheReleasedDecoderRejectsAPayload) {
  std::vector<StreamEvent> decoded;
  for (std::size_t event_count = 16; event_count <= kBlockEventCount; ++event_count) {
    const ByteBuffer block = encode_block(make_trade_events(2, event_count, 0));
    ASSERT_FALSE(decode_events(Bytes{block}.subspan(sizeof(BlockHeader)), event_count, 0, SIZE_MAX,
                               decoded));
  }
}

// Replicas of different builds write equal files, and stored ones must stay readable.
TEST(TradeCodecTest, TheEncodingNeverChanges) {
  EXPECT_EQ(compute_crc32c(encode_block(make_trade_events(1, kBlockEventCount, 10))), 75'228'563U);
}

TEST(TradeCodecTest, DamageYieldsAnErrorOrTheGivenNumberOfEvents) {
  constexpr std::size_t kEventCount = 60;
  ByteBuffer block = encode_block(make_trade_events(1, kEventCount, 10));
  const MutableBytes payload = MutableBytes{block}.subspan(sizeof(BlockHeader));
  std::vector<StreamEvent> decoded;
  for (std::size_t size = 0; size < payload.size(); ++size) {
    const ByteBuffer prefix{payload.begin(), payload.begin() + size};
    ASSERT_FALSE(decode_trades(prefix, kEventCount, decoded)) << "size " << size;
  }
  for (std::size_t bit = 0; bit < 8 * payload.size(); ++bit) {
    payload[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_FALSE(parse_block(block, {Sequence{}, kMaxSequence}));
    ASSERT_TRUE(!decode_trades(payload, kEventCount, decoded) || decoded.size() == kEventCount);
    payload[bit / 8] ^= std::byte{1} << bit % 8;
  }
}

}  // namespace
}  // namespace kestrel
