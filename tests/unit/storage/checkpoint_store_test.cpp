#include "storage/checkpoint_store.h"

#include "storage_test_helpers.h"
#include "support/memory_disk.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

class CheckpointStoreTest : public testing::Test {
 protected:
  void save_checkpoints(std::initializer_list<std::uint64_t> indexes) {
    for (const std::uint64_t index : indexes) {
      ASSERT_TRUE(store_.save(index, make_payload(index)));
    }
  }

  void restart_and_expect_checkpoint(std::uint64_t expected_index) {
    disk_.lose_power();
    store_ = {disk_, "state", 1};
    const Checkpoint checkpoint = get_value(store_.load_newest()).value();
    EXPECT_EQ(checkpoint.index, expected_index);
    EXPECT_EQ(checkpoint.payload, make_payload(expected_index));
  }

  static std::string get_name(int index) { return fmt::format("state-{:020}.checkpoint", index); }

  MemoryDisk disk_;
  CheckpointStore store_{disk_, "state", 1};
};

TEST_F(CheckpointStoreTest, KeepsTheNewestTwo) {
  EXPECT_FALSE(get_value(store_.load_newest()));
  save_checkpoints({10, 20, 30});
  restart_and_expect_checkpoint(30);
  EXPECT_EQ(store_.get_fallback_index(), 20);
  EXPECT_THAT(get_value(disk_.list_files()), ElementsAre(get_name(20), get_name(30)));
}

TEST_F(CheckpointStoreTest, FallsBackAndThenReplacesTheCorruptCheckpoint) {
  save_checkpoints({10, 20});
  const MemoryDisk::Image image = disk_.copy_image();
  for (const std::size_t offset : {0, 4, 8, 16, 24, 123}) {
    disk_.restore_image(image);
    disk_.corrupt_file(get_name(20), offset);
    restart_and_expect_checkpoint(10);
    EXPECT_EQ(store_.get_corrupt_count(), 1);
  }
  save_checkpoints({30});
  EXPECT_THAT(get_value(disk_.list_files()), ElementsAre(get_name(10), get_name(30)));
}

TEST_F(CheckpointStoreTest, IncompleteSaveChangesNothing) {
  save_checkpoints({10, 20});
  disk_.set_manual_completion(true);
  save_checkpoints({30});
  EXPECT_FALSE(store_.save(40, make_payload(40)));
  EXPECT_EQ(store_.get_newest_index(), 20);
  EXPECT_EQ(store_.get_fallback_index(), 10);
  restart_and_expect_checkpoint(20);
}

TEST_F(CheckpointStoreTest, FailedSaveChangesNothingAndCanBeRepeated) {
  save_checkpoints({10, 20});
  disk_.set_sync_failure(true);
  save_checkpoints({30, 30});
  EXPECT_TRUE(store_.get_error());
  EXPECT_EQ(store_.get_newest_index(), 20);
  EXPECT_THAT(get_value(disk_.list_files()), ElementsAre(get_name(10), get_name(20)));
  disk_.set_sync_failure(false);
  save_checkpoints({30});
  EXPECT_FALSE(store_.get_error());
  EXPECT_EQ(store_.get_fallback_index(), 20);
  restart_and_expect_checkpoint(30);
}

TEST_F(CheckpointStoreTest, BadSectorFallsBackLikeCorruption) {
  save_checkpoints({10, 20});
  disk_.add_bad_sector(get_name(20), 0);
  restart_and_expect_checkpoint(10);
}

TEST_F(CheckpointStoreTest, SaveWithALowerIndexSupersedesHigherOnes) {
  save_checkpoints({10, 20, 5});
  restart_and_expect_checkpoint(5);
}

TEST_F(CheckpointStoreTest, RefusesAnotherVersion) {
  save_checkpoints({10});
  EXPECT_EQ(get_error_message(read_newest_checkpoint(disk_, "state", 2)),
            get_name(10) + " has format version 1, expected 2");
}

}  // namespace
}  // namespace kestrel
