#include "storage/crc32c.h"
#include "stream/journal/trade_journal_reader.h"
#include "stream/send_array.h"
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

  /// Installs `checkpoint` as soon as the replica permits it. Returns false if it never does.
  bool try_install(std::uint8_t index, Bytes checkpoint) {
    if (!run_until([&] { return servers_[index]->is_checkpoint_installable(checkpoint, true); },
                   200ms)) {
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
    auto& server = servers_[kReplicaIndex];
    return run_until([&] {
      return server->release_checkpoint(get_last_sequence()) && !server->is_backfilling();
    });
  }

  void commit_old_segments() {
    commit_trades(kAccount, 10'000);
    ASSERT_TRUE(run_until_synced());
  }

  void commit_days(int day_count) {
    for (int count = 0; count < day_count; ++count) {
      commit_market_open(++day_number_);
      commit_trades(kAccount, 999);
      run_for(200ms);
    }
  }

  std::vector<std::string> list_closed_files(std::uint8_t index = kReplicaIndex) {
    auto names = endpoints_[make_sequencer_node(index)].disk.list_files().value();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".segment"); });
    return names;
  }

  void expect_equal_closed_files() {
    ASSERT_EQ(list_closed_files(), list_closed_files(0));
    for (const std::string& name : list_closed_files()) {
      EXPECT_EQ(get_disk().read_file(name).value(),
                endpoints_[make_sequencer_node(0)].disk.read_file(name).value())
          << name;
    }
  }

  void run_scrub_pass() {
    const std::uint64_t pass_count = get_metric(kReplicaNode, "trade_journal_scrubs_total");
    run_tick();
    now_ += JournalRepairer::kScrubDelay;
    ASSERT_TRUE(run_until(
        [&] { return get_metric(kReplicaNode, "trade_journal_scrubs_total") > pass_count; }, 5s));
  }

  void expect_complete_backfill_beside_corrupt_peer() {
    start_nodes();
    commit_trades(kAccount, 20'000);
    run_for(300ms);
    servers_[2].reset();
    MemoryDisk& peer_disk = endpoints_[make_sequencer_node(2)].disk;
    ASSERT_TRUE(peer_disk.unlink_file(list_closed_files(2).front()));
    start_server(2);
    const ByteBuffer checkpoint = serialize_state(*servers_[0]);
    ASSERT_TRUE(try_install(2, checkpoint));
    erase_server(kReplicaIndex);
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

  void visit_disks(const std::function<void(MemoryDisk&)>& visit) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      visit(endpoints_[make_sequencer_node(index)].disk);
    }
  }

  /// Leaves the journals as the only copies of the events. A start that fails is repeated.
  void restart_from_checkpoint(const std::function<void(MemoryDisk&)>& inject_fault) {
    const ByteBuffer checkpoint = serialize_state(*servers_[0]);
    for (auto& server : servers_) {
      server->on_stop();
      server.reset();
    }
    visit_disks(inject_fault);
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      while (!servers_[index]) {
        try {
          start_server(index);
        } catch (const std::runtime_error& error) {
          EXPECT_TRUE(std::string_view{error.what()}.ends_with("Input/output error"));
        }
      }
      Bytes remaining = checkpoint;
      servers_[index]->load_state(remaining);
    }
  }

  void expect_no_loss_after_more_trades() {
    commit_trades(kAccount, 1100);
    ASSERT_TRUE(run_until_synced());
    EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_lost_events_total"), 0);
    ASSERT_EQ(read_journal(), events_);
  }

  std::uint32_t day_number_ = 1;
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

  servers_[kReplicaIndex]->append_events(events_);
  servers_[kReplicaIndex]->on_stop();
  EXPECT_EQ(read_journal(), events_);
}

