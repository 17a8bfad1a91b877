#include <gtest/gtest.h>

#include "test_network.h"

namespace kestrel {
namespace {

/// The parameter is the group whose three replicas restart.
class HistoryTest : public testing::TestWithParam<NodeId> {
 protected:
  HistoryTest() {
    network_.start_group(kSequencer);
    network_.start_group(kEngine);
    EXPECT_TRUE(send_request(network_.add_client(kGateway, GetParam())));
  }

  /// Returns whether the request, which also reaches the other group, is answered.
  bool send_request(TestClient& client) {
    const std::size_t count = client.replies.size();
    client.channel->send_message(AcquireRequest{.account_id = AccountId{1}});
    network_.run_for(3s);
    return client.replies.size() > count;
  }

  /// Copies the group's disks, lets it serve another request, and restarts it from the copies.
  void restore_older_copy(const std::function<void()>& while_stopped) {
    std::map<NodeId, MemoryDisk::Image> images;
    network_.stop_group(GetParam());
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      const NodeId node_id = get_replica(GetParam(), index);
      images[node_id] = network_.disks[node_id].copy_image();
    }
    network_.start_group(GetParam());
    ASSERT_TRUE(send_request(*network_.clients.at(kGateway)));
    network_.stop_group(GetParam());
    for (const auto& [node_id, image] : images) {
      network_.disks[node_id].restore_image(image);
      network_.disks[node_id].erase_marker();
    }
    while_stopped();
    network_.start_group(GetParam());
  }

  /// Restarts all replicas but `survivor`, which gets no datagram until one of them leads.
  void restart_other_replicas(NodeId survivor) {
    network_.filter = [=](NodeId source, const RecordedDatagram& datagram) {
      return std::vector<Duration>(source == survivor || datagram.destination == survivor ? 0 : 1);
    };
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      if (const NodeId node_id = get_replica(GetParam(), index); node_id != survivor) {
        network_.replicas.at(node_id)->host->on_stop();
        network_.replicas.erase(node_id);
        network_.disks[node_id].crash_process();
        network_.replicas[node_id] = std::make_unique<TestReplica>(
            node_id, network_.config, network_.random() | 1, network_.disks[node_id]);
      }
    }
    network_.run_for(2s);
    network_.filter = {};
  }

  int count_failed_replicas(NodeId group) {
    int count = 0;
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      const Metrics& metrics = network_.replicas.at(get_replica(group, index))->harness.metrics;
      count += metrics.get_state() == std::string_view{"failed"} ? 1 : 0;
    }
    return count;
  }

  static NodeId get_other_group() { return GetParam() == kEngine ? kSequencer : kEngine; }

  TestNetwork network_;
};

TEST_P(HistoryTest, WholeClusterRestartServes) {
  network_.stop_group(kEngine);
  network_.stop_group(kSequencer);
  network_.start_group(kEngine);
  network_.start_group(kSequencer);
  EXPECT_TRUE(send_request(network_.add_client(kGateway, GetParam())));
}

TEST_P(HistoryTest, RestoredGroupStopsOnTheOtherGroupsStoredEvidence) {
  restore_older_copy([&] {
    network_.stop_group(get_other_group());
    network_.add_client(kGateway, GetParam());
  });
  EXPECT_FALSE(send_request(*network_.clients.at(kGateway))) << "served before the check";
  network_.start_group(get_other_group());
  EXPECT_FALSE(send_request(*network_.clients.at(kGateway)));
  EXPECT_GE(count_failed_replicas(GetParam()), 2);
  EXPECT_EQ(count_failed_replicas(get_other_group()), 0);
}

TEST_P(HistoryTest, RestoredGroupStopsOnAGatewaysEvidence) {
  restore_older_copy([&] { network_.stop_group(get_other_group()); });
  EXPECT_FALSE(send_request(*network_.clients.at(kGateway)));
  EXPECT_GE(count_failed_replicas(GetParam()), 2);
}

