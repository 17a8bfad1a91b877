#include "storage/checkpoint_store.h"

#include <random>

#include "storage/compressed_payload.h"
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

TEST_F(CheckpointStoreTest, CompressesOnlyOnceRelease041IsActive) {
  SharedBuffer payload = std::make_shared<const ByteBuffer>(make_payload(1, 100'000));
  ASSERT_TRUE(store_.save(10, RuleVersion::kRelease040, [&] { return payload; }));
  ASSERT_TRUE(store_.save(20, RuleVersion::kRelease041, [&] { return payload; }));
  const MemoryDisk::Image image = disk_.copy_image();
  EXPECT_EQ(image.at(get_name(10)), encode_checksummed_file(1, *payload));
  EXPECT_LT(image.at(get_name(20)).size(), payload->size() / 10);
  const Checkpoint checkpoint = get_value(store_.load_newest()).value();
  EXPECT_EQ(std::tuple(checkpoint.index, checkpoint.version), std::tuple(20, 1));
  EXPECT_EQ(checkpoint.payload, *payload);
  EXPECT_EQ(get_error_message(read_newest_checkpoint(disk_, "state", 2)),
            get_name(20) + " has format version 1, expected 2");
  for (std::size_t offset = 0; offset < image.at(get_name(20)).size(); ++offset) {
    disk_.restore_image(image);
    disk_.corrupt_file(get_name(20), offset);
    ASSERT_EQ(get_value(read_newest_checkpoint(disk_, "state", 1)).value().index, 10) << offset;
  }
}

TEST(CompressedPayloadTest, RestoresAnyPayload) {
  std::mt19937_64 random{1};
  for (const std::size_t size : {0, 1, 1000, (1 << 20) - 1, 1 << 20, (1 << 20) + 1, 3'000'000}) {
    for (const unsigned value_count : {1, 3, 256}) {
      ByteBuffer payload(size);
      std::ranges::generate(payload,
                            [&] { return static_cast<std::byte>(random() % value_count); });
      ASSERT_EQ(decompress_payload(compress_payload(payload)), payload) << "size " << size;
    }
  }
}

TEST(CompressedPayloadTest, NoDamageYieldsAnotherPayload) {
  const ByteBuffer payload = make_payload(1, 1000);
  ByteBuffer frames = compress_payload(payload);
  for (std::size_t bit = 8; bit < 8 * frames.size(); ++bit) {
    ASSERT_FALSE(decompress_payload(Bytes{frames}.first(bit / 8)));
    frames[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_EQ(decompress_payload(frames).value_or(payload), payload) << "bit " << bit;
    frames[bit / 8] ^= std::byte{1} << bit % 8;
  }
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
