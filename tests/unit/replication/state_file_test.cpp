#include "replication/committed_log_reader.h"
#include "running_group_test.h"

namespace kestrel {
namespace {

class StateFileTest : public RunningGroupTest {
 protected:
  /// Stops replica 0, and gives its state file `version`.
  void stop_with_version(std::uint32_t version) {
    stop_replica(0);
    const ByteBuffer payload = read_checksummed_file(disk_, "replica.state", 5).value().payload;
    MemoryDisk::Image image = disk_.copy_image();
    image["replica.state"] = encode_checksummed_file(version, payload);
    disk_.restore_image(image);
  }

  MemoryDisk& disk_ = hosts[0].disk;
};

/// Releases without RuleVersion::kRelease040 read versions 1 to 4.
TEST_F(StateFileTest, ExcludesEarlierReleasesBeforeTheFirstNewEntry) {
  const auto is_readable = [&] {
    return read_checksummed_file(disk_, "replica.state", {1, 4}).has_value();
  };
  const std::uint64_t last_index = get_replica(0).get_log().get_last_index();
  stop_with_version(4);
  ASSERT_TRUE(is_readable());
  isolate_replica(0);
  start_replica(0);
  run_step();
  ASSERT_EQ(get_replica(0).get_log().get_last_index(), last_index);
  EXPECT_FALSE(is_readable());
  heal_network();
  ASSERT_TRUE(run_until_healthy());
  stop_replica(0);
  EXPECT_FALSE(is_readable());
}

TEST_F(StateFileTest, UnknownVersionIsRefusedWithoutAWrite) {
  stop_with_version(99);
  const MemoryDisk::Image image = disk_.copy_image();
  start_replica(0);
  run_for(100ms);
  EXPECT_EQ(get_state(0), "failed");
  EXPECT_TRUE(disk_.copy_image() == image);

  const auto expect_refusal = [](const auto& result) {
    ASSERT_FALSE(result.has_value());
    EXPECT_EQ(result.error().message, "replica.state has format version 99, expected 5");
  };
  expect_refusal(CommittedLogReader::open(disk_));
  expect_refusal(summarize_log(disk_, false));
}

}  // namespace
}  // namespace kestrel
