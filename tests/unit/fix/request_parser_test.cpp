#include "fix/request_parser.h"

#include <gmock/gmock.h>

namespace kestrel::fix {
namespace {

auto parse_order_with(int tag, const std::string& value) {
  using enum Tag;
  const Message request{{Tag{tag}, value}, {kMsgType, "D"}, {kSendingTime, "20270108-12:00:00"},
                        {kSymbol, "SYM"},  {kSide, "1"},    {kOrdType, "2"},
                        {kOrderQty, "10"}, {kPrice, "100"}, {kSecurityIdSource, "8"}};
  return parse_order(request, {"U1", "USD"});
}

TEST(ParseOrderTest, AcceptsOnlyTheValueThatLeavesTheTermsUnchanged) {
  struct TestCase {
    int tag;
    const char* neutral_value;
    const char* other_value;
  };
  const TestCase test_cases[] = {{1, "U1", "U2"},
                                 {15, "USD", "EUR"},
                                 {48, "SYM", "OTHER"},
                                 {63, "0", "1"},
                                 {75, "20270108", "20270109"},
                                 {100, "KESTREL", "XNYS"},
                                 {110, "0", "5"},
                                 {114, "N", "Y"},
                                 {128, "KESTREL", "OTHER"},
                                 {167, "CS", "OPT"},
                                 {423, "2", "9"},
                                 {461, "ESXXXX", "OPASPS"},
                                 {854, "0", "1"}};
  for (const auto& [tag, neutral_value, other_value] : test_cases) {
    EXPECT_TRUE(parse_order_with(tag, neutral_value)) << "tag " << tag;
    const auto result = parse_order_with(tag, other_value);
    ASSERT_FALSE(result) << "tag " << tag;
    EXPECT_THAT(result.error().text, testing::HasSubstr(fmt::format("({})", tag)));
  }
}

TEST(ParseOrderTest, RejectsFieldsThatItCannotHonor) {
  for (const int tag : {12,  18,  64,  65,  78,  99,  111, 126, 152, 168, 192, 200, 201, 202, 210,
                        211, 218, 232, 236, 386, 388, 389, 432, 516, 541, 586, 711, 847, 849}) {
    const auto result = parse_order_with(tag, "1");
    ASSERT_FALSE(result) << "tag " << tag;
    EXPECT_EQ(result.error().code, OrderRejectCode::kUnsupportedCharacteristic) << "tag " << tag;
  }
}

}  // namespace
}  // namespace kestrel::fix