TEST_F(TradeJournalTest, StalledDiskBlocksNoAppendAndItsEventsAreServedFromMemory) {
  config_.stream.retention_event_count = 64;
  start_nodes();
  get_disk().set_manual_completion(true);
  const DiskOperation next_write{DiskQueue::kJournal,
                                 get_disk().get_last_operation(DiskQueue::kJournal).number + 1};
  const std::size_t capacity = TradeStore::kRetentionMultiple * 64;
  while (!servers_[kReplicaIndex]->is_memory_full()) {
    ASSERT_LT(events_.size(), (TradeStore::kHeldMultiple + 2) * capacity);
    commit_trades(kAccount, 50);
    run_tick();
  }
  EXPECT_GT(events_.size(), TradeStore::kHeldMultiple * capacity);
  EXPECT_FALSE(get_disk().is_complete(next_write));
  expect_replica_serves_all_events_alone();
  get_disk().set_manual_completion(false);
  get_disk().complete_all_operations();
  ASSERT_TRUE(run_until_synced());
  run_for(200ms);
  EXPECT_FALSE(servers_[kReplicaIndex]->is_memory_full());
  expect_replica_serves_all_events_alone();
}

TEST_F(TradeJournalTest, JournalThatStaysBehindIsBackloggedUntilItAdvances) {
  start_nodes();
  StreamServer& server = *servers_[kReplicaIndex];
  get_disk().set_manual_completion(true);
  commit_trades(kAccount, 2 * TradeStore::kRetentionMultiple * 100);
  run_for(200ms);
  EXPECT_TRUE(server.is_journal_behind());
  EXPECT_FALSE(server.is_backlogged());
  now_ += JournalBacklog::kMaxGrowthTime;
  run_for(200ms);
  EXPECT_TRUE(server.is_backlogged());
  EXPECT_FALSE(server.is_memory_full());
  get_disk().set_manual_completion(false);
  ASSERT_TRUE(run_until_synced());
  EXPECT_FALSE(server.is_journal_behind() || server.is_backlogged());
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
  EXPECT_FALSE(servers_[kReplicaIndex]->release_checkpoint(checkpoint_sequence));
  EXPECT_TRUE(servers_[kReplicaIndex]->is_backfilling());
  drop_packets(kJournalCopyReplyKind, kReplicaNode);  // Copies would end before the checkpoint.
  loss_rate_ = 0.05;
  ASSERT_TRUE(run_until([&] {
    commit_trades(kOtherAccount, 20);
    return servers_[kReplicaIndex]->release_checkpoint(checkpoint_sequence + 5000);
  }));
  EXPECT_TRUE(servers_[kReplicaIndex]->is_backfilling()) << "closed files delay no checkpoint";
  ASSERT_TRUE(run_until_synced());
  EXPECT_EQ(read_journal(), events_);
  expect_equal_closed_files();
}

TEST_F(TradeJournalTest, TrimsOnlyWhatBothServicesCheckpointedAndBackfillsTheRest) {
  config_.stream.journal_retention_bytes = 2 * config_.replication.segment_bytes;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  services_[1].reset();
  commit_days(10);
  EXPECT_EQ(read_journal(), events_);
  start_service(1);
  commit_days(10);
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
  config_.stream.ledger_checkpoint_event_count = 1;
  start_nodes();
  commit_trades(kAccount, 1023);
  for (int count = 0; count < 3; ++count) {
    commit_market_open(++day_number_);
    run_for(300ms);
  }
  ASSERT_TRUE(list_closed_files().empty());
  servers_[kReplicaIndex].reset();
  get_disk().lose_power();
  start_server(kReplicaIndex);
  install_leader_checkpoint();
  drop_packets(MessageKind::kRetransmitReply, kReplicaNode);
  EXPECT_TRUE(run_until_synced());
}

TEST_F(TradeJournalTest, RetainsTheCurrentDayAndWhatTheSecondServiceNeeds) {
  config_.stream.journal_retention_bytes = 1;
  config_.stream.ledger_checkpoint_event_count = 100;
  start_nodes();
  services_[1].reset();
  commit_days(3);
  for (int count = 0; count < 10; ++count) {
    commit_trades(kAccount, 300);
    run_for(100ms);
  }
  EXPECT_EQ(read_journal(), events_);
  for (const MonotonicTime end = now_ + SubscriberTable::kReleaseTimeout; now_ < end; now_ += 1s) {
    run_tick();
  }
  run_for(300ms);
  EXPECT_EQ(read_journal().size(), events_.size());
  start_service(1);
  for (int count = 0; count < 3; ++count) {
    commit_trades(kAccount, 100);
    run_for(1500ms);
  }
  EXPECT_EQ(read_journal().front().sequence, Sequence{1537});  // The day opens at 2001.
}

