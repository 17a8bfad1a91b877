#include "storage/segment_format.h"
#include "stream/trade_journal_reader.h"
#include "stream_fixture.h"

namespace kestrel {
namespace {

class TradeJournalTest : public StreamFixture {
 protected:
  static constexpr std::uint8_t kReplicaIndex = 1;
  static constexpr NodeId kReplicaNode = make_sequencer_node(kReplicaIndex);

  MemoryDisk& get_disk() { return endpoints_[kReplicaNode].disk; }

  void install_leader_checkpoint() {
    const ByteBuffer checkpoint = serialize_state(*servers_[leader_index_]);
    Bytes remaining = checkpoint;
    servers_[kReplicaIndex]->load_state(remaining);
    EXPECT_TRUE(remaining.empty());
    const ByteBuffer copy = serialize_state(*servers_[kReplicaIndex]);
    EXPECT_EQ(copy, checkpoint);
  }

  /// Restarts the replica with an empty disk.
  void erase_replica(std::uint8_t index) {
    servers_.at(index).reset();
    endpoints_[make_sequencer_node(index)].disk.erase_files();
    start_server(index);
  }

  /// Installs `checkpoint` as soon as the replica permits it. Returns false if it never does.
  bool try_install(std::uint8_t index, Bytes checkpoint) {
    if (!run_until([&] { return servers_[index]->is_checkpoint_installable(checkpoint); }, 200ms)) {
      return false;
    }
    servers_[index]->load_state(checkpoint);
    return true;
  }

  /// Leaves the requests of a tool for every event in progress.
  void start_tool_fetch(AccountFilter accounts = {}) {
    fetcher_.emplace(
        make_context(kToolNode), Sequence{},
        [this](EventSpan events, Sequence) {
          fetched_events_.insert(fetched_events_.end(), events.begin(), events.end());
        },
        accounts);
    on_tool_datagram_ = [this](const Datagram& datagram) { fetcher_->on_datagram(datagram, now_); };
    fetcher_->extend_range(get_last_sequence());
    fetched_events_.clear();
  }

  bool run_tool_fetch(Duration timeout = 2s) {
    const auto is_complete = [&] {
      fetcher_->on_poll(now_);
      return !fetcher_->has_gap();
    };
    return run_until(is_complete, timeout);
  }

  void expect_replica_serves_all_events_alone() {
    servers_[0].reset();
    servers_[2].reset();
    start_tool_fetch();
    ASSERT_TRUE(run_tool_fetch());
    EXPECT_EQ(fetched_events_, events_);
  }

  bool run_until_synced() {
    return run_until([&] { return servers_[kReplicaIndex]->sync_through(get_last_sequence()); });
  }

