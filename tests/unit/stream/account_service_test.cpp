#include "stream_fixture.h"

namespace kestrel {
namespace {

class AccountServiceTest : public StreamFixture {
 protected:
  static constexpr NodeId kServiceNode = make_account_service_node(0);
  static constexpr std::uint32_t kAccountCount = 1000;

  void SetUp() override {
    config_.stream.ledger_checkpoint_event_count = 2000;
    config_.stream.journal_retention_bytes = 1;
    start_nodes(kAccountCount);
    commit_batches();
  }

  void commit_random_trades(int count) {
    for (int index = 0; index < count; ++index) {
      commit_trades(AccountId(random_() % kAccountCount), 1);
    }
  }
  void commit_batches() {
    for (int batch_index = 0; batch_index < 9; ++batch_index) {
      commit_random_trades(999);
      commit_market_open(++day_number_);
      run_for(200ms);
    }
  }
  void restart_service(std::uint64_t expected_transfer_count) {
    start_service(0);
    ASSERT_TRUE(run_until_current());
    expect_exact_ledgers();
    EXPECT_EQ(get_metric(kServiceNode, "ledger_transfers_total"), expected_transfer_count);
  }
  void erase_services() {
    for (const std::uint16_t index : {0, 1}) {
      services_[index].reset();
      endpoints_[make_account_service_node(index)].disk.erase_files();
      start_service(index);
    }
  }
  Sequence get_trimmed_sequence(std::uint8_t index) {
    return JournalCatalog::load_progress(get_server_disk(index)).trimmed_sequence;
  }
  void restart_server(std::uint8_t index) {
    const ByteBuffer checkpoint = serialize_state(*servers_[index]);
    Bytes remaining = checkpoint;
    start_server(index);
    servers_[index]->load_state(remaining);
  }
  MemoryDisk& get_server_disk(std::uint8_t index) {
    return endpoints_[make_sequencer_node(index)].disk;
  }
  MemoryDisk& get_disk() { return endpoints_[kServiceNode].disk; }

  std::uint32_t day_number_ = 1;
};

TEST_F(AccountServiceTest, RestartsFromItsCheckpointWithoutItsPeer) {
  services_[1].reset();
  restart_service(0);
}

TEST_F(AccountServiceTest, FallsBackFromCorruptCheckpointWithoutItsPeer) {
  services_[1].reset();
  get_disk().corrupt_file(get_disk().list_files().value().back(), 1000);
  restart_service(0);
}

TEST_F(AccountServiceTest, ReadsItsCheckpointAgainAfterAnErrorWithoutItsPeer) {
  services_[1].reset();
  commit_random_trades(5000);  // The replicas' memory then lacks the first events.
  should_drop_ = [](const Packet& packet) { return packet.kind == MessageKind::kLedgerTransfer; };
  get_disk().set_read_failure(true);
  start_service(0);
  run_for(2s);
  EXPECT_FALSE(services_[0]->is_ready());
  get_disk().set_read_failure(false);
  ASSERT_TRUE(run_until([&] { return services_[0]->is_ready(); }, 3s));
  EXPECT_EQ(services_[0]->get_applied_sequence(), get_last_sequence());
}

TEST_F(AccountServiceTest, CopiesFromPeerWhenJournalNoLongerReachesOldDisk) {
  const MemoryDisk::Image old_image = get_disk().copy_image();
  commit_batches();
  get_disk().restore_image(old_image);
  restart_service(1);
}

TEST_F(AccountServiceTest, ServicesThatBothLoseTheirDisksCopyASequencersBackup) {
  backup_role_ = StreamRole::kCurrentBackup;
  loss_rate_ = 0.05;
  for (std::uint32_t round = 0; round < 3; ++round) {
    for (int count = 0; count < 2000; ++count) {  // The backup's pages have different sequences.
      commit_random_trades(3);
      if (count % 500 == 0) {
        commit_market_open(++day_number_);
        commit_event(make_event(EventType::kAccountCreated, AccountId{kAccountCount + day_number_},
                                Transfer{}));
      }
      run_for(500us);
    }
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      ASSERT_GT(get_trimmed_sequence(index), Sequence{});
      servers_[index]->on_stop();
      restart_server(index);  // Its memory then has no trimmed event.
    }
    erase_services();
    ASSERT_TRUE(run_until_current(5s));
    expect_exact_ledgers();
  }
}

TEST_F(AccountServiceTest, JournalIsNotTrimmedBeyondTheLedgerBackup) {
  should_drop_ = [](const Packet& packet) { return packet.kind == MessageKind::kLedgerTransfer; };
  commit_batches();
  commit_batches();
  const Sequence sequence{get_metric(make_sequencer_node(0), "ledger_backup_sequence")};
  EXPECT_LE(get_trimmed_sequence(0), sequence);
  should_drop_ = nullptr;
  commit_batches();
  EXPECT_GT(get_trimmed_sequence(0), sequence);
}

TEST_F(AccountServiceTest, TrimmedJournalWithoutAnIntactLedgerBackupGetsOne) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    servers_[index]->on_stop();
    if (index == 0) {
      get_server_disk(index).corrupt_file("ledgers.backup", 100);
    } else {
      ASSERT_TRUE(get_server_disk(index).unlink_file("ledgers.backup"));
    }
    restart_server(index);
  }
  run_for(2s);
  erase_services();
  ASSERT_TRUE(run_until_current(5s));
  expect_exact_ledgers();
}