TEST_P(HistoryTest, GatewayRemembersNothingOfAGroupThatStartedWithoutItsDirectories) {
  network_.stop_group(kEngine);
  network_.stop_group(kSequencer);
  network_.clients.clear();
  network_.run_for(10ms);  // Discards the datagrams in transit.
  std::map<NodeId, MemoryDisk::Image> images;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    MemoryDisk& disk = network_.disks[get_replica(GetParam(), index)];
    images[get_replica(GetParam(), index)] = disk.copy_image();
    disk.erase_files();
    disk.erase_marker();
  }
  network_.start_group(GetParam());
  TestClient& client = network_.add_client(kGateway, GetParam());
  network_.run_for(1s);
  network_.stop_group(GetParam());
  for (const auto& [node_id, image] : images) {
    network_.disks[node_id].restore_image(image);
    network_.disks[node_id].erase_marker();
  }
  network_.start_group(kEngine);
  network_.start_group(kSequencer);
  EXPECT_TRUE(send_request(client));
  EXPECT_EQ(count_failed_replicas(GetParam()), 0);
}

TEST_P(HistoryTest, NewLeaderServesWithoutTheOtherGroup) {
  network_.stop_group(get_other_group());
  network_.replicas.erase(network_.find_leader(GetParam()));
  EXPECT_TRUE(send_request(network_.add_client(kGateway, GetParam())));
}

TEST_P(HistoryTest, RestartedLeaderServesWithoutTheOtherGroupIfABackupKeptRunning) {
  network_.stop_group(get_other_group());
  const NodeId survivor = network_.find_responder(GetParam());
  restart_other_replicas(survivor);
  EXPECT_TRUE(send_request(network_.add_client(kGateway, GetParam())));
  EXPECT_NE(network_.find_leader(GetParam()), survivor);
}

TEST_P(HistoryTest, BackupVerifiesNoOlderCopy) {
  const auto get_position = [&] {
    return network_.get_leader(GetParam()).host->get_replica().get_history_position();
  };
  const auto send_position = [&](HistoryPosition position) {
    const std::uint64_t view = network_.get_leader(GetParam()).host->get_replica().get_view() + 1;
    network_.replicas.at(network_.find_responder(GetParam()))
        ->harness.transport.send(network_.find_leader(GetParam()), kVerifiedPositionKind,
                                 to_bytes(VerifiedPosition{view, position}), {});
  };
  const HistoryPosition kept_position = get_position();
  HistoryPosition lost_position;
  restore_older_copy([&] {
    lost_position = network_.clients.at(kGateway)->channel->get_state().seen_position;
    network_.stop_group(get_other_group());
    network_.clients.clear();
    network_.run_for(10ms);  // Discards the datagrams in transit.
    network_.add_client(kGateway, GetParam());
  });
  network_.run_for(3s);
  send_position(lost_position);
  EXPECT_FALSE(send_request(*network_.clients.at(kGateway)));
  send_position(kept_position);
  EXPECT_TRUE(send_request(*network_.clients.at(kGateway)));
}

TEST_P(HistoryTest, ConfirmationPastTheQueuesEndStopsTheGroup) {
  TestClient& client = *network_.clients.at(kGateway);
  const ChannelState& state = client.channel->get_state();
  const Probe probe{
      .confirmation = {.session = state.session, .received_count = state.received_count + 1}};
  client.harness.transport.send(network_.find_leader(GetParam()), MessageKind::kChannel,
                                to_bytes(probe), {});
  network_.run_for(1s);
  EXPECT_GE(count_failed_replicas(GetParam()), 2);
}

TEST_P(HistoryTest, LossOfConfirmedMessagesStopsTheGroup) {
  TestClient& client = *network_.clients.at(kGateway);
  const Probe probe{.confirmation = {.session = client.channel->get_state().session,
                                     .received_count = 1,
                                     .discarded_count = 2,
                                     .own_position = {.index = 1}}};
  client.harness.transport.send(network_.find_leader(GetParam()), MessageKind::kChannel,
                                to_bytes(probe), {});
  network_.run_for(1s);
  EXPECT_GE(count_failed_replicas(GetParam()), 2);
}

INSTANTIATE_TEST_SUITE_P(Groups, HistoryTest, testing::Values(kEngine, kSequencer),
                         [](const auto& info) { return get_role_name(info.param.role); });

TEST(VerificationTest, OneDeadEngineDelaysARestartedSequencerOnlyBriefly) {
  TestNetwork network;
  network.config.engine_count = 2;
  network.start_group(kSequencer);
  network.start_group(kEngine);
  const TestClient& client = network.add_client(kGateway, kSequencer);
  network.run_for(1s);
  EXPECT_FALSE(client.channel->is_open());
  network.run_for(2s);
  EXPECT_TRUE(client.channel->is_open());
}

}  // namespace
}  // namespace kestrel
