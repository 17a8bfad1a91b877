#include <gtest/gtest.h>

#include "test_network.h"

namespace kestrel {
namespace {

using LinkPredicate = std::function<bool(NodeId source, NodeId destination)>;

class RelayTest : public testing::Test {
 protected:
  RelayTest() {
    network_.start_group(kSequencer);
    network_.start_group(kEngine);
    network_.run_for(1s);
  }

  /// Breaks the links between roles that `is_broken` selects. Requests to both groups, and their
  /// messages to each other, must then pass within 100 ms, and without an election.
  void expect_service(const LinkPredicate& is_broken) {
    const std::array leaders{network_.find_leader(kEngine), network_.find_leader(kSequencer)};
    network_.filter = [=](NodeId source, const RecordedDatagram& datagram) {
      const bool is_dropped =
          source.role != datagram.destination.role && is_broken(source, datagram.destination);
      return std::vector<Duration>(is_dropped ? 0 : 1);
    };
    const std::size_t count = gateway_.replies.size() + 1;
    for (TestClient* client : {&gateway_, &admin_}) {
      client->channel->send_message(AcquireRequest{.account_id = AccountId{1}});
    }
    network_.run_for(100ms);
    for (const TestClient* client : {&gateway_, &admin_}) {
      EXPECT_EQ(client->replies.size(), count);
      EXPECT_EQ(client->channel->get_unconfirmed_bytes(), 0U);
    }
    for (const NodeId leader : leaders) {
      EXPECT_EQ(network_.find_leader(get_replica(leader, 0)), leader);
      EXPECT_EQ(network_.replicas.at(leader)->service.group_messages.size(),
                count * sizeof(CommandApplied));
    }
  }

  void repair_links() {
    network_.filter = {};
    network_.run_for(250ms);
  }

  std::vector<NodeId> list_nodes() {
    std::vector<NodeId> nodes{kGateway, {Role::kAdmin}};
    for (const auto& [node_id, replica] : network_.replicas) {
      nodes.push_back(node_id);
    }
    return nodes;
  }

  TestNetwork network_;
  TestClient& gateway_ = network_.add_client(kGateway, kEngine);
  TestClient& admin_ = network_.add_client({Role::kAdmin}, kSequencer);
};

TEST_F(RelayTest, ServesDespiteAnyOneDirectedLink) {
  for (const NodeId first : list_nodes()) {
    for (const NodeId second : list_nodes()) {
      if (first.role != second.role) {
        SCOPED_TRACE(format_node_name(first) + " to " + format_node_name(second));
        expect_service([&](NodeId from, NodeId to) { return from == first && to == second; });
        repair_links();
      }
    }
  }
}

TEST_F(RelayTest, ServesWhileOneReplicaOfEachGroupReachesNoPeer) {
  for (std::uint8_t index = 0; index < kReplicaCount * kReplicaCount; ++index) {
    const std::array cut_nodes{get_replica(kEngine, index / kReplicaCount),
                               get_replica(kSequencer, index % kReplicaCount)};
    SCOPED_TRACE(format_node_name(cut_nodes[0]) + " and " + format_node_name(cut_nodes[1]));
    expect_service([&](NodeId from, NodeId to) {
      return std::ranges::count(cut_nodes, from) + std::ranges::count(cut_nodes, to) > 0;
    });
    repair_links();
  }
}

TEST_F(RelayTest, ServesPromptlyAfterASlowPeriod) {
  const NodeId leader = network_.find_leader(kEngine);
  network_.filter = [](NodeId /*source*/, const RecordedDatagram& datagram) {
    return std::vector<Duration>{datagram.destination == kGateway ? 90ms : 0ms};
  };
  network_.run_for(1s);
  network_.filter = [=](NodeId source, const RecordedDatagram& datagram) {
    return std::vector<Duration>(source == kGateway && datagram.destination == leader ? 0 : 1);
  };
  gateway_.channel->send_message(AcquireRequest{.account_id = AccountId{1}});
  network_.run_for(4 * kProbeInterval);
  EXPECT_EQ(gateway_.replies.size(), 1U);
}

TEST_F(RelayTest, SlowLinkGetsOneEarlyProbeInEachHeartbeatInterval) {
  const NodeId leader = network_.find_leader(kEngine);
  int backup_probe_count = 0;
  network_.filter = [&](NodeId source, const RecordedDatagram& datagram) {
    const bool is_backup_probe = source == kGateway && datagram.destination != leader &&
                                 load_value<SegmentType>(datagram.payload) == SegmentType::kProbe;
    backup_probe_count += is_backup_probe ? 1 : 0;
    return std::vector<Duration>{datagram.destination == kGateway ? 60ms : 0ms};
  };
  network_.run_for(1s);
  backup_probe_count = 0;
  for (int count = 0; count < 50; ++count) {
    gateway_.channel->send_message(AcquireRequest{.account_id = AccountId{1}});
    network_.run_for(20ms);
  }
  EXPECT_GT(backup_probe_count, 0);
  EXPECT_LE(backup_probe_count, 2 * (1s / network_.config.channel.heartbeat_interval + 1));
}

TEST_F(RelayTest, NamesTheFaultyLinkUntilItIsRepaired) {
  const NodeId leader = network_.find_leader(kEngine);
  const std::string name = "channel_link_down{peer=\"" + format_node_name(leader) + "\"}";
  expect_service([&](NodeId from, NodeId to) { return from == kGateway && to == leader; });
  network_.run_for(200ms);
  EXPECT_EQ(gateway_.harness.metrics.get_value(name), 1U);
  EXPECT_TRUE(gateway_.channel->is_answering());
  repair_links();
  EXPECT_EQ(gateway_.harness.metrics.get_value(name), 0U);
}

}  // namespace
}  // namespace kestrel