TEST_F(TradeJournalTest, RetentionIgnoresAThirdServiceOnlyWhileTwoOthersRun) {
  config_.account_service_count = 3;  // The third never starts.
  config_.stream.journal_retention_bytes = 1;
  config_.stream.ledger_checkpoint_event_count = 100;
  start_nodes();
  const auto run_release_timeout = [&] {
    for (const MonotonicTime end = now_ + SubscriberTable::kReleaseTimeout; now_ < end;
         now_ += 1s) {
      run_tick();
    }
    run_for(1500ms);
  };
  commit_days(4);
  EXPECT_EQ(read_journal().size(), events_.size());
  run_release_timeout();
  EXPECT_EQ(read_journal().front().sequence, Sequence{2561});  // The day opens at 3001.

  services_[1].reset();
  commit_days(4);
  const Sequence first_sequence = read_journal().front().sequence;
  EXPECT_EQ(first_sequence, Sequence{2561});
  run_release_timeout();
  EXPECT_EQ(read_journal().front().sequence, first_sequence);

  start_service(1);
  commit_days(4);
  EXPECT_GT(read_journal().front().sequence, Sequence{8000});
  ASSERT_TRUE(run_until_current());
  expect_exact_ledgers();
}

TEST_F(TradeJournalTest, ReaderTailsRunningReplica) {
  start_nodes();
  auto reader = TradeJournalReader::open(get_disk(), 0).value();
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(reader.read_events(get_last_sequence() + 1).value().empty());
    commit_trades(kAccount, 1000);
    run_for(5ms);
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
  erase_server(0);
  ASSERT_TRUE(run_until_synced());
  EXPECT_EQ(read_journal(), events_);
}

TEST_F(TradeJournalTest, InstallsBeforeBackfillOnlyIfBothPeersHaveTheEvents) {
  start_nodes();
  commit_trades(kAccount, 3000);
  const ByteBuffer checkpoint = serialize_state(*servers_[0]);
  drop_packets(MessageKind::kRetransmitReply, kReplicaNode);
  erase_server(kReplicaIndex);
  EXPECT_TRUE(try_install(kReplicaIndex, checkpoint));
  erase_server(kReplicaIndex);
  erase_server(2);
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
  commit_days(10);
  servers_[2].reset();
  erase_server(kReplicaIndex);
  install_leader_checkpoint();
  run_for(JournalBuilder::kPeerTimeout);
  ASSERT_TRUE(run_until_synced());
  EXPECT_LT(read_journal().size(), 4000);
}

TEST_F(TradeJournalTest, ToolFetchesRangeAroundCorruptRecordWhichIsThenRepaired) {
  start_nodes();
  commit_old_segments();
  get_disk().add_bad_sector(list_closed_files().front(), 1000);
  start_tool_fetch();
  ASSERT_TRUE(run_tool_fetch());
  EXPECT_EQ(fetched_events_, events_);
  EXPECT_GT(get_metric(kReplicaNode, "trade_journal_read_errors_total"), 0);
  run_for(100ms);
  EXPECT_EQ(read_journal(), events_);
  expect_replica_serves_all_events_alone();
}

