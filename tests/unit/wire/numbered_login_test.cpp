#include "wire/numbered_login.h"

#include <gtest/gtest.h>

namespace kestrel::soup {
namespace {

TEST(NumberedLoginTest, SessionNameHasTheKindAndTheRun) {
  const std::pair<NumberedLogin, std::string_view> test_cases[] = {
      {{.run = 46, .number = 1}, "T00000001A"},
      {{.run = kRunLimit - 1, .number = 2, .is_reconnect = true}, "RZZZZZZZZZ"}};
  for (const auto& [login, expected_name] : test_cases) {
    LoginRequest request;
    encode_numbered_login(login, request);
    EXPECT_EQ(trim_text(request.session_name), expected_name);
    EXPECT_EQ(request.sequence_number, login.number);
    ByteBuffer packet;
    append_login_request(packet, request);
    EXPECT_EQ(decode_numbered_login(*decode_login_request(Bytes{packet}.subspan(kHeaderSize))),
              login);
  }
}

TEST(NumberedLoginTest, OtherSessionNamesAreNotNumbered) {
  for (const std::string_view name :
       {"", "IFEPOCH", "PROBE", "A000000001", "T00000001", "T00000000_", "R-00000001"}) {
    EXPECT_EQ(decode_numbered_login({.session_name = *pad_text<SessionName>(name)}), std::nullopt)
        << name;
  }
}

TEST(NumberedLoginTest, GrantIsDecimalAndMayHaveFurtherFields) {
  const Grant grant{255, Epoch{UINT64_MAX}, Epoch{10}};
  EXPECT_EQ(encode_grant(grant), "grant=255,18446744073709551615,10");
  EXPECT_EQ(decode_grant(encode_grant(grant)), grant);
  EXPECT_EQ(decode_grant(encode_grant(grant) + ",x"), grant);
  const Grant named_grant{1, Epoch{3}, Epoch{2}, AccountId{7}};
  EXPECT_EQ(encode_grant(named_grant), "grant=1,3,2,7");
  EXPECT_EQ(decode_grant("grant=1,3,2,7,x"), named_grant);
  const Grant full_grant{1, Epoch{3}, Epoch{2}, AccountId{7}, 0};
  EXPECT_EQ(encode_grant(full_grant), "grant=1,3,2,7,0");
  EXPECT_EQ(decode_grant("grant=1,3,2,7,0,x"), full_grant);
  const Grant sequenced_grant{1, Epoch{3}, Epoch{2}, AccountId{7}, std::nullopt, Sequence{9}};
  EXPECT_EQ(encode_grant(sequenced_grant), "grant=1,3,2,7,,9");
  EXPECT_EQ(decode_grant("grant=1,3,2,7,,9,x"), sequenced_grant);
}

TEST(NumberedLoginTest, MalformedGrantIsRefused) {
  for (const std::string_view text : {"", "grant=", "grant=0,1", "grant=0,1,", "grant=256,1,0",
                                      "grant=0,1x,0", "grant=0,-1,0", "other=0,1,0"}) {
    EXPECT_EQ(decode_grant(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace kestrel::soup
