#include <set>

#include "io/node_health.h"
#include "io/tool_endpoint.h"
#include "test_network.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class NetworkTransportTest : public testing::TestWithParam<TransportKind> {
 protected:
  TestNetwork network_{GetParam()};
  std::unique_ptr<NetworkTransport> gateway_ = network_.open_node(kGateway);
  std::unique_ptr<NetworkTransport> engine_ = network_.open_node(kEngine);
};

INSTANTIATE_TEST_SUITE_P(, NetworkTransportTest,
                         testing::Values(TransportKind::kUdp, TransportKind::kSharedMemory),
                         [](const auto& info) { return get_transport_name(info.param); });

TEST_P(NetworkTransportTest, DeliversBoundarySizesUnchanged) {
  const std::size_t max_size = network_.deployment.cluster.get_max_payload_size();
  for (const std::size_t size : {0UL, 1UL, max_size - 256, max_size - 255, max_size}) {
    const std::string text(size, 'x');
    send_text(*gateway_, kEngine, text);
    gateway_->flush();
    EXPECT_THAT(receive_texts(*engine_, 1), ElementsAre(text));
  }
  const std::uint64_t expected_ring_count = GetParam() == TransportKind::kUdp ? 0 : 5;
  EXPECT_EQ(network_.metrics[kEngine].get_value("ring_packets_received_total"),
            expected_ring_count);
}

TEST_P(NetworkTransportTest, DeliversFirstDatagramAfterReceiverRestarts) {
  engine_.reset();
  send_text(*gateway_, kEngine, "lost");
  engine_ = network_.open_node(kEngine);
  send_text(*gateway_, kEngine, "delivered");
  EXPECT_THAT(receive_texts(*engine_, 1), ElementsAre("delivered"));
}

TEST(RuleVersionTest, PacketCarriesTheActivationAndAnOlderReleaseRefusesIt) {
  constexpr RuleVersion kNextVersion{to_underlying(kCurrentRuleVersion) + 1};
  const auto make_identity = [](RuleVersion newest) {
    return PacketIdentity{.node_id = {Role::kTool},
                          .versions = std::make_shared<VersionState>(newest)};
  };
  const PacketIdentity sender = make_identity(kNextVersion);
  const PacketIdentity new_receiver = make_identity(kNextVersion);
  const PacketIdentity old_receiver = make_identity(kCurrentRuleVersion);
  const auto is_delivered_to = [&](const PacketIdentity& receiver) {
    const OutboundDatagram datagram{receiver.node_id};
    ByteBuffer packet(datagram.get_packet_size());
    PacketEncoder{sender}.encode(datagram, packet);
    Metrics metrics;
    return PacketDecoder{receiver, metrics}.decode(packet, sender.address).has_value();
  };
  EXPECT_TRUE(is_delivered_to(old_receiver));
  EXPECT_TRUE(is_delivered_to(new_receiver));
  EXPECT_EQ(new_receiver.versions->get_active_version(), kOldestRuleVersion);

  ASSERT_TRUE(sender.versions->observe_version(kNextVersion));
  EXPECT_TRUE(is_delivered_to(new_receiver));
  EXPECT_EQ(new_receiver.versions->get_active_version(), kNextVersion);
  EXPECT_FALSE(is_delivered_to(old_receiver));
  EXPECT_FALSE(old_receiver.versions->check_release());
}

TEST_P(NetworkTransportTest, RefusesSecondInstanceWithoutDisturbingFirst) {
  send_text(*gateway_, kEngine, "queued");
  EXPECT_THAT(network_.try_open_node(kEngine).error().message, HasSubstr("already in use"));
  EXPECT_THAT(receive_texts(*engine_, 1), ElementsAre("queued"));
}

TEST_P(NetworkTransportTest, LosesNoWakeupBetweenSleepingNodes) {
  constexpr int kRoundCount = 200;
  const auto echo_datagrams = [](NetworkTransport& transport, NodeId peer) {
    for (int round = 0; round < kRoundCount; ++round) {
      do {
        const MonotonicTime deadline = read_clocks().monotonic + kTestTimeout;
        transport.wait_for_input(kTestTimeout);
        ASSERT_LT(read_clocks().monotonic, deadline);
      } while (receive_texts(transport, 0).empty());
      send_text(transport, peer, "echo");
    }
  };
  const std::jthread engine_thread{echo_datagrams, std::ref(*engine_), kGateway};
  send_text(*gateway_, kEngine, "first");
  echo_datagrams(*gateway_, kEngine);
}