TEST_F(TradeJournalTest, ScrubRestoresTheBytesOfEveryDamagedOrLostFile) {
  start_nodes();
  commit_old_segments();
  const std::vector<std::string> names = list_closed_files();
  const auto get_size = [&](std::size_t index) {
    return get_disk().read_file(names[index]).value().size();
  };
  get_disk().corrupt_file(names[0], 20);
  get_disk().corrupt_file(names[2], sizeof(JournalFileHeader) + offsetof(BlockHeader, first));
  get_disk().corrupt_file(names[4], 1000);
  get_disk().corrupt_file(names[6], get_size(6) - 1);
  get_disk().corrupt_file(names[8], get_size(8) - 100);
  get_disk().add_bad_sector(names[10], 0);
  ASSERT_TRUE(get_disk().unlink_file(names[12]));
  get_disk().add_bad_sector(get_disk().corrupt_random_file(".open").value(), 600);
  run_scrub_pass();
  ASSERT_TRUE(run_until_synced());
  run_for(10ms);
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_repairs_total"), 8);
  expect_equal_closed_files();
  EXPECT_EQ(read_journal(), events_);
  expect_replica_serves_all_events_alone();
}

TEST_F(TradeJournalTest, RequestRebuildsAFileAgainWithinOnePassOfTheScrub) {
  start_nodes();
  commit_old_segments();
  for (int count = 1; count <= 2; ++count) {
    get_disk().corrupt_file(list_closed_files().front(), 1000);
    auto reader = TradeJournalReader::open(get_disk(), genesis_.generation).value();
    const auto unreadable_event = std::ranges::find_if(events_, [&](const StreamEvent& event) {
      return reader.find_events(event.sequence, 1).empty();
    });
    ASSERT_NE(unreadable_event, events_.end());
    servers_[kReplicaIndex]->on_read_error(unreadable_event->sequence);
    run_for(300ms);
    EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_repairs_total"), count);
  }
  expect_equal_closed_files();
}

TEST_F(TradeJournalTest, ScrubReadsNewFilesFirstAfterARestart) {
  start_nodes();
  commit_old_segments();
  run_scrub_pass();
  commit_trades(kAccount, 1000);
  ASSERT_TRUE(run_until_synced());
  get_disk().corrupt_file(list_closed_files().back(), 1000);
  start_server(kReplicaIndex);
  install_leader_checkpoint();
  run_tick();
  now_ += JournalRepairer::kScrubDelay;
  run_for(300ms);
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_repairs_total"), 1);
}

TEST_F(TradeJournalTest, EveryEventWithOneIntactCopyIsRestoredAndTheRestIsAHole) {
  config_.replication.segment_bytes = 16 << 10;
  start_nodes();
  commit_old_segments();
  const std::string name = list_closed_files().front();
  JournalFile file{get_disk().open_file(name).value(), {Sequence{}, Sequence{1024}}};
  const std::vector<BlockLocation> blocks{file.list_blocks().begin(), file.list_blocks().end()};
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    for (std::size_t block_index = 0; block_index < blocks.size(); ++block_index) {
      if (block_index != (index == 2 ? 3 : index)) {
        endpoints_[make_sequencer_node(index)].disk.corrupt_file(name, blocks[block_index].offset);
      }
    }
  }
  run_scrub_pass();
  auto reader = TradeJournalReader::open(get_disk(), 0).value();
  for (const StreamEvent& event : events_) {
    const bool is_lost = SequenceRange{Sequence{512}, Sequence{768}}.contains(event.sequence);
    ASSERT_EQ(reader.find_events(event.sequence, 1).empty(), is_lost)
        << to_underlying(event.sequence);
  }
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_lost_events_total"), 256);
  EXPECT_FALSE(servers_[kReplicaIndex]->is_backfilling());
}

TEST_F(TradeJournalTest, ReadErrorsOnEveryDiskDuringAQueryOrAStartLoseNoEvent) {
  config_.replication.segment_bytes = 16 << 10;
  start_nodes();
  commit_trades(kAccount, 1900);  // A closed file, an open one and a tail.
  const auto fail_reads = [](MemoryDisk& disk) { disk.set_read_failure(true); };
  for (const bool fails_at_start : {false, true}) {
    ASSERT_TRUE(run_until_synced());
    restart_from_checkpoint([&](MemoryDisk& disk) { disk.set_read_failure(fails_at_start); });
    run_for(10ms);
    visit_disks(fail_reads);
    for (auto& server : servers_) {
      server->on_read_error(Sequence{1});
      server->on_read_error(get_last_sequence() - 300);
    }
    commit_trades(kAccount, 600);
    run_for(500ms);
    visit_disks([](MemoryDisk& disk) { disk.set_read_failure(false); });
    expect_no_loss_after_more_trades();
  }
}

