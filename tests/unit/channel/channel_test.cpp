#include <gtest/gtest.h>
#include <algorithm>

#include "test_network.h"

namespace kestrel {
namespace {

using Delays = std::vector<Duration>;

bool is_segment(const RecordedDatagram& datagram, SegmentType type) {
  return datagram.kind == MessageKind::kChannel &&
         load_value<SegmentType>(datagram.payload) == type;
}

class ChannelTest : public testing::TestWithParam<unsigned> {
 protected:
  /// Connects a client to the engine.
  TestClient& start_cluster(NodeId node_id = kGateway) {
    network_.start_group(kSequencer);
    network_.start_group(kEngine);
    return connect_client(node_id);
  }

  TestClient& connect_client(NodeId node_id) {
    TestClient& client = network_.add_client(node_id, kEngine);
    EXPECT_TRUE(network_.run_until([&] { return client.channel->is_open(); }, 2s));
    network_.run_for(300ms);
    return client;
  }

  [[nodiscard]] bool wait_for_replies(TestClient& client, std::size_t count, Duration timeout) {
    return network_.run_until([&] { return client.replies.size() >= count; }, timeout);
  }

  std::uint64_t get_log_index(NodeId group) {
    return network_.get_leader(group).host->get_replica().get_applied_index();
  }

