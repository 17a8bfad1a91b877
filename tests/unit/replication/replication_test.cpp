#include "replication/committed_log_reader.h"
#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

class ReplicationTest : public RunningGroupTest {
 protected:
  void stop_load() {
    proposal_probability = 0;
    run_for(100ms);
  }

  /// Proposes one command and runs the step that sends it.
  void send_command() {
    ASSERT_TRUE(get_replica(0).propose(0, to_bytes(draw_below(UINT64_MAX)), read_clocks(0)));
    run_step();
  }

  std::uint64_t get_applied_count(std::uint8_t index) {
    return hosts[index].process->state_machine.get_command_count();
  }
};

TEST_F(ReplicationTest, BackupAppliesBeforeTheLeaderHasItsAck) {
  stop_load();
  const std::uint64_t initial_count = history.size();
  send_command();
  run_step();
  EXPECT_EQ(get_applied_count(0), initial_count);
  EXPECT_EQ(get_applied_count(1), initial_count + 1);
}

TEST_F(ReplicationTest, EachBatchCostsTwoPreparesAndTwoAcks) {
  stop_load();
  send_command();
  const std::uint64_t initial_count = datagram_count;
  for (int batch = 0; batch < 100; ++batch) {
    send_command();
  }
  // Each backup also gets a heartbeat and a context entry in each interval.
  const auto interval_count = 100 * kStep / config.replication.heartbeat_interval;
  EXPECT_EQ(datagram_count - initial_count, 400 + 4 * interval_count);
}

TEST_F(ReplicationTest, GapIsRepairedInOneRoundTrip) {
  stop_load();
  const std::uint64_t initial_count = history.size();
  const std::uint64_t initial_retransmit_count = get_total("retransmits");
  hosts[0].is_link_cut[1] = true;
  send_command();
  heal_network();
  send_command();
  run_for(3 * kStep);
  EXPECT_EQ(get_applied_count(1), initial_count + 2);
  EXPECT_EQ(get_total("retransmits"), initial_retransmit_count + 1);
}

TEST_F(ReplicationTest, LeaderWithoutAcksRefusesProposalsAndAppliesNone) {
  stop_load();
  isolate_replica(0);
  hosts[0].disk.set_manual_completion(false);
  const std::uint64_t initial_count = history.size();
  const ByteBuffer command(Replica::get_max_command_size(config));
  std::size_t accepted_bytes = 0;
  while (get_replica(0).propose(0, command, read_clocks(0))) {
    accepted_bytes += command.size();
    ASSERT_LT(accepted_bytes, replication::get_max_unapplied_bytes(config));
  }
  run_for(1s);
  EXPECT_EQ(history.size(), initial_count);
}

TEST_F(ReplicationTest, CheckpointIsStoredOnlyAfterItsRelease) {
  Process& process = *hosts[1].process;
  process.state_machine.is_releasable = false;
  run_for(100ms);
  const std::uint64_t initial_count = process.metrics.get_value("replication_checkpoints_total");
  run_for(1s);
  EXPECT_EQ(process.metrics.get_value("replication_checkpoints_total"), initial_count);
  process.state_machine.is_releasable = true;
  run_for(20ms);
  EXPECT_GT(process.metrics.get_value("replication_checkpoints_total"), initial_count);
}

TEST_F(ReplicationTest, LargeCheckpointIsSkippedUntilItsBufferIsPrepared) {
  Process& process = *hosts[1].process;
  const auto run_until_counted = [&](const char* name) {
    const std::uint64_t initial_count = process.metrics.get_value(name);
    return run_until([&] { return process.metrics.get_value(name) > initial_count; }, 2s);
  };
  ASSERT_TRUE(run_until_counted("replication_checkpoints_total"));
  const std::size_t initial_save_count = process.state_machine.save_count;
  process.state_machine.estimated_size = 2 << 20;
  hosts[1].disk_completion_probability = 0;
  ASSERT_TRUE(run_until_counted("replication_skipped_checkpoints_total"));
  EXPECT_EQ(process.state_machine.save_count, initial_save_count);
  hosts[1].disk_completion_probability = 0.6;
  EXPECT_TRUE(run_until_counted("replication_checkpoints_total"));
}

TEST_F(ReplicationTest, DiskUsageStaysBoundedWhileABackupIsDown) {
  kill_replica(2);
  for (int second = 0; second < 10; ++second) {
    run_for(1s);
    EXPECT_LT(hosts[0].disk.get_used_bytes(), 10 * config.replication.checkpoint_interval_bytes);
  }
}