TEST_F(TradeJournalTest, NoFailedCallOfAStartOnEveryDiskLosesAnEvent) {
  config_.replication.segment_bytes = 16 << 10;
  start_nodes();
  commit_trades(kAccount, 1900);
  ASSERT_TRUE(run_until_synced());
  constexpr std::size_t kCallCount = 100;
  for (std::size_t call_index = 0; call_index < kCallCount; ++call_index) {
    SCOPED_TRACE(call_index);
    // The third failure also defeats the second attempt of a read.
    restart_from_checkpoint(
        [&](MemoryDisk& disk) { disk.fail_calls(call_index / 2, 1 + call_index % 2 * 2); });
    commit_trades(kAccount, 1024);
    ASSERT_TRUE(run_until_synced());
    visit_disks([](MemoryDisk& disk) { disk.fail_calls(0, 0); });
    ASSERT_EQ(read_journal(), events_);
  }
}

TEST_F(TradeJournalTest, ReplicaWithNothingToDiscardInstallsAtOnce) {
  start_nodes();
  commit_trades(kAccount, 3000);
  servers_[2].reset();
  erase_server(kReplicaIndex);
  EXPECT_TRUE(
      servers_[kReplicaIndex]->is_checkpoint_installable(serialize_state(*servers_[0]), false));
}

TEST_F(TradeJournalTest, FailedWriteIsReportedUntilARetryHasSyncedEveryEvent) {
  start_nodes();
  get_disk().set_full(true);
  commit_trades(kAccount, 1000);
  run_for(10ms);
  const auto has_recovered = [&] { return !servers_[kReplicaIndex]->get_write_error(); };
  EXPECT_FALSE(run_until(has_recovered, 500ms));
  EXPECT_FALSE(servers_[kReplicaIndex]->release_checkpoint(get_last_sequence()));
  drop_packets(MessageKind::kRetransmitReply, kReplicaNode);
  get_disk().set_full(false);
  ASSERT_TRUE(run_until(has_recovered));
  get_disk().lose_power();
  EXPECT_EQ(read_journal(), events_);
}

TEST_F(TradeJournalTest, WriteErrorsOnEveryDiskLeaveNoHole) {
  start_nodes();
  for (const auto set_fault : {&MemoryDisk::set_full, &MemoryDisk::set_sync_failure}) {
    const auto set_faults = [&](bool has_fault) {
      for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
        (endpoints_[make_sequencer_node(index)].disk.*set_fault)(has_fault);
      }
    };
    commit_trades(kAccount, 300);
    run_for(10ms);
    set_faults(true);
    commit_trades(kAccount, 10'000);
    run_for(500ms);
    set_faults(false);
    ASSERT_TRUE(run_until([&] { return !servers_[kReplicaIndex]->get_write_error(); }));
    ASSERT_TRUE(run_until_synced());
    ASSERT_EQ(get_metric(kReplicaNode, "trade_journal_lost_events_total"), 0);
    EXPECT_EQ(read_journal(), events_);
    ASSERT_TRUE(run_until_current());
  }
}

TEST_F(TradeJournalTest, ReplicaWithoutRetentionLosesOnlyTheBlockThatItsPeersTrimmed) {
  config_.stream.journal_retention_bytes = 1;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  config_.stream.journal_retention_bytes = 0;
  start_server(kReplicaIndex);
  commit_days(10);
  const std::string name = list_closed_files()[2];
  ASSERT_LT(name, list_closed_files(0).front());
  get_disk().corrupt_file(name, sizeof(JournalFileHeader) + sizeof(BlockHeader));
  run_scrub_pass();
  EXPECT_EQ(JournalCatalog::load_progress(get_disk()).trimmed_sequence, Sequence{});
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_lost_events_total"), 256);
  start_tool_fetch();
  EXPECT_FALSE(run_tool_fetch(200ms));
  EXPECT_EQ(fetcher_->find_lost_range(), (SequenceRange{Sequence{1024}, Sequence{1280}}));
  fetcher_->skip_through(Sequence{1280});
  ASSERT_TRUE(run_tool_fetch());
  EXPECT_EQ(fetched_events_.size(), events_.size() - 256);
}

