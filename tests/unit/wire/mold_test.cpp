#include "wire/mold.h"

#include <gtest/gtest.h>

#include <string>

namespace kestrel {
namespace {

using namespace std::string_literals;

constexpr Sequence kAfter{get_generation_base(12) + 0x0101};

std::vector<StreamEvent> make_events() { return {{kAfter + 1}, {kAfter + 2}}; }

ByteBuffer make_packet(std::size_t max_payload_size = 1424) {
  ByteBuffer packet;
  encode_mold_packet(kAfter, make_events(), max_payload_size, packet);
  return packet;
}

std::string get_text(const ByteBuffer& packet, std::size_t offset, std::size_t size) {
  return {reinterpret_cast<const char*>(&packet.at(offset)), size};
}

TEST(MoldTest, EncodesSessionNumberCountAndLengthBigEndian) {
  EXPECT_EQ(get_text(make_packet(), 0, 22), "KESTREL012\0\x0c\0\0\0\0\x01\x02\0\x02\0\x40"s);
}

TEST(MoldTest, LastMessageLengthIncludesTrailerAndPadding) {
  constexpr std::size_t kLengthOffset = kMoldHeaderSize + kMoldBlockSize;
  EXPECT_EQ(get_text(make_packet(), kLengthOffset, 2), "\0\x70"s);
  EXPECT_EQ(get_text(make_packet(make_packet().size() + 5), kLengthOffset, 2), "\0\x75"s);
}

TEST(MoldTest, DecodesEventsAndEmptyPacket) {
  std::vector<StreamEvent> events;
  EXPECT_EQ(decode_mold_packet(make_packet(), events), (SequenceRange{kAfter, kAfter + 2}));
  EXPECT_EQ(events, make_events());

  ByteBuffer packet;
  encode_mold_packet(kAfter, {}, 1424, packet);
  EXPECT_EQ(decode_mold_packet(packet, events), (SequenceRange{kAfter, kAfter}));
  EXPECT_TRUE(events.empty());
}

TEST(MoldTest, PlaceholderMessageCarriesTrailerBeforeFirstEvent) {
  ByteBuffer packet;
  for (const Sequence base : {Sequence{}, Sequence{get_generation_base(12)}}) {
    std::vector<StreamEvent> events = make_events();
    encode_mold_packet(base, {}, 1424, packet);
    EXPECT_EQ(decode_mold_packet(packet, events), (SequenceRange{base, base}));
    EXPECT_TRUE(events.empty());
  }
  EXPECT_EQ(get_text(packet, 0, packet.size()), "KESTREL012\0\x0c\0\0\0\0\0\0\0\x01\0\x30"s);
}

TEST(MoldTest, RejectsEveryTruncationAndEveryChangeToTheFraming) {
  const ByteBuffer packet = make_packet();
  std::vector<StreamEvent> events;
  for (std::size_t size = 0; size < packet.size(); ++size) {
    EXPECT_FALSE(decode_mold_packet(Bytes{packet}.first(size), events)) << size;
  }
  for (std::size_t offset = 0; offset < kMoldHeaderSize + 2 + sizeof(Sequence); ++offset) {
    ByteBuffer changed_packet = packet;
    changed_packet[offset] ^= std::byte{1};
    EXPECT_FALSE(decode_mold_packet(changed_packet, events)) << offset;
  }
}

TEST(RangePacketTest, RequiresEventsWithinItsRange) {
  const auto is_valid = [](SequenceRange range) {
    std::vector<StreamEvent> events = make_events();
    ByteBuffer packet;
    append_value(packet, RangeHeader{.range = range});
    append_bytes(packet, std::as_bytes(std::span{events}));
    return decode_range_packet(packet, events).has_value();
  };
  EXPECT_TRUE(is_valid({kAfter, kAfter + 2}));
  EXPECT_TRUE(is_valid({kAfter - 9, kAfter + 9}));
  EXPECT_FALSE(is_valid({kAfter + 1, kAfter + 2}));
  EXPECT_FALSE(is_valid({kAfter, kAfter + 1}));
}

}  // namespace
}  // namespace kestrel