TEST_P(NetworkTransportTest, AppliesFaultRulesButNeverDeliversCorruption) {
  engine_->set_fault_rules({.rules = {{.kinds = {MessageKind::kReplication}, .corrupt = 1},
                                      {.duplicate = 1, .delay_ms = 1}}});
  send_text(*gateway_, kEngine, "corrupt", MessageKind::kReplication);
  send_text(*gateway_, kEngine, "twice");
  EXPECT_THAT(receive_texts(*engine_, 2), ElementsAre("twice", "twice"));
  EXPECT_EQ(network_.metrics[kEngine].get_value("fault_corrupted_total"), 1);
  EXPECT_EQ(network_.metrics[kEngine].get_value("packets_unauthenticated_total"), 1);
}

TEST_P(NetworkTransportTest, ReachesNodeAddedByReload) {
  constexpr NodeId kNewGateway = make_gateway_node(GatewayId{1});
  network_.deployment.nodes.push_back({.id = kNewGateway, .host = "local", .udp_port = 9200});
  const auto new_gateway = network_.open_node(kNewGateway);
  send_text(*engine_, kNewGateway, "no route");
  EXPECT_EQ(network_.metrics[kEngine].get_value("udp_send_errors_total"), 1);
  ASSERT_TRUE(engine_->load_peers(network_.deployment));
  send_text(*engine_, kNewGateway, "routed");
  EXPECT_THAT(receive_texts(*new_gateway, 1), ElementsAre("routed"));
}

TEST_P(NetworkTransportTest, RepliesToToolAtItsAddress) {
  const auto tool = take_value(ToolEndpoint::open(network_.deployment, kFingerprint));
  send_text(*tool, kEngine, "request");
  EXPECT_THAT(receive_texts(*engine_, 1), ElementsAre("request"));
  send_text(*engine_, tool->get_node_id(), "reply");
  std::string reply;
  tool->receive(kTestTimeout, [&](const Datagram& datagram) { reply = to_text(datagram.payload); });
  EXPECT_EQ(reply, "reply");
}