TEST_F(TradeJournalTest, TrimmedRangeIsFinalOnlyOnceASlowReplicaHasAnswered) {
  config_.stream.journal_retention_bytes = 1;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  config_.stream.journal_retention_bytes = 0;
  start_server(kReplicaIndex);
  commit_days(5);
  get_extra_delay_ = [](const Packet& packet) {
    return packet.destination == kReplicaNode ? Duration{200ms} : Duration{};
  };
  const auto has_result = [&] {
    fetcher_->on_poll(now_);
    return !fetcher_->has_gap() || fetcher_->is_gap_final();
  };
  start_tool_fetch();
  ASSERT_TRUE(run_until(has_result, 10s));
  EXPECT_EQ(fetched_events_, events_);

  servers_[kReplicaIndex].reset();
  run_for(300ms);
  start_tool_fetch();
  ASSERT_TRUE(run_until(has_result));
  EXPECT_TRUE(fetched_events_.empty());
}

TEST_F(TradeJournalTest, ReplicaThatWasDownWhileItsPeersTrimmedHasNoHole) {
  config_.stream.journal_retention_bytes = 20'000;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  commit_days(1);
  servers_[kReplicaIndex].reset();
  commit_days(20);
  const Sequence trimmed_sequence =
      JournalCatalog::load_progress(endpoints_[make_sequencer_node(0)].disk).trimmed_sequence;
  ASSERT_GT(trimmed_sequence, Sequence{2000});
  start_server(kReplicaIndex);
  install_leader_checkpoint();
  ASSERT_TRUE(run_until_synced());
  run_scrub_pass();
  EXPECT_EQ(JournalCatalog::load_progress(get_disk()).trimmed_sequence, trimmed_sequence);
  EXPECT_EQ(LostRanges::load(get_disk()).find_range(trimmed_sequence), std::nullopt);
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_read_errors_total"), 0);
}

TEST_F(TradeJournalTest, ReadErrorsAtEveryStartDoNotTurnTrimmedEventsIntoLostOnes) {
  config_.stream.journal_retention_bytes = 1;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  commit_days(5);
  const Sequence trimmed_sequence = JournalCatalog::load_progress(get_disk()).trimmed_sequence;
  ASSERT_GT(trimmed_sequence, Sequence{});
  restart_from_checkpoint([](MemoryDisk& disk) { disk.set_read_failure(true); });
  run_for(500ms);
  visit_disks([](MemoryDisk& disk) { disk.set_read_failure(false); });
  run_for(1s);
  ASSERT_TRUE(run_until_synced());
  EXPECT_GE(JournalCatalog::load_progress(get_disk()).trimmed_sequence, trimmed_sequence);
  EXPECT_EQ(LostRanges::load(get_disk()).find_range(Sequence{1}), std::nullopt);
}

TEST_F(TradeJournalTest, OpenFileOfATrimmedRangeIsRemoved) {
  config_.stream.journal_retention_bytes = 20'000;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  commit_days(1);
  servers_[kReplicaIndex].reset();
  commit_days(20);
  start_server(kReplicaIndex);
  install_leader_checkpoint();
  commit_days(5);
  ASSERT_TRUE(run_until_synced());
  const auto reader = TradeJournalReader::open(get_disk(), 0).value();
  EXPECT_GT(reader.get_first_sequence(), Sequence{2000});
  EXPECT_EQ(read_journal().back(), events_.back());
}

