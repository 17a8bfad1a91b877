#include "io/packet_codec.h"

#include <fmt/format.h>

#include "test_network.h"

namespace kestrel {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class PacketCodecTest : public testing::Test {
 protected:
  PacketCodec make_sender(const SecretKey& key = {}, std::uint64_t fingerprint = kFingerprint) {
    return {key, kGateway, fingerprint, metrics_};
  }

  static ByteBuffer make_packet(PacketCodec& codec, NodeId destination = kEngine) {
    const OutboundDatagram datagram{destination, MessageKind::kChannel, to_payload("head"),
                                    to_payload("body")};
    ByteBuffer packet(datagram.get_packet_size() + 3);
    codec.encode(datagram, packet);
    codec.sign(packet);
    return packet;
  }

  std::string capture_refusal_log(Bytes packet) {
    testing::internal::CaptureStdout();
    const bool is_accepted = receiver_.verify_and_decode(packet).has_value();
    std::string log = testing::internal::GetCapturedStdout();
    EXPECT_FALSE(is_accepted);
    return log;
  }

  Metrics metrics_;
  PacketCodec sender_ = make_sender();
  PacketCodec receiver_{{}, kEngine, kFingerprint, metrics_};
};

TEST(GmacTest, MatchesOpenSsl) {
  // printf kestrel | openssl mac -cipher AES-256-GCM -macopt hexkey:00.. -macopt hexiv:00.. GMAC
  const Gmac::Tag tag = Gmac{SecretKey{}}.compute_tag({}, to_payload("kestrel"));
  EXPECT_EQ(fmt::format("{:02X}", fmt::join(tag, "")), "D3848B009564547CE60149166625ADC8");
}

TEST_F(PacketCodecTest, KeepsPayloadFirstAndRemovesPadding) {
  const ByteBuffer packet = make_packet(sender_);
  EXPECT_TRUE(to_text(packet).starts_with("headbody"));
  const Datagram datagram = receiver_.verify_and_decode(packet).value();
  EXPECT_EQ(datagram.source, kGateway);
  EXPECT_EQ(datagram.kind, MessageKind::kChannel);
  EXPECT_EQ(to_text(datagram.payload), "headbody");
}

TEST_F(PacketCodecTest, RefusesEveryBitFlipAndTruncation) {
  const ByteBuffer packet = make_packet(sender_);
  for (std::size_t index = 0; index < packet.size(); ++index) {
    EXPECT_FALSE(receiver_.verify_and_decode(Bytes{packet}.first(index)));
    for (int bit = 0; bit < 8; ++bit) {
      ByteBuffer corrupt_packet = packet;
      corrupt_packet[index] ^= std::byte{1} << bit;
      EXPECT_FALSE(receiver_.verify_and_decode(corrupt_packet)) << index << " bit " << bit;
    }
  }
  EXPECT_EQ(metrics_.get_value("packets_unauthenticated_total"), 9 * packet.size());
}

TEST_F(PacketCodecTest, UsesNewNonceForEachPacketAndAfterRestart) {
  PacketCodec restarted_sender = make_sender();
  const ByteBuffer first_packet = make_packet(sender_);
  EXPECT_NE(make_packet(sender_), first_packet);
  EXPECT_NE(make_packet(restarted_sender), first_packet);
}

TEST_F(PacketCodecTest, RefusesAnotherKey) {
  PacketCodec sender = make_sender({1});
  EXPECT_THAT(capture_refusal_log(make_packet(sender)), HasSubstr("cluster key"));
}

TEST_F(PacketCodecTest, RefusesAnotherDestination) {
  EXPECT_THAT(capture_refusal_log(make_packet(sender_, kSequencer)), HasSubstr("sequencer-0"));
  EXPECT_FALSE(receiver_.verify_and_decode(make_packet(sender_, kAllSubscribers)));
}

TEST_F(PacketCodecTest, NamesBothFingerprints) {
  PacketCodec sender = make_sender({}, 0xabcd);
  EXPECT_THAT(capture_refusal_log(make_packet(sender)),
              AllOf(HasSubstr("gateway-0"), HasSubstr("000abcd"), HasSubstr("0001234")));
}

TEST_F(PacketCodecTest, NamesBothVersions) {
  ByteBuffer packet;
  append_value(packet, PacketTrailer{.version = 999});
  sender_.sign(packet);
  EXPECT_THAT(capture_refusal_log(packet),
              HasSubstr(fmt::format("is 999, this node's is {}", kProtocolVersion)));
}

}  // namespace
}  // namespace kestrel
