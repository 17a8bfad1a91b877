#include "wire/soup.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>

namespace kestrel::soup {
namespace {

using namespace std::string_view_literals;

Bytes get_bytes(std::string_view text) { return std::as_bytes(std::span{text}); }

std::string to_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

TEST(SoupTest, LoginAcceptedHasLeadingSpaces) {
  ByteBuffer packet;
  append_login_accepted(packet, {*pad_text<SessionName>("AB"), 42});
  EXPECT_EQ(to_text(packet), "\0\037A        AB                  42"sv);
}

TEST(SoupTest, LoginRequestAcceptsPaddingAtEitherEnd) {
  const LoginRequest expected_request{*pad_text<Username>("USER"), *pad_text<Password>("secret"),
                                      *pad_text<SessionName>("AB"), 42};
  for (const auto payload : {"USER  secret            AB                  42"sv,
                             "USER  secret    AB        42                  "sv}) {
    EXPECT_TRUE(decode_login_request(get_bytes(payload)) == expected_request) << payload;
  }
}

TEST(SoupTest, ReturnsSpecificErrorForMalformedLogin) {
  const std::pair<std::string_view, DecodeError> test_cases[] = {
      {"USER", DecodeError::kInvalidLoginSize},
      {"USER  secret              18446744073709551616", DecodeError::kInvalidSequenceNumber},
      {"USER  secret                                -1", DecodeError::kInvalidSequenceNumber},
      {"USER  secret                               1 2", DecodeError::kInvalidSequenceNumber},
  };
  for (const auto& [payload, expected_error] : test_cases) {
    EXPECT_TRUE(decode_login_request(get_bytes(payload)) == tl::unexpected{expected_error})
        << payload;
  }
}

TEST(PacketReaderTest, ReassemblesPacketsForEveryReadSize) {
  constexpr auto kStream = "\0\4Uabc\0\1R\0\7+defghi\0\2Uj"sv;
  const std::vector<std::string> expected_packets{"Uabc", "R", "+defghi", "Uj"};
  for (std::size_t read_size = 1; read_size <= kStream.size(); ++read_size) {
    PacketReader reader;
    std::vector<std::string> packets;
    const auto record_packet = [&](const Packet& packet) {
      packets.push_back(static_cast<char>(packet.type) + to_text(packet.payload));
      return true;
    };
    for (std::size_t offset = 0; offset < kStream.size(); offset += read_size) {
      ASSERT_TRUE(reader.read_packets(get_bytes(kStream.substr(offset, read_size)), record_packet));
    }
    EXPECT_EQ(packets, expected_packets) << "read_size " << read_size;
  }
}

TEST(PacketReaderTest, RejectsInvalidLengthBeforePayloadArrives) {
  const auto accept_packet = [](const Packet&) { return true; };
  EXPECT_TRUE(PacketReader{}.read_packets(get_bytes("\4\1"), accept_packet));
  EXPECT_EQ(PacketReader{}.read_packets(get_bytes("\0\0"sv), accept_packet).error(),
            DecodeError::kZeroLength);
  PacketReader reader;
  ASSERT_TRUE(reader.read_packets(get_bytes("\4"), accept_packet));
  EXPECT_EQ(reader.read_packets(get_bytes("\2"), accept_packet).error(),
            DecodeError::kOversizedPacket);
}

TEST(PacketReaderTest, HandlerMayDestroyReader) {
  auto reader = std::make_unique<PacketReader>();
  std::string payloads;
  const auto destroy_reader = [&](const Packet& packet) {
    reader = nullptr;
    payloads += to_text(packet.payload);
    return false;
  };
  ASSERT_TRUE(reader->read_packets(get_bytes("\0\3Ua"sv), destroy_reader));
  ASSERT_TRUE(reader->read_packets(get_bytes("b\0\2Uc"sv), destroy_reader));
  EXPECT_EQ(payloads, "ab");
}

}  // namespace
}  // namespace kestrel::soup