TEST_P(NetworkTransportTest, DropsAndCountsWhenReceiverIsFull) {
  for (int index = 0; index < 2000; ++index) {
    send_text(*gateway_, kEngine, std::string(30'000, 'x'));
  }
  EXPECT_TRUE(wait_until([&] {
    send_text(*gateway_, kEngine, "resumed");
    return std::ranges::count(receive_texts(*engine_, 0), "resumed") > 0;
  }));
  EXPECT_GT(network_.metrics[kGateway].get_value("ring_send_drops_total") +
                network_.metrics[kEngine].get_value("udp_receive_drops_total"),
            0);
}

TEST(BackgroundSenderTest, RunsALanesTasksInOrderOnAnotherThreadAndDestroysThem) {
  TestNetwork network;
  network.deployment.cluster.stream.fanout = StreamFanout::kPartitioned;
  auto sequencer = network.open_node(kSequencer);
  const auto gateway = network.open_node(kGateway);
  const auto thread_id = std::make_shared<std::thread::id>();
  for (std::size_t lane_index = 0; lane_index < kSendLaneCount; ++lane_index) {
    std::vector<std::string> texts;
    for (int index = 0; index < 150; ++index) {  // More than may be queued.
      texts.push_back(std::to_string(index));
      sequencer->run_send_task(lane_index, [thread_id, text = texts.back()](Transport& transport) {
        *thread_id = std::this_thread::get_id();
        send_text(transport, kGateway, text, MessageKind::kStream);
      });
    }
    sequencer->flush();
    ASSERT_EQ(receive_texts(*gateway, texts.size()), texts);
  }
  EXPECT_LT(thread_id.use_count(), 150);
  sequencer.reset();
  EXPECT_NE(*thread_id, std::this_thread::get_id());
}

TEST(BackgroundSenderTest, DeliversBeyondItsQueueInOrderAndRepliesToTool) {
  TestNetwork network;
  network.deployment.cluster.stream.fanout = StreamFanout::kPartitioned;
  auto sequencer = network.open_node(kSequencer);
  const auto gateway = network.open_node(kGateway);
  for (int round = 0; round < 200; ++round) {
    const std::vector texts{std::string(30'000, static_cast<char>(round)), std::to_string(round)};
    for (const std::string& text : texts) {
      send_text(*sequencer, kGateway, text, MessageKind::kStream);
    }
    sequencer->flush();
    ASSERT_EQ(receive_texts(*gateway, texts.size()), texts);
  }
  sequencer->run_timers(read_clocks().monotonic);
  EXPECT_GT(network.metrics[kSequencer].get_value("udp_packets_sent_total"), 0);

  const auto tool = take_value(ToolEndpoint::open(network.deployment, kFingerprint));
  send_text(*tool, kSequencer, "request");
  EXPECT_THAT(receive_texts(*sequencer, 1), ElementsAre("request"));
  for (int index = 0; index < 200; ++index) {  // Fills the queue, without a flush.
    send_text(*sequencer, kEngine, std::string(30'000, 'x'));
  }
  send_text(*sequencer, tool->get_node_id(), "reply");
  sequencer.reset();
  std::string reply;
  tool->receive(kTestTimeout, [&](const Datagram& datagram) { reply = to_text(datagram.payload); });
  EXPECT_EQ(reply, "reply");
}

TEST(BackgroundReceiverTest, ServesTheSocketsOfAPollingGatewayOnRings) {
  TestNetwork network{TransportKind::kSharedMemory};
  network.deployment.nodes[0].idle_mode = IdleMode::kSpin;
  const auto gateway = network.open_node(kGateway);
  const auto sequencer = network.open_node(kSequencer);
  EXPECT_FALSE(gateway->may_have_other_input());
  send_text(*sequencer, kAllSubscribers, "event", MessageKind::kStream);
  EXPECT_THAT(receive_texts(*gateway, 1), ElementsAre("event"));
  send_text(*gateway, kSequencer, "request", MessageKind::kRetransmitRequest);
  EXPECT_THAT(receive_texts(*sequencer, 1), ElementsAre("request"));
}

// The event loop serves its clients after each batch, so a backlog must take few batches.
TEST(BackgroundReceiverTest, BatchesGrowWithTheBacklog) {
  constexpr std::size_t kDatagramCount = 2000;
  TestNetwork network{TransportKind::kSharedMemory};
  network.deployment.nodes[0].idle_mode = IdleMode::kSpin;
  const auto gateway = network.open_node(kGateway);
  const auto sequencer = network.open_node(kSequencer);
  std::vector<std::string> expected_texts;
  while (expected_texts.size() < kDatagramCount) {
    expected_texts.push_back(std::to_string(expected_texts.size()));
    send_text(*sequencer, kAllSubscribers, expected_texts.back(), MessageKind::kStream);
    if (expected_texts.size() % 100 == 0) {  // The socket's buffer holds that many.
      ASSERT_TRUE(wait_until([&] {
        return network.metrics[kGateway].get_value("udp_packets_received_total") >=
               expected_texts.size();
      }));
    }
  }
  std::vector<std::string> texts;
  std::size_t batch_count = 0;
  ASSERT_TRUE(wait_until([&] {
    const BatchStatus status = gateway->receive_unicast(
        [&](const Datagram& datagram) { texts.push_back(to_text(datagram.payload)); });
    batch_count += status == BatchStatus::kEmpty ? 0 : 1;
    return texts.size() == kDatagramCount;
  }));
  EXPECT_EQ(texts, expected_texts);
  EXPECT_LT(batch_count, kDatagramCount / 10);
}

TEST(RingLinksTest, CarriesAGatewaysPartOfTheStreamThroughAStallOfItsReader) {
  constexpr std::size_t kDatagramCount = 3000;
  TestNetwork network{TransportKind::kSharedMemory};
  const auto gateway = network.open_node(kGateway);
  const auto sequencer = network.open_node(kSequencer);
  const std::string text(1000, 'e');
  for (std::size_t index = 0; index < kDatagramCount; ++index) {
    send_text(*sequencer, kGateway, text, MessageKind::kStream);
  }
  EXPECT_EQ(network.metrics[kSequencer].get_value("ring_packets_sent_total"), kDatagramCount);
  EXPECT_EQ(receive_texts(*gateway, kDatagramCount), std::vector(kDatagramCount, text));
}

TEST(RingLinksTest, PollingNodeCollectsTradesButNotResponsesToOrders) {
  TestNetwork network{TransportKind::kSharedMemory};
  for (NodeConfig& node : network.deployment.nodes) {
    node.idle_mode = IdleMode::kSpin;
  }
  const auto engine = network.open_node(kEngine);
  const MonotonicTime send_time{1s};
  engine->get_scheduler().start_flush(send_time);
  send_text(*engine, kGateway, "response");
  send_text(*engine, kSequencer, "trade");
  EXPECT_TRUE(engine->is_link_ready(kGateway, Urgency::kResponse));
  EXPECT_FALSE(engine->is_link_ready(kSequencer, Urgency::kResponse));
  engine->get_scheduler().start_flush(send_time + 50us);
  EXPECT_TRUE(engine->is_link_ready(kSequencer, Urgency::kResponse));
}

// A ring's records have no protocol version.
TEST(RingLinksTest, EachProtocolVersionHasItsOwnFiles) {
  TestNetwork network{TransportKind::kSharedMemory};
  const auto gateway = network.open_node(kGateway);
  std::size_t link_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator{"/dev/shm"}) {
    const std::string name = entry.path().filename();
    if (name.starts_with(network.deployment.shared_memory_prefix + "-link-")) {
      EXPECT_THAT(name, HasSubstr(fmt::format("-protocol{}-", kProtocolVersion)));
      ++link_count;
    }
  }
  EXPECT_GT(link_count, 0);
}

TEST(PathProbeTest, NodeIsUnhealthyWhileOnlySmallProbesArrive) {
  TestNetwork network;
  network.deployment.hosts.push_back({"other", "127.0.0.2"});
  const auto gateway = network.open_node(kGateway);
  const auto engine = network.open_node(kEngine);
  Metrics& metrics = network.metrics[kEngine];
  metrics.set_state("leader", true);
  for (int index = 0; index < 9; ++index) {
    send_text(*gateway, kEngine, "", kPathProbeKind);
  }
  send_text(*gateway, kEngine, "small");
  EXPECT_THAT(receive_texts(*engine, 1), ElementsAre("small"));
  EXPECT_STREQ(assess_health(metrics, {}).state, "mtu_blocked");

  gateway->run_timers(read_clocks().monotonic);
  send_text(*gateway, kEngine, "small");
  EXPECT_THAT(receive_texts(*engine, 1), ElementsAre("small"));
  EXPECT_TRUE(assess_health(metrics, {}).is_healthy);
}

TEST(StreamFanoutTest, SendsBurstToEachRouteInOneSystemCall) {
  for (const auto& [fanout, expected_call_count] :
       {std::pair{StreamFanout::kMulticast, 1}, {StreamFanout::kUnicast, 2}}) {
    TestNetwork network;
    network.deployment.cluster.mtu = 1500;
    network.deployment.cluster.stream.fanout = fanout;
    const auto sequencer = network.open_node(kSequencer);
    const std::array subscribers{network.open_node(kGateway), network.open_node(kAccountService)};
    std::vector<std::string> texts;
    for (char index = 0; index <= 30; ++index) {
      texts.emplace_back(index < 30 ? 1424 - index : 10, index);
      send_text(*sequencer, kAllSubscribers, texts.back(), MessageKind::kStream);
    }
    for (const auto& subscriber : subscribers) {
      EXPECT_EQ(receive_texts(*subscriber, texts.size()), texts);
    }
    EXPECT_EQ(network.metrics[kSequencer].get_value("udp_send_calls_total"), expected_call_count);
  }
}

TEST(StreamFanoutTest, ClustersOnOnePortDoNotReceiveEachOthersGroup) {
  TestNetwork network;
  TestNetwork other_network;
  other_network.deployment.multicast_group.replace(0, 7, "239.194");
  const auto gateway = network.open_node(kGateway);
  const auto other_gateway = other_network.open_node(kGateway);
  send_text(*network.open_node(kSequencer), kAllSubscribers, "event", MessageKind::kStream);
  EXPECT_THAT(receive_texts(*gateway, 1), ElementsAre("event"));
  EXPECT_THAT(receive_texts(*other_gateway, 0), IsEmpty());
}

TEST(UdpSenderTest, UsesOneEphemeralPortForAllPeers) {
  TestNetwork network;
  const auto gateway = network.open_node(kGateway);
  std::set<std::uint16_t> source_ports;
  for (const NodeId peer : {kEngine, kSequencer, kAccountService}) {
    const NodeConfig& node = *network.deployment.find_node(peer);
    const auto address = parse_socket_address(network.deployment.get_address(node), node.udp_port);
    UdpReceiver receiver{take_value(open_unicast_socket(*address)), 1, network.metrics[peer]};
    send_text(*gateway, peer, "text");
    ASSERT_TRUE(wait_until([&] {
      const auto packets = receiver.receive_batch().packets;
      for (const auto& packet : packets) {
        source_ports.insert(packet.source_address.get_port());
      }
      return !packets.empty();
    }));
  }
  EXPECT_EQ(source_ports.size(), 1);
}

TEST(UdpBurstTest, SplitsBurstsAtTheUdpSizeLimit) {
  for (const std::size_t mtu : {1280, 1500, 9000, 32'768, 65'535}) {
    TestNetwork network;
    network.deployment.cluster.mtu = mtu;
    const auto gateway = network.open_node(kGateway);
    const auto engine = network.open_node(kEngine);
    std::vector<std::string> texts;
    while (texts.size() * mtu < 100'000) {
      texts.emplace_back(network.deployment.cluster.get_max_payload_size(), texts.size());
      send_text(*gateway, kEngine, texts.back());
    }
    gateway->flush();
    EXPECT_TRUE(receive_texts(*engine, texts.size()) == texts) << "mtu " << mtu;
  }
}

}  // namespace
}  // namespace kestrel
