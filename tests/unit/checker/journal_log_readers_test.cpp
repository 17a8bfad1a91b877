#include "checker/log_reader.h"
#include "support/posix_log.h"
#include "support/scratch_files.h"

namespace kestrel::history {
namespace {

using EngineLogReaderTest = ScratchFilesTest;

TEST_F(EngineLogReaderTest, PollReads256Entries) {
  const ClusterConfig config;
  replication::PosixLog log{directory_, config};
  log.append_entry();
  Deployment deployment;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    deployment.nodes.push_back({.id = get_replica(make_engine_node(EngineId{0}), index),
                                .data_directory = directory_ / "data"});
  }
  const auto reader = open_engine_log_reader(deployment, EngineId{0});
  ASSERT_EQ(get_error_text(reader), "");
  // Entry 1,101 records the commit of the 1,100 before it.
  while (log.log.get_last_index() < 1101) {
    log.append_entry();
  }
  ASSERT_TRUE(log.log.sync_and_wait());

  LogRouter router{CheckerConfig{}};
  int full_poll_count = 0;
  while ((*reader)->poll_log(router, MonotonicTime{})) {
    ++full_poll_count;
  }
  EXPECT_EQ(full_poll_count, 1100 / 256);
}

}  // namespace
}  // namespace kestrel::history
