#include "io/packet_codec.h"

#include <fmt/format.h>

#include <set>

#include "test_network.h"

namespace kestrel {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const SocketAddress kGatewayAddress = *parse_socket_address("127.0.0.1", 1000);
const SocketAddress kOtherAddress = *parse_socket_address("127.0.0.1", 2000);

class PacketCodecTest : public testing::Test {
 protected:
  PacketCodecTest() { receiver_.set_node_addresses({{kGateway, kGatewayAddress}}); }

  static ByteBuffer make_packet(PacketEncoder& encoder, NodeId destination = kEngine) {
    const OutboundDatagram datagram{destination, MessageKind::kChannel, to_payload("head"),
                                    to_payload("body")};
    ByteBuffer packet(datagram.get_packet_size() + 3);
    encoder.encode(datagram, packet);
    return packet;
  }

  static ByteBuffer make_packet(const PacketIdentity& identity) {
    PacketEncoder encoder{identity};
    return make_packet(encoder);
  }

  std::optional<Datagram> decode_packet(Bytes packet) { return receiver_.decode(packet, {}); }

  std::string capture_refusal_log(Bytes packet) {
    testing::internal::CaptureStdout();
    const bool is_accepted = decode_packet(packet).has_value();
    std::string log = testing::internal::GetCapturedStdout();
    EXPECT_FALSE(is_accepted);
    return log;
  }

  Metrics metrics_;
  PacketIdentity identity_{{}, kGateway, kGatewayAddress, make_shared_settings({}, kFingerprint)};
  PacketEncoder sender_{identity_};
  PacketDecoder receiver_{{{}, kEngine, {}, identity_.settings}, metrics_};
};

TEST(GmacTest, MatchesOpenSsl) {
  // printf kestrel | openssl mac -cipher AES-256-GCM -macopt hexkey:00.. -macopt hexiv:00.. GMAC
  const Gmac::Tag tag = Gmac{SecretKey{}}.compute_tag({}, to_payload("kestrel"));
  EXPECT_EQ(fmt::format("{:02X}", fmt::join(tag, "")), "D3848B009564547CE60149166625ADC8");
}

TEST_F(PacketCodecTest, KeepsPayloadFirstAndRemovesPadding) {
  const ByteBuffer packet = make_packet(sender_);
  EXPECT_TRUE(to_text(packet).starts_with("headbody"));
  const Datagram datagram = decode_packet(packet).value();
  EXPECT_EQ(datagram.source, kGateway);
  EXPECT_EQ(datagram.kind, MessageKind::kChannel);
  EXPECT_EQ(to_text(datagram.payload), "headbody");
}

TEST_F(PacketCodecTest, RefusesEveryBitFlipAndTruncation) {
  const ByteBuffer packet = make_packet(sender_);
  for (std::size_t index = 0; index < packet.size(); ++index) {
    EXPECT_FALSE(decode_packet(Bytes{packet}.first(index)));
    for (int bit = 0; bit < 8; ++bit) {
      ByteBuffer corrupt_packet = packet;
      corrupt_packet[index] ^= std::byte{1} << bit;
      EXPECT_FALSE(decode_packet(corrupt_packet)) << index << " bit " << bit;
    }
  }
  EXPECT_EQ(metrics_.get_value("packets_unauthenticated_total"), 9 * packet.size());
}

TEST_F(PacketCodecTest, UsesNewNonceForEachPacketAndAfterRestart) {
  PacketEncoder restarted_sender{identity_};
  const ByteBuffer first_packet = make_packet(sender_);
  EXPECT_NE(make_packet(sender_), first_packet);
  EXPECT_NE(make_packet(restarted_sender), first_packet);
}

TEST_F(PacketCodecTest, ChangesKeyBeforeANonceRepeats) {
  PacketEncoder sender{identity_, 3};
  std::set<std::pair<std::array<std::uint8_t, 8>, std::uint32_t>> nonces;
  for (int index = 0; index < 10; ++index) {
    const ByteBuffer packet = make_packet(sender);
    const auto trailer = load_value<PacketTrailer>(Bytes{packet}.last(sizeof(PacketTrailer)));
    EXPECT_EQ(trailer.packet_number, index % 3);
    EXPECT_TRUE(nonces.emplace(trailer.salt, trailer.packet_number).second);
    EXPECT_TRUE(decode_packet(packet));
  }
}

TEST_F(PacketCodecTest, RefusesAnotherKey) {
  identity_.cluster_key = {1};
  EXPECT_THAT(capture_refusal_log(make_packet(identity_)), HasSubstr("cluster key"));
}

TEST_F(PacketCodecTest, RefusesACopyOfANodeAtAnotherAddress) {
  identity_.address = kOtherAddress;
  EXPECT_THAT(capture_refusal_log(make_packet(identity_)), HasSubstr("another address"));
}

TEST_F(PacketCodecTest, RefusesAToolsPacketThatIsReplayedFromAnotherAddress) {
  identity_.node_id = {Role::kTool};
  const ByteBuffer packet = make_packet(identity_);
  EXPECT_TRUE(receiver_.decode(packet, identity_.address));
  EXPECT_FALSE(receiver_.decode(packet, kOtherAddress));
}

TEST_F(PacketCodecTest, RefusesAnotherDestination) {
  EXPECT_THAT(capture_refusal_log(make_packet(sender_, kSequencer)), HasSubstr("sequencer-0"));
  EXPECT_FALSE(decode_packet(make_packet(sender_, kAllSubscribers)));
}

TEST_F(PacketCodecTest, NamesBothFingerprints) {
  const std::string local_text = fmt::format("{:08x} here", identity_.settings.fingerprint);
  identity_.settings = make_shared_settings({}, 0xabcd);
  const std::string peer_text = fmt::format("{:08x} there", identity_.settings.fingerprint);
  EXPECT_THAT(capture_refusal_log(make_packet(identity_)),
              AllOf(HasSubstr("gateway-0"), HasSubstr(peer_text), HasSubstr(local_text)));
}

TEST(SharedSettingsTest, NamesOnlyWhatDiffers) {
  const std::pair<void (*)(Deployment&), const char*> test_cases[] = {
      {[](Deployment& peer) { peer.cluster.mtu = 9000; }, "mtu is 9000 there and 32768 here"},
      {[](Deployment& peer) { peer.cluster.account_service_count = 3; },
       "the account service count is 3 there and 2 here"},
      {[](Deployment& peer) { peer.cluster.replication.durability = Durability::kFsync; },
       "replication.durability is fsync there and replicated here"},
      {[](Deployment& peer) { peer.cluster.stream.fanout = StreamFanout::kPartitioned; },
       "stream.fanout is partitioned there and multicast here"},
      {[](Deployment& peer) { peer.transport = TransportKind::kSharedMemory; },
       "transport is shm there and udp here"},
  };
  Deployment local;
  local.cluster.replication.durability = Durability::kReplicated;
  for (const auto& [change_setting, expected_text] : test_cases) {
    Deployment peer = local;
    change_setting(peer);
    EXPECT_EQ(describe_differences(make_shared_settings(peer, 1), make_shared_settings(local, 1)),
              expected_text);
  }
}

TEST_F(PacketCodecTest, NamesBothVersions) {
  ByteBuffer packet;
  append_value(packet, PacketTrailer{.source = kGateway, .version = 999});
  sender_.sign(packet);
  EXPECT_THAT(capture_refusal_log(packet),
              HasSubstr(fmt::format("is 999, this node's is {}", kProtocolVersion)));
}

}  // namespace
}  // namespace kestrel