  /// Recovery scans only the segments after these, so it does not remove a corrupt one.
  void commit_old_segments() {
    for (const std::size_t count : {20'000, 3000}) {
      commit_trades(kAccount, count);
      ASSERT_TRUE(run_until_synced());
    }
  }

  /// Replica 2 reports its corrupt first segment as trimmed.
  void expect_complete_backfill_beside_corrupt_peer() {
    start_nodes();
    commit_trades(kAccount, 20'000);
    run_for(300ms);
    servers_[2].reset();
    MemoryDisk& peer_disk = endpoints_[make_sequencer_node(2)].disk;
    peer_disk.corrupt_file(peer_disk.list_files().value().front(), 20);
    start_server(2);
    const ByteBuffer checkpoint = serialize_state(*servers_[0]);
    ASSERT_TRUE(try_install(2, checkpoint));
    erase_replica(kReplicaIndex);
    install_leader_checkpoint();
    ASSERT_TRUE(run_until_synced());
    EXPECT_EQ(read_journal(), events_);
  }

  std::vector<StreamEvent> read_journal() {
    auto reader = TradeJournalReader::open(get_disk(), genesis_.generation).value();
    std::vector<StreamEvent> events;
    while (true) {
      const auto part = reader.read_events(reader.get_first_sequence() + events.size()).value();
      if (part.empty()) {
        return events;
      }
      events.insert(events.end(), part.begin(), part.end());
    }
  }

  std::optional<RangeFetcher> fetcher_;
  std::vector<StreamEvent> fetched_events_;
};

TEST_F(TradeJournalTest, ToolFetchesOnlyTheSelectedAccountsFromJournalAndMemory) {
  config_.stream.retention_event_count = 256;
  start_nodes();
  for (int round = 0; round < 100; ++round) {
    commit_trades(kAccount, 30);
    commit_trades(kOtherAccount, 30);
    commit_instrument(0, round % 2 == 0);
    run_for(1ms);
  }
  commit_trades(kAccount, 1);
  start_tool_fetch({.modulus = 8, .remainder = 1});
  ASSERT_TRUE(run_tool_fetch());
  std::vector<StreamEvent> expected_events = events_;
  std::erase_if(expected_events, [](const StreamEvent& event) {
    return event.account_id != kOtherAccount && event.account_id != kNoAccount;
  });
  EXPECT_EQ(fetched_events_, expected_events);
}

TEST_F(TradeJournalTest, SyncedEventsSurvivePowerLossAndReplayDoublesNone) {
  start_nodes();
  commit_trades(kAccount, 3000);
  get_disk().set_manual_completion(true);
  EXPECT_FALSE(run_until_synced());
  get_disk().complete_all_operations();
  get_disk().set_manual_completion(false);
  ASSERT_TRUE(run_until_synced());
  commit_trades(kAccount, 300);
  servers_[kReplicaIndex].reset();
  get_disk().lose_power();
  start_server(kReplicaIndex);
  EXPECT_GE(read_journal().size(), 3000);

  for (const StreamEvent& event : events_) {
    servers_[kReplicaIndex]->append_event(event);
  }
  servers_[kReplicaIndex]->on_stop();
  EXPECT_EQ(read_journal(), events_);
}

TEST_F(TradeJournalTest, BackfillsHoleAfterCheckpointInstallWhileEventsContinue) {
  genesis_.generation = 3;
  start_nodes();
  commit_trades(kAccount, 1000);
  servers_[kReplicaIndex].reset();
  commit_instrument(0, true);
  commit_trades(kAccount, 30'000);
  start_server(kReplicaIndex);
  install_leader_checkpoint();
  const Sequence checkpoint_sequence = get_last_sequence();
  EXPECT_FALSE(servers_[kReplicaIndex]->sync_through(checkpoint_sequence));
  EXPECT_TRUE(servers_[kReplicaIndex]->is_backfilling());
  loss_rate_ = 0.05;
  ASSERT_TRUE(run_until([&] {
    commit_trades(kOtherAccount, 20);
    return servers_[kReplicaIndex]->sync_through(checkpoint_sequence + 5000);
  }));
  EXPECT_FALSE(servers_[kReplicaIndex]->is_backfilling());
  ASSERT_TRUE(run_until_synced());
  EXPECT_EQ(read_journal(), events_);
}

TEST_F(TradeJournalTest, TrimsOnlyWhatBothServicesCheckpointedAndBackfillsTheRest) {
  config_.stream.journal_retention_bytes = 2 * config_.replication.segment_bytes;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  const auto commit_batches = [&] {
    for (int batch_index = 0; batch_index < 10; ++batch_index) {
      commit_trades(kAccount, 1000);
      run_for(200ms);
    }
  };
  services_[1].reset();
  commit_batches();
  EXPECT_EQ(read_journal(), events_);
  start_service(1);
  commit_batches();
  EXPECT_LT(read_journal().size(), 4000);

  servers_[kReplicaIndex].reset();
  get_disk().erase_files();
  start_server(kReplicaIndex);
  install_leader_checkpoint();
  ASSERT_TRUE(run_until_synced());
  const std::vector<StreamEvent> events = read_journal();
  EXPECT_GE(events.size(), 1000);
  EXPECT_TRUE(std::ranges::equal(events, std::span{events_}.last(events.size())));
}

TEST_F(TradeJournalTest, SyncedPositionSurvivesTrimmingAndPowerLoss) {
  config_.stream.journal_retention_bytes = 1;
  const auto& context = make_context(kReplicaNode);
  MemoryDisk& disk = get_disk();
  std::optional<TradeStore> store{std::in_place, context, disk};
  const std::vector<std::string> initial_files = disk.list_files().value();
  Sequence synced_sequence{};
  // Ends after the first rollover, with only the new segment unsynced.
  while (disk.list_files().value() == initial_files) {
    disk.complete_all_operations();
    disk.set_manual_completion(false);
    synced_sequence = store->get_last_sequence();
    ASSERT_TRUE(store->sync_through(synced_sequence));
    for (std::size_t index = 0; index < config_.account_service_count; ++index) {
      store->set_checkpoint_sequence(index, synced_sequence);
    }
    disk.set_manual_completion(true);
    StreamEvent event{};
    event.sequence = synced_sequence + 1;
    event.type = EventType::kFilledReset;
    store->append_event(event);
    now_ += 1s;
    store->on_poll(now_);
    disk.complete_next_operation(DiskQueue::kAllocation);
    disk.complete_next_operation(DiskQueue::kBulk);
  }
  store.reset();
  disk.lose_power();
  store.emplace(context, disk);
  store->set_last_sequence(synced_sequence);
  EXPECT_FALSE(store->is_backfilling());
}

TEST_F(TradeJournalTest, ReaderTailsRunningReplica) {
  start_nodes();
  auto reader = TradeJournalReader::open(get_disk(), 0).value();
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(reader.read_events(get_last_sequence() + 1).value().empty());
    commit_trades(kAccount, 1000);
    run_for(2ms);
    const EventSpan events = reader.read_events(get_last_sequence()).value();
    EXPECT_TRUE(std::ranges::equal(events, std::span{events_}.last(1)));
  }
}

TEST_F(TradeJournalTest, LeaderDiskLossAfterBothBackupsLaggedLosesNoEvent) {
  start_nodes();
  servers_[1].reset();
  servers_[2].reset();
  commit_trades(kAccount, 20'000);
  const ByteBuffer checkpoint = serialize_state(*servers_[0]);
  for (const std::uint8_t index : {2, 1}) {
    start_server(index);
    ASSERT_TRUE(try_install(index, checkpoint));
  }
  erase_replica(0);
  ASSERT_TRUE(run_until_synced());
  EXPECT_EQ(read_journal(), events_);
}

TEST_F(TradeJournalTest, InstallsBeforeBackfillOnlyIfBothPeersHaveTheEvents) {
  start_nodes();
  commit_trades(kAccount, 3000);
  const ByteBuffer checkpoint = serialize_state(*servers_[0]);
  drop_packets(MessageKind::kRetransmitReply, kReplicaNode);
  erase_replica(kReplicaIndex);
  EXPECT_TRUE(try_install(kReplicaIndex, checkpoint));
  erase_replica(kReplicaIndex);
  erase_replica(2);
  EXPECT_FALSE(try_install(kReplicaIndex, checkpoint));
  should_drop_ = {};
  EXPECT_TRUE(try_install(kReplicaIndex, checkpoint));
  EXPECT_EQ(read_journal(), events_);
}

TEST_F(TradeJournalTest, BackfillDoesNotTakeCorruptFirstSegmentForTrimming) {
  expect_complete_backfill_beside_corrupt_peer();
}

TEST_F(TradeJournalTest, BackfillWithRetentionLimitPrefersThePeerThatHasTheEvents) {
  config_.stream.journal_retention_bytes = 1 << 30;
  expect_complete_backfill_beside_corrupt_peer();
}

TEST_F(TradeJournalTest, BackfillSkipsWhatOnePeerTrimmedIfTheOtherIsDown) {
  config_.stream.journal_retention_bytes = 2 * config_.replication.segment_bytes;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  for (int batch_index = 0; batch_index < 10; ++batch_index) {
    commit_trades(kAccount, 1000);
    run_for(200ms);
  }
  servers_[2].reset();
  erase_replica(kReplicaIndex);
  install_leader_checkpoint();
  run_for(TradeStore::kPeerTimeout);
  ASSERT_TRUE(run_until_synced());
  EXPECT_LT(read_journal().size(), 4000);
}

TEST_F(TradeJournalTest, ToolFetchesRangeAroundCorruptRecordWhichIsThenRepaired) {
  start_nodes();
  commit_old_segments();
  get_disk().corrupt_file(get_disk().list_files().value().front(), 5000);
  start_tool_fetch();
  ASSERT_TRUE(run_tool_fetch());
  EXPECT_EQ(fetched_events_, events_);
  EXPECT_GT(get_metric(kReplicaNode, "trade_journal_read_errors_total"), 0);
  run_for(100ms);
  EXPECT_EQ(read_journal(), events_);
  expect_replica_serves_all_events_alone();
}

TEST_F(TradeJournalTest, ScrubRepairsSegmentHeaderRecordHeaderAndPayload) {
  start_nodes();
  commit_old_segments();
  const ByteBuffer checkpoint = serialize_state(*servers_[0]);
  const std::vector<std::string> names = get_disk().list_files().value();
  get_disk().corrupt_file(names[0], 20);
  get_disk().corrupt_file(names[5], sizeof(SegmentHeader) + offsetof(RecordHeader, first_index));
  get_disk().corrupt_file(names[10], 3000);
  start_server(kReplicaIndex);
  ASSERT_TRUE(try_install(kReplicaIndex, checkpoint));
  run_tick();
  now_ += JournalRepairer::kScrubDelay;
  ASSERT_TRUE(
      run_until([&] { return get_metric(kReplicaNode, "trade_journal_scrubs_total") == 1; }));
  EXPECT_GE(get_metric(kReplicaNode, "trade_journal_repairs_total"), 3);
  expect_replica_serves_all_events_alone();
}

TEST_F(TradeJournalTest, StalledJournalReadsDelayNeitherPublishingNorGapRepair) {
  start_nodes();
  commit_trades(kAccount, 20'000);
  ASSERT_TRUE(run_until_current());
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    endpoints_[make_sequencer_node(index)].disk.set_manual_completion(true);
  }
  start_tool_fetch();
  EXPECT_FALSE(run_tool_fetch(20ms));
  EXPECT_TRUE(fetched_events_.empty());
  drop_packets(MessageKind::kStream, kGatewayNode);
  commit_trades(kAccount, 50);
  run_for(1ms);
  should_drop_ = {};
  commit_trades(kAccount, 50);
  EXPECT_TRUE(run_until_current(1ms));
}

}  // namespace
}  // namespace kestrel
