#include "running_group_test.h"

namespace kestrel {
namespace {

/// Replica 2 has missed 30 MB of log while the load continues.
class SlowLinkTest : public RunningGroupTest {
 protected:
  SlowLinkTest() {
    config.mtu = 32'768;
    config.replication.segment_bytes = 4 << 20;
    config.replication.checkpoint_interval_bytes = 128 << 20;
    delay = 2ms;
  }

  void restart_lagging_backup() {
    kill_replica(2);
    proposal_probability = 0.9;  // About 30 MB/s.
    run_for(1s);
    proposal_probability = 0.75;  // About 10 MB/s.
    start_replica(2);
  }
};

TEST_F(SlowLinkTest, BackupCatchesUpWithoutFillingTheLink) {
  link_time_per_byte = 20ns;
  restart_lagging_backup();
  EXPECT_TRUE(run_until_healthy(1'700ms));
  EXPECT_LT(max_queue_delay, 10ms);
}

TEST_F(SlowLinkTest, BackupCatchesUpWithoutFillingASlowerLink) {
  restart_lagging_backup();
  link_time_per_byte = 50ns;
  EXPECT_TRUE(run_until_healthy(4s));
  EXPECT_EQ(get_total("retransmits"), 0);
  EXPECT_LT(max_queue_delay, 50ms);  // A full window takes 100 ms.
}

TEST_F(SlowLinkTest, OverloadedLinkCarriesFewRetransmits) {
  link_time_per_byte = 100ns;
  link_queue_bytes = 512 << 10;
  proposal_probability = 0.9;
  run_for(1s);
  const std::uint64_t initial_retransmit_count = get_total("retransmits");
  const std::uint64_t initial_command_count = history.size();
  run_for(2s);
  EXPECT_LT(get_total("retransmits") - initial_retransmit_count, 40);
  EXPECT_GT(history.size() - initial_command_count, 9'000);  // The link can carry 11,800.
}

}  // namespace
}  // namespace kestrel
