#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "test_network.h"
#include "wire/admin_messages.h"

namespace kestrel {
namespace {

constexpr NodeId kAdmin{Role::kAdmin};

class SlowDiskTest : public testing::Test {
 protected:
  void start_groups() {
    network_.start_group(kSequencer);
    network_.start_group(kEngine);
  }

  TestClient& connect_client(NodeId node_id, NodeId group) {
    TestClient& client = network_.add_client(node_id, group);
    EXPECT_TRUE(network_.run_until([&] { return client.channel->is_open(); }, 2s));
    network_.run_for(300ms);
    return client;
  }

  void set_disks_stalled(NodeId group, bool is_stalled) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      network_.disks[get_replica(group, index)].set_manual_completion(is_stalled);
    }
  }

  /// Ends the write that each replica of `group` has in progress.
  void complete_writes(NodeId group) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      network_.disks[get_replica(group, index)].complete_all_operations();
    }
  }

  TestNetwork network_;
};

TEST_F(SlowDiskTest, AdminRepliesWaitForTwoSyncsAtMostAndTheirChannelStaysOpen) {
  network_.config.channel.timeout = 500ms;
  start_groups();
  TestClient& admin = connect_client(kAdmin, kSequencer);
  set_disks_stalled(kSequencer, true);
  for (int count = 0; count < 3; ++count) {
    admin.channel->send_message(AcquireRequest{});
    network_.run_for(1s);
  }
  EXPECT_TRUE(admin.replies.empty());
  complete_writes(kSequencer);
  network_.run_for(1s);
  admin.channel->send_message(AcquireRequest{});
  network_.run_for(1s);
  complete_writes(kSequencer);
  network_.run_for(1s);
  EXPECT_EQ(admin.replies.size(), 3U);
  EXPECT_EQ(admin.reset_count, 0);
}

TEST_F(SlowDiskTest, FullRingDoesNotCloseAClientThatConfirmsItsOutput) {
  network_.config.replication.durability = Durability::kFsync;
  network_.config.replication.segment_bytes = 64 << 10;
  network_.config.channel.timeout = 500ms;
  network_.config.channel.window_bytes = 1 << 20;
  start_groups();
  TestClient& client = connect_client(kGateway, kEngine);
  TestClient& flooder = connect_client(make_gateway_node(GatewayId{4}), kEngine);
  const auto drop_probes = [](NodeId source, const RecordedDatagram& datagram) {
    const bool is_dropped =
        source == kGateway && load_value<SegmentType>(datagram.payload) == SegmentType::kProbe;
    return std::vector<Duration>(is_dropped ? 0 : 1);
  };
  network_.filter = drop_probes;
  client.channel->send_message(AcquireRequest{});
  ASSERT_TRUE(network_.run_until([&] { return !client.replies.empty(); }, 50ms));
  set_disks_stalled(kEngine, true);
  for (int count = 0; count < 50'000; ++count) {
    flooder.channel->send_message(AcquireRequest{});
  }
  network_.run_for(50ms);
  network_.filter = {};
  network_.run_for(2s);
  ASSERT_GT(
      network_.get_leader(kEngine).harness.metrics.get_value("replication_append_stalls_total"), 0);
  network_.filter = drop_probes;  // The leader's tick precedes the next probe.
  set_disks_stalled(kEngine, false);
  network_.run_for(200ms);
  network_.filter = {};
  network_.run_for(1s);
  EXPECT_EQ(client.reset_count, 0);
}

/// A gateway that alone lacked the engine would close its sessions.
TEST_F(SlowDiskTest, EngineWithABacklogIsUnavailableToIdleGatewaysAndTakesControls) {
  network_.config.replication.segment_bytes = 64 << 10;
  start_groups();
  TestClient& busy = connect_client(kGateway, kEngine);
  const TestClient& idle = connect_client(make_gateway_node(GatewayId{4}), kEngine);
  TestClient& admin = connect_client(kAdmin, kSequencer);
  set_disks_stalled(kEngine, true);
  for (int count = 0; count < 200'000; ++count) {
    busy.channel->send_message(AcquireRequest{});
  }
  for (int count = 0; count < 2000; ++count) {
    network_.run_for(1ms);
    for (auto& [node_id, disk] : network_.disks) {
      disk.complete_next_operation(DiskQueue::kMemory);
    }
  }
  EXPECT_FALSE(busy.channel->is_answering());
  EXPECT_FALSE(idle.channel->is_answering());
  admin.channel->send_message(AcquireRequest{.account_id = AccountId{1}});
  network_.run_for(20ms);
  EXPECT_FALSE(network_.get_leader(kEngine).service.group_messages.empty());
  set_disks_stalled(kEngine, false);
  EXPECT_TRUE(network_.run_until([&] { return busy.replies.size() == 200'000; }, 2s));
  EXPECT_TRUE(network_.run_until([&] { return idle.channel->is_answering(); }, 200ms));
}

class LongCommandTest : public SlowDiskTest {
 protected:
  void set_services(bool CountingService::* flag, bool value) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      network_.replicas.at(get_replica(kSequencer, index))->service.*flag = value;
    }
  }
};

TEST_F(LongCommandTest, BlocksTheGroupOnlyWhileAControlWaitsBehindIt) {
  start_groups();
  TestClient& admin = connect_client(kAdmin, kSequencer);
  const auto count_blocked_replicas = [&] {
    return std::ranges::count_if(network_.replicas, [](const auto& entry) {
      return entry.second->host->get_replica().is_blocked();
    });
  };
  set_services(&CountingService::has_long_commands, true);
  for (int count = 0; count < 2; ++count) {
    admin.channel->send_message(OrderedAdminRequest{});
    admin.channel->send_message(ActionTimeRequest{});
    network_.run_for(700ms);
  }
  EXPECT_EQ(count_blocked_replicas(), 0);
  set_services(&CountingService::has_urgent_messages, true);
  admin.channel->send_message(OrderedAdminRequest{});
  for (const Duration duration : {350ms, 3000ms}) {
    network_.run_for(duration);
    EXPECT_EQ(count_blocked_replicas(), kReplicaCount);
  }
  set_services(&CountingService::has_long_commands, false);
  network_.run_for(450ms);
  EXPECT_EQ(count_blocked_replicas(), kReplicaCount) << "an announced control has yet to arrive";
  network_.run_for(100ms);
  EXPECT_EQ(count_blocked_replicas(), 0);

  set_services(&CountingService::has_long_commands, true);
  admin.channel->send_message(OrderedAdminRequest{});
  admin.channel->send_message(OrderedAdminRequest{});
  network_.run_for(350ms);
  EXPECT_EQ(count_blocked_replicas(), kReplicaCount) << "the two share an entry";
}

/// Expected to fail: import_blocks_kill in journal/bugs.
TEST_F(LongCommandTest, KnownBugControlAppliesWithinASecondDuringALongCommand) {
  start_groups();
  TestClient& admin = connect_client(kAdmin, kSequencer);
  set_services(&CountingService::has_long_commands, true);
  admin.channel->send_message(OrderedAdminRequest{});
  network_.run_for(100ms);
  set_services(&CountingService::has_urgent_messages, true);
  admin.channel->send_message(AcquireRequest{});  // The control, which the service counts.
  const auto is_applied = [&] { return network_.get_leader(kSequencer).service.request_count > 0; };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(network_.run_until(is_applied, 1s)), "is_applied");
  set_services(&CountingService::has_long_commands, false);
  EXPECT_TRUE(network_.run_until(is_applied, 100ms));
}

}  // namespace
}  // namespace kestrel