TEST_F(AccountServiceTest, LedgerBackupThatCannotBeWrittenDoesNotFillTheDisk) {
  get_server_disk(0).set_sync_failure_for("ledgers.backup");
  const Sequence sequence{get_metric(make_sequencer_node(0), "ledger_backup_sequence")};
  commit_batches();
  EXPECT_GT(get_trimmed_sequence(0), sequence);
  get_server_disk(0).set_sync_failure(false);
  run_for(6s);
  EXPECT_GE(Sequence{get_metric(make_sequencer_node(0), "ledger_backup_sequence")},
            get_trimmed_sequence(0));
}

TEST_F(AccountServiceTest, EmptyDiskLeavesAPeerThatRetentionHasPassed) {
  config_.account_service_count = 3;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    restart_server(index);
  }
  const NodeId stale_service = make_account_service_node(2);  // The first that service 0 asks.
  start_service(2);
  ASSERT_TRUE(run_until([&] { return services_[2]->is_ready(); }));
  should_drop_ = [&](const Packet& packet) {
    return (packet.source.role == Role::kSequencer && packet.destination == stale_service) ||
           (packet.source == stale_service && packet.destination.role == Role::kSequencer);
  };
  for (const MonotonicTime end = now_ + SubscriberTable::kReleaseTimeout; now_ < end; now_ += 1s) {
    run_tick();
  }
  commit_batches();
  ASSERT_GT(JournalCatalog::load_progress(endpoints_[make_sequencer_node(1)].disk).trimmed_sequence,
            services_[2]->get_applied_sequence());
  get_disk().erase_files();
  restart_service(2);
}

TEST_F(AccountServiceTest, AddedServicesSplitTheAccountsAlthoughTheJournalIsTrimmed) {
  config_.account_service_count = 4;
  config_.stream.fanout = StreamFanout::kPartitioned;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    restart_server(index);
  }
  const Sequence trimmed_sequence = get_trimmed_sequence(1);
  ASSERT_GT(trimmed_sequence, Sequence{});
  for (const std::uint16_t index : {0, 1}) {
    start_service(index);
    start_gateway(index);
  }
  start_service(2);
  commit_batches();
  EXPECT_EQ(get_trimmed_sequence(1), trimmed_sequence) << "shard 1 has only one copy";

  start_service(3);
  loss_rate_ = 0.02;
  commit_event(make_event(EventType::kAccountCreated, AccountId{kAccountCount + 1}, Transfer{}));
  commit_batches();
  EXPECT_GT(get_trimmed_sequence(1), trimmed_sequence);
  for (std::size_t index = 0; index < services_.size(); ++index) {
    ASSERT_TRUE(run_until([&] {
      return services_[index]->is_ready() &&
             services_[index]->get_applied_sequence() == get_last_sequence();
    }));
    EXPECT_EQ(services_[index]->get_ledger_table().get_ledgers().size(),
              kAccountCount / 2 + index % 2);
  }
  services_[0].reset();
  services_[3].reset();
  log_in(kAccount);
  log_in(kOtherAccount);
  expect_exact_ledgers();
}

TEST_F(AccountServiceTest, ShardThatReturnsLoadsTheNewerCheckpointOfAllAccounts) {
  config_.account_service_count = 4;
  start_service(0);
  services_[0]->on_stop();
  CheckpointStore shard_store{get_disk(), "shard0of2.ledgers", 3};
  ByteBuffer payload;
  append_value(payload, StreamPosition{});
  shard_store.save(24, payload);  // From an earlier time with four services.
  start_service(0);
  EXPECT_GT(services_[0]->get_applied_sequence(), Sequence{2000});
}

