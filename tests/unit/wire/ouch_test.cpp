#include "wire/ouch.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <string>

namespace kestrel::ouch {
namespace {

constexpr Firm kFirm = *pad_text<Firm>("FIRM");
constexpr Symbol kSymbol = *pad_text<Symbol>("AB");
constexpr ClientOrderId kClientOrderId = *pad_text<ClientOrderId>("c");

ByteBuffer parse_hex(std::string text) {
  std::erase(text, ' ');
  const std::string characters = boost::algorithm::unhex(text);
  const Bytes bytes = std::as_bytes(std::span{characters});
  return {bytes.begin(), bytes.end()};
}

ByteBuffer encode_payload(const auto& variant) {
  ByteBuffer packet;
  std::visit([&](const auto& message) { append_packet(packet, message); }, variant);
  EXPECT_EQ(soup::get_packet_size(packet), packet.size());
  return {packet.begin() + soup::kHeaderSize, packet.end()};
}

TEST(OuchTest, RequestsMatchSpecifiedLayout) {
  const std::pair<Request, const char*> test_cases[] = {
      {EnterOrder{.order_id = OrderId{1},
                  .side = Side::kSell,
                  .quantity = 2,
                  .symbol = kSymbol,
                  .price = 3,
                  .sweep = 'Y',
                  .client_order_id = kClientOrderId,
                  .account_index = 7},
       "4f 00000001 53 00000002 4142202020202020 0000000000000003 30 59 41 59 4e"
       "6320202020202020202020202020 0003 021c07"},
      {ReplaceOrder{OrderId{1}, OrderId{2}, 3, UINT64_MAX, TimeInForce{'?'}},
       "55 00000001 00000002 00000003 ffffffffffffffff 3f 59 4e 2020202020202020202020202020 0000"},
      {CancelOrder{OrderId{1}, 2}, "58 00000001 00000002 0000"},
      {ModifyOrder{OrderId{1}, Side::kSellShort, 2}, "4d 00000001 54 00000002 0000"},
      {MassCancel{OrderId{1}, kBlankFirm, kSymbol}, "43 00000001 20202020 4142202020202020 0000"},
      {MassCancel{OrderId{1}, kFirm, kSymbol, 7, Side::kSell},
       "43 00000001 4649524d 4142202020202020 0006 021c07 021b53"},
      {DisableOrderEntry{OrderId{1}}, "44 00000001 20202020 0000"},
      {EnableOrderEntry{OrderId{1}}, "45 00000001 20202020 0000"},
      {AccountQuery{.is_balance_query = true}, "51 0002 0168"},
      {AccountQuery{.is_restated = true, .execution_cursor = ExecutionCursor{0, 0, 5}},
       "51 0018 0164 0a66000000000000000000 0a66020000000000000005"},
  };
  for (const auto& [request, expected_hex] : test_cases) {
    EXPECT_EQ(encode_payload(request), parse_hex(expected_hex)) << expected_hex;
    EXPECT_TRUE(decode_request(parse_hex(expected_hex)) == request) << expected_hex;
  }
}

TEST(OuchTest, ReportsMatchSpecifiedLayout) {
  const std::pair<Report, const char*> test_cases[] = {
      {SystemEvent{9}, "53 0000000000000009 53"},
      {Accepted{.timestamp = 9,
                .order_id = OrderId{1},
                .quantity = 2,
                .symbol = kSymbol,
                .price = 3,
                .order_reference = 4,
                .account_index = 255,
                .is_restated = true,
                .executed_quantity = 5},
       "41 0000000000000009 00000001 42 00000002 4142202020202020 0000000000000003 30 59"
       "0000000000000004 41 4e 4e 4c 2020202020202020202020202020 000b 021cff 0164 056500000005"},
      {Replaced{9, OrderId{1}, OrderId{2}, Side::kBuy, 3, kSymbol, 4, TimeInForce::kDay, 'Y', 5},
       "55 0000000000000009 00000001 00000002 42 00000003 4142202020202020 0000000000000004 30 59"
       "0000000000000005 41 4e 4e 4c 2020202020202020202020202020 0000"},
      {Modified{9, OrderId{1}, Side::kSellShort, 2}, "4d 0000000000000009 00000001 54 00000002"},
      {MassCancelResponse{9, OrderId{1}, kFirm, kSymbol, 7, Side::kSell},
       "58 0000000000000009 00000001 4649524d 4142202020202020 0006 021c07 021b53"},
      {Canceled{9, OrderId{1}, 2}, "43 0000000000000009 00000001 00000002 55"},
      {Executed{9, OrderId{1}, 2, 3, Liquidity::kRemoved, MatchNumber{4}},
       "45 0000000000000009 00000001 00000002 0000000000000003 52 0000000000000004 0000"},
      {Executed{9, OrderId{1}, 2, 3, Liquidity::kRemoved, MatchNumber{4}, 1, true, true, Side::kBuy,
                kSymbol, 5, 6, Epoch{7}},
       "45 0000000000000009 00000001 00000002 0000000000000003 52 0000000000000004 002e 021c01 0164"
       "016f 021b42 09784142202020202020 056e00000005 09790000000000000006 097b0000000000000007"},
      {Rejected{9, OrderId{1}, RejectReason::kInsufficientBalance, kClientOrderId, 0, Sequence{0}},
       "4a 0000000000000009 00000001 0020 6320202020202020202020202020 000a 096c0000000000000000"},
      {MassCancelResponse{9, OrderId{1}},
       "58 0000000000000009 00000001 20202020 2020202020202020 0000"},
      {AccountQueryResponse{9, OrderId{1}}, "51 0000000000000009 00000001"},
      {AccountQueryResponse{.reserved = Money{-2}},
       "51 0000000000000000 00000000 000a 096afffffffffffffffe"},
  };
  for (const auto& [report, expected_hex] : test_cases) {
    EXPECT_EQ(encode_payload(report), parse_hex(expected_hex)) << expected_hex;
    EXPECT_TRUE(decode_report(parse_hex(expected_hex)) == report) << expected_hex;
  }
}

TEST(OuchTest, LargestReportFitsOnePacket) {
  ExecutionCursor cursor;
  cursor.fill(UINT64_MAX);
  const Report report = AccountQueryResponse{1,        OrderId{2}, 3,        true,        cursor,
                                             Money{4}, Money{5},   Money{6}, Sequence{7}, Epoch{8}};
  const ByteBuffer payload = encode_payload(report);
  EXPECT_LE(payload.size(), soup::kMaxPayloadSize);
  EXPECT_TRUE(decode_report(payload) == report);
}

TEST(OuchTest, AcceptsRequestWithoutOptionalAppendage) {
  EXPECT_TRUE(decode_request(parse_hex("58 00000001 00000000")) ==
              Request{CancelOrder{OrderId{1}}});
  EXPECT_TRUE(decode_request(parse_hex("51")) == Request{AccountQuery{}});
}

TEST(OuchTest, KeepsFirstUnsupportedOptionAndLaterAccountIndex) {
  const Request expected_request = CancelOrder{OrderId{1}, 0, 4, OptionTag{12}};
  EXPECT_TRUE(decode_request(parse_hex("58 00000001 00000000 0008 020c50 0164 021c04")) ==
              expected_request);
}

TEST(OuchTest, ReturnsSpecificErrorForMalformedRequest) {
  const std::pair<const char*, DecodeError> test_cases[] = {
      {"", DecodeError::kEmptyMessage},
      {"7a", DecodeError::kUnknownMessageType},
      {"58 00000001 000000", DecodeError::kTruncatedMessage},
      {"44 00000001 20202020", DecodeError::kTruncatedMessage},
      {"51 00", DecodeError::kTruncatedMessage},
      {"51 0001", DecodeError::kAppendageLengthMismatch},
      {"51 0000 00", DecodeError::kAppendageLengthMismatch},
      {"51 0001 00", DecodeError::kInvalidOptionLength},
      {"51 0002 021c", DecodeError::kInvalidOptionLength},
      {"51 0004 031c0000", DecodeError::kInvalidOptionValue},
      {"51 0003 026400", DecodeError::kInvalidOptionValue},
      {"51 000b 0a66400000000000000000", DecodeError::kInvalidOptionValue},
  };
  for (const auto& [hex, expected_error] : test_cases) {
    EXPECT_TRUE(decode_request(parse_hex(hex)) == tl::unexpected{expected_error}) << hex;
  }
}

TEST(OuchTest, RejectReasonNamesAreSnakeCase) {
  EXPECT_STREQ(get_reject_reason_name(RejectReason::kInsufficientBalance), "insufficient_balance");
  EXPECT_STREQ(get_reject_reason_name(RejectReason{0xFFFF}), "unknown");
}

}  // namespace
}  // namespace kestrel::ouch