  TestNetwork network_{GetParam()};
};

class ChannelFaultTest : public ChannelTest {};

TEST_P(ChannelFaultTest, DeliversOnceAndInOrderAcrossLossAndLeaderCrashes) {
  constexpr std::uint64_t kRequestCount = 20'000;
  network_.filter = network_.make_lossy_filter();
  TestClient& client = start_cluster();
  for (std::uint64_t tag = 1; tag <= kRequestCount; ++tag) {
    client.channel->send_message(AcquireRequest{.account_id = AccountId{1}, .tag = tag});
    if (tag <= 3'000) {
      network_.run_step();
    }
    if (tag == 1'000 || tag == 2'000) {
      network_.replicas.erase(network_.find_leader(tag == 1'000 ? kSequencer : kEngine));
    }
  }
  network_.run_for(2s);
  ASSERT_EQ(client.replies.size(), kRequestCount);
  Bytes forwarded = network_.get_leader(kSequencer).service.group_messages;
  ASSERT_EQ(forwarded.size(), kRequestCount * sizeof(CommandApplied));
  for (std::uint64_t index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(client.replies[index].tag, index + 1);
    ASSERT_EQ(client.replies[index].epoch, Epoch{index + 1});
    ASSERT_EQ(consume_value<CommandApplied>(forwarded)->sequence, Sequence{index + 1});
  }
  EXPECT_EQ(client.channel->get_unconfirmed_bytes(), 0U);
  EXPECT_EQ(client.reset_count, 0);
  for (auto& [peer, channel] : network_.get_leader(kEngine).harness.channels.get_channels()) {
    EXPECT_EQ(channel.state.outbound.get_count(), 0U);
  }
}

TEST_P(ChannelFaultTest, ResetsOnceAfterTheTimeoutButNotWhileIdle) {
  const Duration timeout = network_.config.channel.timeout;
  network_.filter = network_.make_lossy_filter();
  TestClient& client = start_cluster();
  network_.run_for(timeout + 1s);
  EXPECT_EQ(client.reset_count, 0);
  client.is_paused = true;
  network_.run_for(timeout + 1s);
  client.is_paused = false;
  network_.run_for(500ms);
  EXPECT_EQ(client.reset_count, 1);
  client.channel->send_message(AcquireRequest{.tag = 9});
  network_.run_for(500ms);
  ASSERT_EQ(client.replies.size(), 1U);
  EXPECT_EQ(client.replies[0].tag, 9U);
}

TEST_P(ChannelFaultTest, CommitTimesFollowTheLogAcrossClientsAndRepairs) {
  TestClient& first = start_cluster();
  TestClient& second = connect_client(make_gateway_node(GatewayId{4}));
  network_.filter = [&, lossy_filter = network_.make_lossy_filter()](
                        NodeId source, const RecordedDatagram& datagram) {
    return datagram.kind == MessageKind::kChannel ? lossy_filter(source, datagram) : Delays{0s};
  };
  const WallTime start_time = network_.now.wall;
  for (int index = 0; index < 1000; ++index) {
    (index % 2 == 0 ? first : second).channel->send_message(AcquireRequest{});
    network_.run_step();
  }
  ASSERT_TRUE(wait_for_replies(first, 500, 1s) && wait_for_replies(second, 500, 1s));
  std::vector<WallTime> times(1000);
  for (const TestClient* client : {&first, &second}) {
    for (std::size_t index = 0; index < client->replies.size(); ++index) {
      times.at(to_underlying(client->replies[index].epoch) - 1) = client->commit_times[index];
    }
  }
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_GT(times.front(), start_time);
  EXPECT_GT(times.back(), start_time + 1000 * TestNetwork::kStep);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChannelFaultTest, testing::Range(1U, 11U));

class ChannelScenarioTest : public ChannelTest {};

TEST_P(ChannelScenarioTest, SendsAndReplicatesFewUselessBytesOverAFullLink) {
  constexpr std::size_t kMessageBytes = 8 << 20;
  constexpr std::size_t kQueueBytes = 128 << 10;
  constexpr std::size_t kBytesPerStep = 4 << 10;
  TestClient& client = start_cluster();
  while (client.channel->get_unconfirmed_bytes() < kMessageBytes) {
    client.channel->send_message(AcquireRequest{});
  }
  std::size_t queued_bytes = 0;
  std::size_t sent_bytes = 0;
  std::size_t replicated_bytes = 0;
  network_.filter = [&](NodeId source, const RecordedDatagram& datagram) {
    const std::size_t size = datagram.payload.size();
    const bool is_replication = datagram.kind == MessageKind::kReplication;
    replicated_bytes += is_replication && source.role == Role::kEngine ? size : 0;
    if (source != kGateway) {
      return Delays{1ms};
    }
    sent_bytes += size;
    if (queued_bytes + size > kQueueBytes) {
      return Delays{};
    }
    queued_bytes += size;
    return Delays{1ms + TestNetwork::kStep * (queued_bytes / kBytesPerStep)};
  };
  const auto is_confirmed = [&] {
    queued_bytes -= std::min(queued_bytes, kBytesPerStep);
    return client.channel->get_unconfirmed_bytes() == 0;
  };
  EXPECT_TRUE(network_.run_until(is_confirmed, 5s));
  EXPECT_LT(sent_bytes, kMessageBytes * 3 / 2);
  EXPECT_LT(replicated_bytes, 2 * kMessageBytes * 21 / 20);
}

TEST_P(ChannelScenarioTest, ResendsOnlyTheLostSegment) {
  TestClient& client = start_cluster();
  int segment_count = 0;
  network_.filter = [&](NodeId source, const RecordedDatagram& datagram) {
    const bool is_data = source == kGateway && is_segment(datagram, SegmentType::kData);
    return is_data && ++segment_count == 1 ? Delays{} : Delays{1ms};
  };
  for (int index = 0; index < 20; ++index) {
    client.channel->send_message(AcquireRequest{});
    network_.run_step();
  }
  ASSERT_TRUE(wait_for_replies(client, 20, 100ms));
  EXPECT_EQ(segment_count, 21);
}

TEST_P(ChannelScenarioTest, IdleChannelsLogNothingAndSendOnlyHeartbeats) {
  TestClient& client = start_cluster();
  client.channel->send_message(AcquireRequest{.account_id = AccountId{1}});
  network_.run_for(1s);
  const std::array indexes{get_log_index(kEngine), get_log_index(kSequencer)};
  const LogTime log_time = client.channel->get_log_time();
  int datagram_count = 0;
  network_.filter = [&](NodeId source, const RecordedDatagram& /*datagram*/) {
    datagram_count += source == kGateway ? 1 : 0;
    return Delays{0s};
  };
  network_.run_for(2s);
  EXPECT_EQ((std::array{get_log_index(kEngine), get_log_index(kSequencer)}), indexes);
  EXPECT_EQ(datagram_count, 2 * (2s / network_.config.channel.heartbeat_interval));
  EXPECT_EQ(client.channel->get_log_time() - log_time, 2s);
}

TEST_P(ChannelScenarioTest, DelayedOpenCannotEndALaterSession) {
  std::vector<RecordedDatagram> first_datagrams;
  network_.filter = [&](NodeId source, const RecordedDatagram& datagram) {
    if (source == kGateway) {
      first_datagrams.push_back(datagram);
    }
    return Delays{0s};
  };
  start_cluster().channel->send_message(AcquireRequest{});
  network_.run_for(100ms);
  network_.filter = {};
  TestClient& client = connect_client(kGateway);
  for (const RecordedDatagram& datagram : first_datagrams) {
    client.harness.transport.send(datagram.destination, datagram.kind, datagram.payload, {});
  }
  network_.run_for(500ms);
  EXPECT_EQ(client.reset_count, 0);
  EXPECT_EQ(network_.get_leader(kEngine).service.close_count, 1);
  EXPECT_EQ(network_.get_leader(kEngine).service.request_count, 1U);
}

TEST_P(ChannelScenarioTest, SilenceIsLoggedOnceWithinASecondAndKeepsTheSession) {
  TestClient& client = start_cluster();
  const CountingService& service = network_.get_leader(kEngine).service;
  client.is_paused = true;
  network_.run_for(500ms);
  EXPECT_EQ(service.silence_count, 0);
  network_.run_for(300ms);
  EXPECT_EQ(service.silence_count, 1);
  network_.run_for(2s);
  client.is_paused = false;
  network_.run_for(1s);
  EXPECT_EQ(service.silence_count, 1);
  EXPECT_EQ(client.reset_count, 0);
}

TEST_P(ChannelScenarioTest, SilenceIsLoggedAgainAfterDataWithoutAProbe) {
  TestClient& client = start_cluster();
  const CountingService& service = network_.get_leader(kEngine).service;
  network_.filter = [](NodeId source, const RecordedDatagram& datagram) {
    return Delays(source == kGateway && !is_segment(datagram, SegmentType::kData) ? 0 : 1);
  };
  client.is_paused = true;
  network_.run_for(1s);
  client.is_paused = false;
  client.channel->send_message(AcquireRequest{});
  network_.run_for(2ms);
  client.is_paused = true;
  network_.run_for(1s);
  ASSERT_EQ(service.request_count, 1U);
  EXPECT_EQ(service.silence_count, 2);
}

TEST_P(ChannelScenarioTest, LossOfTheLeadersInputIsNotTheClientsSilence) {
  network_.config.replication.leader_timeout = 2s;
  const TestClient& client = start_cluster();
  const NodeId leader = network_.find_leader(kEngine);
  for (const Duration duration : {750ms, 1200ms, 6000ms}) {
    network_.filter = [leader](NodeId /*source*/, const RecordedDatagram& datagram) {
      return Delays(datagram.destination == leader ? 0 : 1);
    };
    network_.run_for(duration);
    network_.filter = {};
    network_.run_for(1s);
  }
  EXPECT_EQ(network_.get_leader(kEngine).service.silence_count, 0);
  EXPECT_EQ(client.reset_count, 0);
}

TEST_P(ChannelScenarioTest, WrongClockOfTheResponderDoesNotReachTimestamps) {
  TestClient& client = start_cluster();
  network_.wall_clock_offsets[network_.find_responder(kEngine)] = 6h;
  network_.run_for(1s);
  client.channel->send_message(AcquireRequest{});
  ASSERT_TRUE(network_.run_until([&] { return !client.commit_times.empty(); }, 1s));
  EXPECT_LT(abs(client.commit_times.back() - network_.now.wall), 10ms);
}

TEST_P(ChannelScenarioTest, RestartOfTheGroupDoesNotMoveTimestampsAhead) {
  start_cluster();
  network_.stop_group(kEngine);
  network_.start_group(kEngine);
  TestClient& client = connect_client(kGateway);
  client.channel->send_message(AcquireRequest{});
  ASSERT_TRUE(network_.run_until([&] { return !client.commit_times.empty(); }, 1s));
  EXPECT_LT(abs(client.commit_times.back() - network_.now.wall), 10ms);
}

TEST_P(ChannelScenarioTest, TimestampsOfTwoGatewaysFollowTheLogAcrossAResponderChange) {
  TestClient& first = start_cluster();
  TestClient& second = connect_client(make_gateway_node(GatewayId{4}));
  const NodeId responder = network_.find_responder(kEngine);
  const NodeId leader = network_.find_leader(kEngine);
  network_.filter = [&](NodeId source, const RecordedDatagram& datagram) {
    const bool is_delayed = source == leader && datagram.destination != responder;
    const bool is_lost = source == responder && datagram.destination == kGateway;
    return Delays(is_lost ? 0 : 1, is_delayed ? 10ms : 0ms);
  };
  for (TestClient* client : {&first, &second}) {
    client->channel->send_message(AcquireRequest{});
    network_.run_for(2ms);
  }
  network_.replicas.erase(responder);
  ASSERT_TRUE(network_.run_until([&] { return !first.commit_times.empty(); }, 1s));
  ASSERT_EQ(second.commit_times.size(), 1U);
  ASSERT_GT(first.commit_times[0], second.commit_times[0]);
  EXPECT_LT(first.entry_times[0], second.entry_times[0]);
}

TEST_P(ChannelScenarioTest, CommandInABacklogHasTheTimeAtWhichItWasApplied) {
  TestClient& first = start_cluster();
  TestClient& second = connect_client(make_gateway_node(GatewayId{4}));
  TestReplica& responder = *network_.replicas.at(network_.find_responder(kEngine));
  std::map<std::uint64_t, WallTime> applied_times;  // By the number of applied requests.
  responder.host->set_clock([&] {
    const std::uint64_t count = responder.service.request_count;
    applied_times[count] = network_.now.wall - 10us + count * 1us;  // Before the flush.
    return ClockReading{network_.now.monotonic, applied_times[count]};
  });
  first.channel->send_message(AcquireRequest{});
  second.channel->send_message(AcquireRequest{});
  ASSERT_TRUE(wait_for_replies(first, 1, 1s) && wait_for_replies(second, 1, 1s));
  EXPECT_EQ(first.commit_times[0], applied_times[1]);
  EXPECT_GT(second.commit_times[0], first.commit_times[0]);
}

/// A gateway that alone lacked the group would close its sessions.
TEST_P(ChannelScenarioTest, GroupThatCommitsNothingIsUnavailableToIdleClientsToo) {
  network_.config.replication.durability = Durability::kFsync;
  TestClient& busy = start_cluster();
  const TestClient& idle = connect_client(make_gateway_node(GatewayId{4}));
  for (const bool is_stalled : {true, false}) {
    for (auto& [node_id, disk] : network_.disks) {
      disk.set_manual_completion(is_stalled);
    }
    busy.channel->send_message(AcquireRequest{});
    network_.run_for(1500ms);
    EXPECT_EQ(busy.channel->is_answering(), !is_stalled);
    EXPECT_EQ(idle.channel->is_answering(), !is_stalled);
  }
}

TEST_P(ChannelScenarioTest, LeaderWithDelayedInputIsUnavailableToIdleClientsToo) {
  network_.config.replication.leader_timeout = 10s;
  const TestClient& idle = start_cluster();
  const NodeId leader = network_.find_leader(kEngine);
  network_.replicas.erase(network_.find_responder(kEngine));  // Prevents a handover.
  network_.run_for(1s);
  network_.filter = [leader](NodeId /*source*/, const RecordedDatagram& datagram) {
    return Delays{datagram.destination == leader ? 1500ms : 0ms};
  };
  const auto is_answering = [&] { return idle.channel->is_answering(); };
  network_.run_for(1300ms);
  EXPECT_FALSE(network_.run_until(is_answering, 3s));
  network_.filter = {};
  EXPECT_TRUE(network_.run_until(is_answering, 300ms));
}

TEST_P(ChannelScenarioTest, PauseOfTheGroupIsNotTheClientsSilence) {
  TestClient& client = start_cluster();
  network_.now.monotonic += 1min;
  client.is_paused = true;
  network_.run_for(100ms);
  client.is_paused = false;
  network_.run_for(1s);
  EXPECT_EQ(network_.get_leader(kEngine).service.silence_count, 0);
  EXPECT_EQ(client.reset_count, 0);
}

TEST_P(ChannelScenarioTest, LargeOutputIsPagedAndDelaysFurtherInput) {
  constexpr std::uint64_t kReplyCount = 50'000;
  network_.config.channel.max_unconfirmed_bytes = 64 << 10;
  network_.config.mtu = 1500;
  TestClient& client = start_cluster();
  const MessageQueue& queue =
      network_.get_leader(kEngine).harness.channels.get_channel(kGateway).state.outbound;
  std::uint64_t max_queued_count = 0;
  for (int index = 0; index < 4; ++index) {
    client.channel->send_message(AcquireRequest{.expected_epoch = Epoch{kReplyCount - 1}});
    network_.run_for(2ms);
  }
  const auto is_complete = [&] {
    max_queued_count = std::max(max_queued_count, queue.get_count());
    return client.replies.size() == 4 * kReplyCount;
  };
  EXPECT_TRUE(network_.run_until(is_complete, 2s));
  EXPECT_LT(max_queued_count, kReplyCount * 11 / 10);
  EXPECT_EQ(client.reset_count, 0);
}

TEST_P(ChannelScenarioTest, ProbesASlowGroupAtMostOnceARoundTrip) {
  constexpr Duration kRoundTrip = 60ms;
  start_cluster();
  int probe_count = 0;
  network_.filter = [&](NodeId source, const RecordedDatagram& datagram) {
    probe_count += source == kGateway && is_segment(datagram, SegmentType::kProbe) ? 1 : 0;
    return Delays{source == kGateway ? kRoundTrip : Duration{}};
  };
  network_.run_for(500ms);
  probe_count = 0;
  network_.run_for(1s);
  const auto heartbeat_count = 1s / network_.config.channel.heartbeat_interval;
  EXPECT_GE(probe_count, heartbeat_count);
  EXPECT_LE(probe_count, heartbeat_count * (1 + kReplicaCount));
}

TEST_P(ChannelScenarioTest, ChannelWithoutProgressClosesThoughProbesArrive) {
  network_.config.channel.timeout = 1s;
  TestClient& client = start_cluster();
  network_.filter = [](NodeId /*source*/, const RecordedDatagram& datagram) {
    const bool is_dropped = datagram.destination == kGateway && datagram.payload.size() > 1000;
    return is_dropped ? Delays{} : Delays{0s};
  };
  client.channel->send_message(AcquireRequest{.expected_epoch = Epoch{100}});
  network_.run_for(900ms);
  EXPECT_EQ(client.reset_count, 0);
  network_.run_for(600ms);
  EXPECT_EQ(client.reset_count, 1);
}

TEST_P(ChannelScenarioTest, ChannelClosesIfTheClientReceivesNoAckOfALostMessage) {
  network_.config.channel.timeout = 1s;
  TestClient& client = start_cluster();
  network_.run_for(200ms);
  network_.filter = [](NodeId source, const RecordedDatagram& datagram) {
    const bool is_dropped = datagram.destination == kGateway ||
                            (source == kGateway && is_segment(datagram, SegmentType::kData));
    return is_dropped ? Delays{} : Delays{0s};
  };
  client.channel->send_message(AcquireRequest{});
  network_.run_for(1500ms);
  network_.filter = [](NodeId /*source*/, const RecordedDatagram& /*datagram*/) {
    return Delays{0s};
  };
  network_.run_for(300ms);
  EXPECT_EQ(client.reset_count, 1);
  EXPECT_TRUE(client.replies.empty());
}

TEST_P(ChannelScenarioTest, FloodingGatewayGetsOnlyItsShareOfASlowLog) {
  network_.config.channel.window_bytes = 4 << 20;
  TestClient& flooder = start_cluster();
  TestClient& light_client = connect_client(make_gateway_node(GatewayId{4}));
  network_.filter = [](NodeId /*source*/, const RecordedDatagram& datagram) {
    return Delays{datagram.kind == MessageKind::kReplication ? 5ms : 0ms};
  };
  for (int index = 0; index < 80'000; ++index) {
    flooder.channel->send_message(AcquireRequest{});
  }
  network_.run_for(2ms);
  light_client.channel->send_message(AcquireRequest{});
  ASSERT_TRUE(wait_for_replies(light_client, 1, 20ms));
  EXPECT_LT(light_client.replies[0].epoch, Epoch{10'000});
  EXPECT_TRUE(wait_for_replies(flooder, 80'000, 1s));
}

TEST_P(ChannelScenarioTest, AdminReplyWaitsForASyncAndOtherRepliesDoNot) {
  TestClient& gateway = start_cluster();
  TestClient& admin = connect_client({Role::kAdmin});
  for (auto& [node_id, disk] : network_.disks) {
    disk.set_manual_completion(true);
  }
  admin.channel->send_message(AcquireRequest{});
  gateway.channel->send_message(AcquireRequest{});
  network_.run_for(100ms);
  EXPECT_EQ(gateway.replies.size(), 1U);
  EXPECT_EQ(admin.replies.size(), 0U);
  for (auto& [node_id, disk] : network_.disks) {
    disk.complete_all_operations();
    disk.set_manual_completion(false);
  }
  EXPECT_TRUE(wait_for_replies(admin, 1, 100ms));
}

TEST_P(ChannelScenarioTest, GroupThatIsDownIsNotAnsweringAndItsReplayIsNotTimed) {
  TestClient& client = start_cluster();
  client.channel->send_message(AcquireRequest{});
  network_.run_for(200ms);
  EXPECT_TRUE(client.channel->is_answering());
  network_.stop_group(kEngine);
  network_.run_for(1200ms);
  EXPECT_FALSE(client.channel->is_answering());
  network_.start_group(kEngine);
  EXPECT_TRUE(network_.run_until([&] { return client.channel->is_answering(); }, 1s));
  for (const auto& [node_id, replica] : network_.replicas) {
    for (const auto& [name, histogram] : replica->harness.metrics.get_histograms()) {
      EXPECT_TRUE(!name.starts_with("stage_") || histogram.get_sum() == 0) << name;
    }
  }
}

TEST_P(ChannelScenarioTest, MalformedSegmentsChangeNothing) {
  TestClient& client = start_cluster();
  for (int index = 0; index < 20'000; ++index) {
    ByteBuffer bytes(network_.random() % 100);
    for (std::byte& value : bytes) {
      value = static_cast<std::byte>(network_.random() % 4);
    }
    // A well-formed probe is evidence, which is believed.
    if (bytes.size() < sizeof(Probe)) {
      const NodeId replica = get_replica(kEngine, index % kReplicaCount);
      network_.replicas.at(replica)->host->on_datagram({kGateway, MessageKind::kChannel, bytes},
                                                       network_.now);
    }
  }
  client.channel->send_message(AcquireRequest{.tag = 5});
  ASSERT_TRUE(wait_for_replies(client, 1, 1s));
  EXPECT_EQ(client.replies[0].epoch, Epoch{1});
}

TEST_P(ChannelScenarioTest, LeaderCommitsNoMessageOnWhichTheGroupWouldStop) {
  TestClient& client = start_cluster();
  connect_client(make_gateway_node(GatewayId{4})).channel->send_message(DayReply{});
  connect_client(make_gateway_node(GatewayId{5}))
      .channel->send_message(EngineCommand{.event = {.type = EventType{63}}});
  network_.run_for(100ms);
  client.channel->send_message(AcquireRequest{.tag = 5});
  ASSERT_TRUE(wait_for_replies(client, 1, 1s));
  EXPECT_EQ(client.replies[0].epoch, Epoch{1});
  EXPECT_GE(
      network_.get_leader(kEngine).harness.metrics.get_value("channel_unknown_messages_total"), 2);
  for (const auto& [node_id, replica] : network_.replicas) {
    EXPECT_FALSE(replica->host->get_replica().has_failed()) << format_node_name(node_id);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChannelScenarioTest, testing::Range(1U, 11U));

}  // namespace
}  // namespace kestrel