TEST_F(AccountServiceTest, EmptyDiskCopiesExactStateFromPeerThatKeepsChanging) {
  get_disk().erase_files();
  start_service(0);
  loss_rate_ = 0.05;
  std::uint32_t account_count = kAccountCount;
  ASSERT_TRUE(run_until([&] {
    commit_random_trades(20);
    commit_event(make_event(EventType::kAccountCreated, AccountId{account_count++}, Transfer{}));
    return services_[0]->is_ready();
  }));
  expect_exact_ledgers();
  ASSERT_TRUE(run_until_current());
  EXPECT_TRUE(std::ranges::equal(services_[0]->get_ledger_table().get_ledgers(),
                                 services_[1]->get_ledger_table().get_ledgers()));
  EXPECT_EQ(get_metric(kServiceNode, "ledger_transfers_total"), 1);
}

TEST_F(AccountServiceTest, CopiedLedgersAreDurableOnceTheServiceIsHealthy) {
  config_.stream.ledger_checkpoint_event_count = 1'000'000;
  get_disk().erase_files();
  get_disk().set_manual_completion(true);
  restart_service(1);
  const auto is_healthy = [&] {
    return std::string_view{endpoints_[kServiceNode].metrics.get_state()} == "ready";
  };
  EXPECT_FALSE(run_until(is_healthy, 200ms));
  get_disk().complete_all_operations();
  ASSERT_TRUE(run_until(is_healthy));
  services_[0].reset();
  services_[1].reset();
  get_disk().lose_power();
  restart_service(1);
}

TEST_F(AccountServiceTest, AnswersNothingUntilItHasCaughtUp) {
  services_[1].reset();
  drop_packets(MessageKind::kRetransmitReply, kServiceNode);
  start_service(0);
  gateways_[0]->subscriber.load_ledger(kAccount);
  const auto is_loaded = [&] { return !gateways_[0]->loaded_ledgers.empty(); };
  EXPECT_FALSE(run_until(is_loaded));
  EXPECT_STREQ(endpoints_[kServiceNode].metrics.get_state(), "recovering");
  should_drop_ = {};
  EXPECT_TRUE(run_until(is_loaded));
  EXPECT_STREQ(endpoints_[kServiceNode].metrics.get_state(), "ready");
}

TEST_F(AccountServiceTest, AnswersALinkProbeWhileItRecovers) {
  services_[1].reset();
  drop_packets(MessageKind::kRetransmitReply, kServiceNode);
  start_service(0);
  std::optional<SnapshotReply> reply;
  on_tool_datagram_ = [&](const Datagram& datagram) {
    reply = load_value<SnapshotReply>(datagram.payload);
  };
  endpoints_[kToolNode].transport.send(kServiceNode, MessageKind::kSnapshotRequest,
                                       to_bytes(SnapshotRequest{now_}), {});
  ASSERT_TRUE(run_until([&] { return reply.has_value(); }));
  EXPECT_FALSE(reply->is_ready);
  EXPECT_STREQ(endpoints_[kServiceNode].metrics.get_state(), "recovering");
}

TEST_F(AccountServiceTest, CatchesUpAtTwiceTheOpeningRateOverSlowLossyNetwork) {
  services_[0].reset();
  services_[1].reset();
  commit_random_trades(200'000);
  run_for(1ms);
  start_service(0);
  latency_ = 1ms;
  loss_rate_ = 0.01;
  const auto has_caught_up = [&] {
    commit_random_trades(120);  // 2.4 million a second.
    return get_last_sequence() - services_[0]->get_applied_sequence() < 20'000;
  };
  EXPECT_TRUE(run_until(has_caught_up, 200ms));
  expect_exact_ledgers();
}

TEST_F(AccountServiceTest, ToolPagesThroughAllLedgersOfTheSurvivingService) {
  services_[1].reset();
  LedgerTransfer transfer{make_context(kToolNode), 0, Sequence{}};
  std::optional<LedgerCopy> copy;
  on_tool_datagram_ = [&](const Datagram& datagram) {
    copy = copy ? copy : transfer.on_reply(datagram, now_);
  };
  ASSERT_TRUE(run_until([&] {
    transfer.on_poll(now_);
    return copy.has_value();
  }));
  EXPECT_EQ(copy->first_sequence, get_last_sequence());
  EXPECT_TRUE(std::ranges::equal(copy->ledgers, services_[0]->get_ledger_table().get_ledgers()));
}

}  // namespace
}  // namespace kestrel
