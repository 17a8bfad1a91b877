#include "checker/replica_cursor.h"

#include <gmock/gmock.h>

#include "support/scratch_files.h"

namespace kestrel::history {
namespace {

/// A replica's journal is the file "log", with one record for each byte.
class ReplicaCursorTest : public ScratchFilesTest {
 protected:
  Deployment create_deployment() const {
    Deployment deployment;
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      deployment.nodes.push_back(
          {.id = make_sequencer_node(index), .data_directory = directory_ / std::to_string(index)});
      write_journal(index, 1);
    }
    return deployment;
  }

  void write_journal(int replica_index, std::size_t record_count) const {
    create_directories(directory_ / std::to_string(replica_index));
    write_file(fmt::format("{}/log", replica_index), std::string(record_count, 'x'));
  }

  static Result<std::size_t> count_records(DiskReader& disk) {
    return disk.read_file("log").map([](const ByteBuffer& content) { return content.size(); });
  }

  void poll_for(Duration duration) {
    for (const MonotonicTime deadline = now_ + duration; now_ < deadline; now_ += 10ms) {
      cursor_.poll_journal(now_, [this](std::size_t record_count) -> Result<bool> {
        return std::exchange(read_count_, std::max(read_count_, record_count)) < record_count;
      });
    }
  }

  ReplicaCursor<std::size_t> cursor_{create_deployment(), make_sequencer_node(), count_records};
  MonotonicTime now_;
  std::size_t read_count_ = 0;
};

TEST_F(ReplicaCursorTest, FollowsWhicheverReplicaGrows) {
  std::filesystem::remove_all(directory_ / "0");
  write_journal(2, 5);
  poll_for(2s);
  EXPECT_EQ(read_count_, 5);
  EXPECT_TRUE(cursor_.check_health());

  write_journal(0, 9);
  poll_for(2s);
  EXPECT_EQ(read_count_, 9);
}

TEST_F(ReplicaCursorTest, IsUnhealthyWithTwoUnreadableReplicas) {
  std::filesystem::remove_all(directory_ / "0");
  std::filesystem::remove_all(directory_ / "1");
  poll_for(2s);
  EXPECT_THAT(get_error_text(cursor_.check_health()), testing::HasSubstr("cannot read"));
}

}  // namespace
}  // namespace kestrel::history