TEST_F(TradeJournalTest, ReplicaWithAHigherLimitKeepsItsFilesAndItsHoleIsNoDamage) {
  config_.stream.journal_retention_bytes = 1;
  config_.stream.ledger_checkpoint_event_count = 1000;
  start_nodes();
  config_.stream.journal_retention_bytes = 1 << 30;
  start_server(kReplicaIndex);
  commit_days(3);
  servers_[kReplicaIndex].reset();
  commit_days(6);
  start_server(kReplicaIndex);
  install_leader_checkpoint();
  ASSERT_TRUE(run_until_synced());
  for (int count = 0; count < 2; ++count) {
    run_scrub_pass();
    ASSERT_TRUE(run_until_synced());
  }
  EXPECT_EQ(JournalCatalog::load_progress(get_disk()).trimmed_sequence, Sequence{});
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_read_errors_total"), 0);

  const std::uint64_t repair_count = get_metric(kReplicaNode, "trade_journal_repairs_total");
  run_scrub_pass();
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_repairs_total"), repair_count);
}

TEST_F(TradeJournalTest, ScrubFillsAHoleOnceAPeerHasItsEvents) {
  start_nodes();
  commit_old_segments();
  run_for(300ms);
  const std::string name = list_closed_files()[2];
  MemoryDisk& peer_disk = endpoints_[make_sequencer_node(0)].disk;
  const auto image = peer_disk.copy_image();
  const ByteBuffer checkpoint = serialize_state(*servers_[0]);
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    endpoints_[make_sequencer_node(index)].disk.corrupt_file(
        name, sizeof(JournalFileHeader) + sizeof(BlockHeader));
  }
  run_scrub_pass();
  ASSERT_TRUE(run_until_synced());
  ASSERT_EQ(get_metric(kReplicaNode, "trade_journal_lost_events_total"), 256);
  servers_[0].reset();
  peer_disk.restore_image(image);
  start_server(0);
  Bytes remaining = checkpoint;
  servers_[0]->load_state(remaining);
  run_scrub_pass();
  ASSERT_TRUE(run_until_synced());
  EXPECT_EQ(read_journal(), events_);
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_read_errors_total"), 1);
}

TEST_F(TradeJournalTest, TrimmingOnAFullDiskIsRecordedOnceThereIsSpace) {
  start_nodes();
  commit_old_segments();
  servers_[kReplicaIndex].reset();
  JournalCatalog catalog{make_context(kReplicaNode), get_disk(), get_last_sequence() + 1};
  get_disk().set_full(true);
  catalog.trim_files(Sequence{1024}, 1);
  get_disk().set_full(false);
  catalog.retry_failed_io();
  EXPECT_EQ(JournalCatalog::load_progress(get_disk()).trimmed_sequence, Sequence{1024});
}

TEST_F(TradeJournalTest, ReadThatOverlapsARewriteOfTheTailIsNoDamage) {
  start_nodes();
  commit_trades(kAccount, 100);
  run_for(10ms);
  const std::string name = JournalLayout::from_segment_size(config_.replication.segment_bytes)
                               .format_name(Sequence{1}, JournalFileKind::kTail);
  get_disk().set_manual_completion(true);
  commit_trades(kAccount, 1);
  run_for(10ms);
  get_disk().corrupt_file(name, sizeof(BlockHeader));  // As the pending write leaves it midway.
  const AccountRequest request{{.last = Sequence{100}}, kAccount, AccountQuery::kEvents};
  std::optional<RangeStatus> status;
  on_tool_datagram_ = [&](const Datagram& datagram) {
    status = load_value<AccountReply>(datagram.payload).status;
  };
  endpoints_[kToolNode].transport.send(kReplicaNode, MessageKind::kAccountRequest,
                                       to_bytes(request), {});
  ASSERT_TRUE(run_until([&] {
    get_disk().complete_next_operation(DiskQueue::kRead);
    return status.has_value();
  }));
  ASSERT_EQ(status, RangeStatus::kUnavailable);
  get_disk().complete_all_operations();
  get_disk().set_manual_completion(false);
  run_for(10ms);
  EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_read_errors_total"), 0);
}