TEST_F(ReplicationTest, DivergedReplicaLeavesTheGroupUntilItsDiskIsReplaced) {
  hosts[0].process->state_machine.has_diverged = true;
  run_for(1s);
  EXPECT_THAT(get_states(), ElementsAre("failed", "leader", "backup"));
  kill_replica(0);
  start_replica(0);
  run_step();
  EXPECT_EQ(get_state(0), "failed");
  replace_host(0);
  start_replica(0);
  EXPECT_TRUE(run_until_healthy());
}

TEST_F(ReplicationTest, ReplicaStopsAtAnUnknownCommandUntilItsBuildKnowsIt) {
  constexpr CommandTag kNewTag = 99;
  get_chain(2).unknown_tag = kNewTag;
  ASSERT_TRUE(get_replica(0).propose(kNewTag, to_bytes(kNewTag), read_clocks(0)));
  const std::uint64_t index = get_replica(0).get_log().get_last_index();
  run_for(1s);
  EXPECT_THAT(get_states(), ElementsAre("leader", "backup", "failed"));
  EXPECT_LE(get_replica(2).get_applied_index(), index);
  kill_replica(2);
  start_replica(2);
  EXPECT_TRUE(run_until_healthy());
  EXPECT_EQ(get_total("digest_mismatches"), 0);
}

TEST_F(ReplicationTest, MalformedAndForeignDatagramsAreCountedAndIgnored) {
  const replication::Status status{.view = 99};
  const std::uint32_t unknown_tag = 99;
  const NodeId peer = make_sequencer_node(1);
  const std::pair<NodeId, Bytes> datagrams[] = {{peer, {}},
                                                {peer, to_bytes(unknown_tag)},
                                                {peer, to_bytes(status).first(sizeof(status) - 1)},
                                                {make_engine_node({}, 1), to_bytes(status)}};
  for (const auto& [source, payload] : datagrams) {
    get_replica(0).on_datagram({source, MessageKind::kReplication, payload}, {});
  }
  EXPECT_EQ(get_total("malformed_datagrams"), std::size(datagrams));
  EXPECT_TRUE(get_replica(0).is_leader());
}

TEST_F(ReplicationTest, ReaderReportsATrimmedEntry) {
  auto reader = CommittedLogReader::open(hosts[1].disk);
  EXPECT_THAT(reader->read_next_entry().error().message, testing::HasSubstr("trimmed"));
  reader->seek_to_index(reader->get_first_index());
  EXPECT_TRUE(reader->read_next_entry().value().has_value());
}

TEST(CommittedLogReaderTest, ReturnsExactlyTheCommittedCommandsAcrossATruncation) {
  SimulatedGroup group;
  group.config.replication.checkpoint_interval_bytes = UINT64_MAX;
  auto reader = CommittedLogReader::open(group.hosts[0].disk);
  HashChain chain{group.history};
  chain.long_command_step_count = 0;
  const auto tail_log = [&] {
    for (int step = 0; step < 400; ++step) {
      group.run_step();
      while (const auto entry = reader->read_next_entry().value()) {
        if (entry->kind == EntryKind::kCommand) {
          ASSERT_LT(chain.get_command_count(), group.history.size());
          EXPECT_TRUE(chain.apply_command(entry->command, entry->time));
        }
      }
    }
  };
  group.start_missing_replicas();
  tail_log();
  group.isolate_replica(0);
  tail_log();
  group.heal_network();
  tail_log();
  group.proposal_probability = 0;
  tail_log();
  EXPECT_EQ(group.get_total("truncations"), 1);
  EXPECT_EQ(chain.get_command_count(), group.history.size());
}

TEST(FsyncReplicationTest, ResponderChangesOnlyAfterALongSync) {
  SimulatedGroup group{Durability::kFsync};
  group.start_missing_replicas();
  group.run_for(1s);
  const auto has_changed = [&] { return group.get_replica(2).is_responder(); };
  ASSERT_FALSE(has_changed());
  group.hosts[1].is_disk_stalled = true;
  EXPECT_FALSE(group.run_until(has_changed, 15ms));
  EXPECT_TRUE(group.run_until(has_changed, 35ms));
}

}  // namespace
}  // namespace kestrel
