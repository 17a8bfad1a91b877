#include "record/record_repair.h"

#include <gtest/gtest.h>

#include "replication/durable_state.h"
#include "storage/checksummed_file.h"
#include "support/memory_disk.h"
#include "support/scratch_files.h"

namespace kestrel::record {
namespace {

/// A replica of 0.4.0.
class OldPeer final : public RecordPeer {
 public:
  Result<std::vector<FileExtent>> list_files(std::uint8_t, std::uint64_t) override {
    return std::vector<FileExtent>{};
  }
  Result<> copy_file(std::uint8_t, std::uint64_t, const FileExtent&, File&) override {
    return make_error("no such file");
  }
  Result<std::optional<ArchiveManifest>> fetch_manifest(std::uint8_t) override {
    return make_error("no such route");
  }
  Result<std::vector<std::uint64_t>> list_candidate_ids(std::uint8_t) override {
    return make_error("no such route");
  }
  Result<std::uint64_t> fetch_archived_size() override { return archived_size; }

  std::uint64_t archived_size = 0;
};

using OldPeerTest = ScratchFilesTest;

TEST_F(OldPeerTest, OnlyANewReplicaNeedsEarlierGenerationsArchives) {
  Deployment deployment;
  deployment.record.archive_directory = directory_ / "archive";
  NodeConfig node;
  node.data_directory = directory_;
  const Genesis genesis{.generation = 1};
  Metrics metrics;
  RecordStore store{deployment, node, genesis, metrics};
  OldPeer peer;
  EXPECT_TRUE(has_archives_of_old_peer(store, genesis, peer, /*has_filling_flag=*/false));
  EXPECT_FALSE(has_archives_of_old_peer(store, genesis, peer, /*has_filling_flag=*/true));
  peer.archived_size = 1;
  EXPECT_FALSE(has_archives_of_old_peer(store, genesis, peer, /*has_filling_flag=*/false));
}

TEST(FillingFlagTest, LastsFromAnEmptyStartUntilItIsCleared) {
  MemoryDisk disk;
  EXPECT_EQ(initialize_filling_flag(disk), true);
  ASSERT_TRUE(replace_checksummed_file(disk, "replica.state", /*version=*/5,
                                       to_bytes(replication::DurableState::Record{})));
  disk.lose_power(PowerLossMode::kDiscard);
  EXPECT_EQ(initialize_filling_flag(disk), true);
  ASSERT_TRUE(clear_filling_flag(disk));
  EXPECT_EQ(initialize_filling_flag(disk), false);
}

}  // namespace
}  // namespace kestrel::record
