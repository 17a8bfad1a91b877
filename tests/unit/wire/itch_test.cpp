#include "wire/itch.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

namespace kestrel::itch {
namespace {

std::string format_hex(auto message) {
  message.header.locate = 0x0102;
  message.header.timestamp = 34'200'000'000'123;
  return fmt::format("{:02x}", fmt::join(to_bytes(message), ""));
}

// Each line of the fixture also has what a decoder of another project reads from those bytes.
TEST(ItchTest, EncodesTheRecordedMessages) {
  constexpr Symbol kSymbol = *pad_text<Symbol>("ACME");
  constexpr std::uint64_t kReference = 0x0301'0000'0000'0011;
  constexpr std::uint64_t kMatch = 0x0301'0000'0000'0022;
  const std::vector<std::string> messages{
      format_hex(SystemEvent{.code = SystemCode::kMarketOpen}),
      format_hex(Directory{.symbol = kSymbol}),
      format_hex(TradingAction{
          .symbol = kSymbol, .state = TradingState::kPaused, .reason = {'L', 'U', 'D', 'P'}}),
      format_hex(AddOrder{{'A'}, kReference, 'S', 300, kSymbol, 1'234'500}),
      format_hex(OrderExecuted{{'E'}, kReference, 100, kMatch}),
      format_hex(OrderExecutedWithPrice{{'C'}, kReference, 50, kMatch, 'N', 1'234'600}),
      format_hex(OrderCancel{{'X'}, kReference, 25}),
      format_hex(OrderDelete{{'D'}, kReference}),
      format_hex(OrderReplace{{'U'}, kReference, kReference + 1, 75, 1'234'700}),
      format_hex(CrossTrade{{'Q'}, 5'000'000'000, kSymbol, 1'234'800, kMatch, 'O'}),
      format_hex(BrokenTrade{{'B'}, kMatch}),
      format_hex(Imbalance{{'I'}, 700, 200, 'B', kSymbol, 1'230'000, 1'240'000, 1'250'000, 'C'}),
      format_hex(AuctionCollar{{'J'}, kSymbol, 1'200'000, 1'260'000, 1'140'000, 2})};
  std::vector<std::string> expected_messages;
  std::ifstream fixture{KESTREL_ITCH_FIXTURE};
  for (std::string line; std::getline(fixture, line);) {
    expected_messages.push_back(line.substr(0, line.find(' ')));
  }
  EXPECT_EQ(fmt::to_string(fmt::join(messages, "\n")),
            fmt::to_string(fmt::join(expected_messages, "\n")));
}

}  // namespace
}  // namespace kestrel::itch
