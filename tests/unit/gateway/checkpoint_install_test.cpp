#include "stream/journal/trade_journal_reader.h"
#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr NodeId kCurrentBackup = make_sequencer_node(1);
constexpr NodeId kLaggingBackup = make_sequencer_node(2);

/// The sequencer's install rule, through Replica and ServiceHost.
class CheckpointInstallTest : public GatewayTest {
 protected:
  static constexpr std::uint64_t kDepositCount = 2'000;

  /// Commits deposits without `lagging_node_` until the leader has trimmed its log.
  void SetUp() override {
    config.replication.checkpoint_interval_bytes = 16 << 10;
    disconnect_node(lagging_node_);
    commit_deposits();
  }

  void commit_deposits() {
    for (std::uint64_t count = 0; count < kDepositCount; ++count) {
      get_cluster().send_admin_request(
          make_event(EventType::kDeposit, kAccountId, Transfer{.amount = Money{1}}));
      get_cluster().run_for(500us);
    }
  }

  void disconnect_node(NodeId node_id) {
    get_cluster().set_drop_filter([=](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source == node_id || destination == node_id;
    });
  }

  /// Prevents the backfill of `lagging_node_`, and disconnects `failed_node`.
  void run_without_backfill(std::optional<NodeId> failed_node) {
    get_cluster().set_drop_filter([=, this](NodeId source, NodeId destination, MessageKind kind) {
      return source == failed_node || destination == failed_node ||
             (destination == lagging_node_ && kind == MessageKind::kRetransmitReply);
    });
    get_cluster().run_for(500ms);
  }

  std::uint64_t get_install_count() {
    return get_cluster()
        .get_processes()
        .at(lagging_node_)
        .metrics.get_value("replication_installed_checkpoints_total");
  }

  Sequence read_last_journaled_sequence() {
    MemoryDisk& disk = get_cluster().get_processes().at(lagging_node_).disk;
    return TradeJournalReader::open(disk, genesis.generation).value().get_last_sequence();
  }

  NodeId lagging_node_ = kLaggingBackup;
};

/// The lagging replica is a former leader, whose log has entries that it has not applied.
class FormerLeaderInstallTest : public CheckpointInstallTest {
 protected:
  void SetUp() override {
    config.replication.checkpoint_interval_bytes = 16 << 10;
    lagging_node_ = make_sequencer_node(0);
    get_cluster().set_drop_filter([this](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return destination == lagging_node_ && source.role == Role::kSequencer;
    });
    get_cluster().send_admin_request(
        make_event(EventType::kDeposit, kAccountId, Transfer{.amount = Money{1}}));
    get_cluster().run_for(10ms);
    disconnect_node(lagging_node_);
    get_cluster().run_for(2s);
    commit_deposits();
  }
};

TEST_F(FormerLeaderInstallTest, WaitsForItsBackfillIfOnlyTheLeaderHasTheEvents) {
  run_without_backfill(kLaggingBackup);
  EXPECT_EQ(get_install_count(), 0);
  disconnect_node(kLaggingBackup);
  get_cluster().run_for(500ms);
  EXPECT_GT(get_install_count(), 0);
  EXPECT_EQ(read_last_journaled_sequence(), Sequence{kDepositCount + 1});
}

TEST_F(CheckpointInstallTest, BackupInstallsBeforeItsBackfillIfBothPeersHaveTheEvents) {
  run_without_backfill(std::nullopt);
  EXPECT_GT(get_install_count(), 0);
  EXPECT_EQ(read_last_journaled_sequence(), Sequence{});
}

TEST_F(CheckpointInstallTest, BackupWithNothingToDiscardVotesAndIsUnhealthyUntilItsBackfill) {
  run_without_backfill(kCurrentBackup);
  EXPECT_GT(get_install_count(), 0);
  const Metrics& metrics = get_cluster().get_processes().at(kLaggingBackup).metrics;
  EXPECT_FALSE(metrics.is_healthy());
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kCurrentBackup || destination == kCurrentBackup;
  });
  get_cluster().run_for(500ms);
  EXPECT_TRUE(metrics.is_healthy());
  EXPECT_EQ(read_last_journaled_sequence(), Sequence{kDepositCount});
}

}  // namespace
}  // namespace kestrel::gateway