TEST_F(TradeJournalTest, ReplayThroughAHoleIsUnavailableAndTheLossCountsOnce) {
  start_nodes();
  log_in(kAccount);
  commit_old_segments();
  run_for(300ms);
  const std::string name = list_closed_files()[2];
  const ByteBuffer checkpoint = serialize_state(*servers_[0]);
  const MatchNumber last_match = events_.back().get_body<TradeReport>().match_number;
  const std::array positions{ExecutionPosition{last_match, 10'000, 10'000}};
  for (const std::uint64_t tag : {0, 2}) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      ASSERT_TRUE(endpoints_[make_sequencer_node(index)].disk.unlink_file(name));
      start_server(index);
      Bytes remaining = checkpoint;
      servers_[index]->load_state(remaining);
    }
    RecordingGateway& gateway = *gateways_[0];
    gateway.subscriber.replay_day_executions(tag, kAccount, get_last_sequence(), 1, positions);
    gateway.subscriber.replay_missed_executions(tag + 1, kAccount, get_last_sequence(), positions,
                                                {});
    ASSERT_TRUE(run_until([&] { return gateway.executions.size() == tag + 2; }));
    EXPECT_EQ(gateway.executions.at(tag), std::nullopt);
    EXPECT_EQ(gateway.executions.at(tag + 1), std::nullopt);
    ASSERT_TRUE(run_until_synced());
    EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_lost_events_total"), 512);
  }
}

TEST_F(TradeJournalTest, ScrubRecordsTheDayStartsOfCopiedFiles) {
  start_nodes();
  commit_days(3);
  erase_server(kReplicaIndex);
  install_leader_checkpoint();
  ASSERT_TRUE(run_until_synced());
  run_scrub_pass();
  servers_[kReplicaIndex].reset();
  const JournalCatalog catalog{make_context(kReplicaNode), get_disk(), get_last_sequence() + 1};
  EXPECT_EQ(catalog.find_next_day_start(Sequence{1}), Sequence{1001});
  EXPECT_EQ(catalog.get_last_day_start(), Sequence{2001});
}

TEST_F(TradeJournalTest, BackfillOfSingleEventsRecordsTheDayStarts) {
  start_nodes();
  commit_days(3);
  erase_server(kReplicaIndex);
  drop_packets(kJournalCopyReplyKind, kReplicaNode);
  install_leader_checkpoint();
  ASSERT_TRUE(run_until_synced());
  servers_[kReplicaIndex].reset();
  const JournalCatalog catalog{make_context(kReplicaNode), get_disk(), get_last_sequence() + 1};
  EXPECT_EQ(catalog.find_next_day_start(Sequence{1}), Sequence{1001});
  EXPECT_EQ(catalog.get_last_day_start(), Sequence{2001});
}

TEST_F(TradeJournalTest, BackwardLookupsStartAtAnySequence) {
  start_nodes();
  for (const std::size_t other_count : {3, 2000, 1, 700, 40}) {
    commit_trades(kOtherAccount, other_count);
    commit_trades(kAccount, 1 + random_() % 300);
  }
  commit_trades(kOtherAccount, 100);
  ASSERT_TRUE(run_until_synced());
  auto reader = TradeJournalReader::open(get_disk(), 0).value();
  for (Sequence last{1}; last <= get_last_sequence(); last = last + 7) {
    AccountLookup change_lookup{kAccount, {.last = last}};
    AccountLookup event_lookup = change_lookup;
    while (!change_lookup.unread_range.is_empty()) {
      change_lookup.read_change(reader);
      ASSERT_FALSE(change_lookup.has_read_error);
    }
    while (!event_lookup.unread_range.is_empty() && event_lookup.events.empty()) {
      event_lookup.read_last_event(reader);
      ASSERT_FALSE(event_lookup.has_read_error);
    }
    const AccountLedger ledger = compute_ledger(kAccount, last);
    ASSERT_EQ(change_lookup.change.filled, ledger.filled);
    ASSERT_EQ(event_lookup.events.empty() ? Sequence{} : event_lookup.events.front().sequence,
              ledger.last_sequence);
  }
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
