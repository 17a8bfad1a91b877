#include "stream_fixture.h"

namespace kestrel {
namespace {

/// Replica 1 has lost its disk and installed a checkpoint.
class JournalCopyTest : public StreamFixture {
 protected:
  static constexpr NodeId kReplicaNode = make_sequencer_node(1);
  static constexpr std::size_t kFileEventCount = 1 << 15;
  static constexpr std::size_t kFileCount = 4;

  void SetUp() override {
    config_.replication.segment_bytes = 16 * kFileEventCount;
    backup_role_ = StreamRole::kCurrentBackup;
    start_nodes();
    commit_trades(kAccount, kFileCount * kFileEventCount + 100);
    run_for(200ms);
    should_drop_ = [this](const Packet& packet) {
      if (packet.kind == kJournalCopyReplyKind) {
        sent_sizes_[packet.source.replica_index] += packet.payload.size();
      }
      return false;
    };
    erase_server(1);
    const ByteBuffer checkpoint = serialize_state(*servers_[0]);
    Bytes remainder = checkpoint;
    servers_[1]->load_state(remainder);
  }

  [[nodiscard]] MemoryDisk::Image read_closed_files(std::uint8_t index) {
    MemoryDisk::Image files = endpoints_[make_sequencer_node(index)].disk.copy_image();
    std::erase_if(files, [](const auto& file) { return !file.first.ends_with(".segment"); });
    return files;
  }

  /// Returns how long the backfill took.
  Duration expect_copies_of(std::uint8_t index) {
    const MonotonicTime start_time = now_;
    EXPECT_TRUE(run_until([&] { return !servers_[1]->is_backfilling(); }, 5s));
    const MemoryDisk::Image files = read_closed_files(1);
    EXPECT_EQ(files.size(), kFileCount);
    EXPECT_TRUE(files == read_closed_files(index));
    std::size_t size = 0;
    for (const auto& [name, content] : files) {
      size += content.size();
    }
    EXPECT_EQ(get_metric(kReplicaNode, "trade_journal_copied_bytes_total"), size);
    return now_ - start_time;
  }

  std::array<std::size_t, kReplicaCount> sent_sizes_{};
};

TEST_F(JournalCopyTest, FilesComeUnchangedFromThePeerThatDoesNotLead) {
  expect_copies_of(2);
  EXPECT_GT(sent_sizes_[2], 3 * sent_sizes_[0]);
}

TEST_F(JournalCopyTest, LossReorderingAndDuplicatesChangeNothing) {
  loss_rate_ = 0.05;
  duplicate_rate_ = 0.05;
  jitter_ = 1ms;
  expect_copies_of(2);
}

TEST_F(JournalCopyTest, LeaderSuppliesTheFilesWhileTheBackupIsDown) {
  servers_[2].reset();
  expect_copies_of(0);
}

TEST_F(JournalCopyTest, CorruptFileIsCopiedFromTheOtherPeer) {
  const auto [name, content] = *read_closed_files(2).begin();
  endpoints_[make_sequencer_node(2)].disk.corrupt_file(name, content.size() / 2);
  expect_copies_of(0);
}

TEST_F(JournalCopyTest, CopyIsSlowWhileTheLogCatchesUp) {
  backup_role_ = StreamRole::kNone;
  const Duration duration = expect_copies_of(2);
  EXPECT_GT(duration, get_metric(kReplicaNode, "trade_journal_copied_bytes_total") * 30ns);
}

}  // namespace
}  // namespace kestrel
