#include "running_group_test.h"

namespace kestrel {
namespace {

/// The load is about 2 MB/s, and an extent of the ring has 128 KiB.
class SlowDiskTest : public RunningGroupTest {
 protected:
  SlowDiskTest() {
    config.replication.segment_bytes = 1'500 << 10;
    config.replication.checkpoint_interval_bytes = 64 << 20;
    proposal_probability = 0.88;
  }

  void set_write_interval(std::initializer_list<std::uint8_t> indexes, Duration interval) {
    for (const std::uint8_t index : indexes) {
      hosts[index].write_interval = interval;
    }
  }
};

TEST_F(SlowDiskTest, OneElectionReplacesALeaderThatCrashesDuringSlowSyncs) {
  proposal_probability = 0.1;
  set_write_interval({0, 1, 2}, 8s);
  run_for(1s);
  const std::uint64_t view = get_replica(1).get_view();
  kill_with_hint(0);
  EXPECT_TRUE(run_until_commit(17s));
  EXPECT_LE(get_replica(1).get_view(), view + 2);
}

}  // namespace
}  // namespace kestrel
