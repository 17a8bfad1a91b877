#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>

#include "replication/committed_log_reader.h"
#include "support/posix_log.h"

namespace kestrel::replication {
namespace {

class PosixLogTest : public testing::TestWithParam<Durability> {
 protected:
  void SetUp() override {
    ASSERT_NE(::mkdtemp(directory_.data()), nullptr);
    config_.replication.durability = GetParam();
    config_.replication.segment_bytes = 256 << 10;
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  /// Records the last completed append in a file, and is killed while more are in progress.
  void append_until_killed() {
    PosixLog posix_log{directory_, config_};
    std::atomic<std::uint64_t> last_index{posix_log.log.get_last_index()};
    const std::jthread kill_thread{[&, kill_index = last_index + 3'000] {
      while (last_index < kill_index) {
        std::this_thread::yield();
      }
      std::ofstream{directory_ + "/appended"} << last_index;
      std::raise(SIGKILL);
    }};
    for (;; ++last_index) {
      posix_log.append_entry();
    }
  }

  void read_through(std::uint64_t last_index) {
    const auto disk = open_posix_disk_reader(directory_ + "/data").value();
    auto reader = CommittedLogReader::open(*disk).value();
    while (reader.get_next_index() <= last_index) {
      const auto entry = reader.read_next_entry();
      ASSERT_TRUE(entry) << entry.error().message;
      if (*entry && (*entry)->kind == EntryKind::kCommand) {
        const std::vector<std::uint64_t> body((*entry)->index % 50, (*entry)->index);
        ASSERT_TRUE(std::ranges::equal((*entry)->command.body, std::as_bytes(std::span{body})));
      }
    }
  }

  std::string directory_ = testing::TempDir() + "kestrel-log-XXXXXX";
  ClusterConfig config_;
};

INSTANTIATE_TEST_SUITE_P(, PosixLogTest,
                         testing::Values(Durability::kReplicated, Durability::kFsync));

TEST_P(PosixLogTest, EveryCompletedAppendSurvivesSigkill) {
  for (int round = 0; round < 3; ++round) {
    ASSERT_EXIT(append_until_killed(), testing::KilledBySignal(SIGKILL), "");
    std::uint64_t appended_index = 0;
    ASSERT_TRUE(std::ifstream{directory_ + "/appended"} >> appended_index);
    std::ifstream marker_stream{directory_ + "/marker", std::ios::binary};
    const std::string marker{std::istreambuf_iterator{marker_stream}, {}};
    const PosixLog posix_log{directory_, config_};
    ASSERT_GE(posix_log.log.get_last_index(), appended_index);
    EXPECT_EQ(Marker::read_last_position(std::as_bytes(std::span{marker})),
              posix_log.log.get_last_position());
    read_through(posix_log.log.get_commit_index());
  }
}

TEST_P(PosixLogTest, ReaderTailsAConcurrentWriter) {
  PosixLog posix_log{directory_, config_};
  const std::jthread writer{[&] {
    while (posix_log.log.get_last_index() <= 10'000) {
      posix_log.append_entry();
    }
    EXPECT_TRUE(posix_log.log.sync_and_wait());
  }};
  read_through(10'000);
}

TEST_P(PosixLogTest, VerificationFindsAFlippedBitInAnySegment) {
  PosixLog posix_log{directory_, config_};
  while (posix_log.log.get_last_index() < 4'000) {
    posix_log.append_entry();
  }
  ASSERT_TRUE(posix_log.log.sync_and_wait());
  const auto disk = open_posix_disk_reader(directory_ + "/data").value();
  EXPECT_EQ(summarize_log(*disk, true).value().value().last_index, 4'000);
  const auto first_indexes = kSegmentNames.list_numbers(*disk).value();
  ASSERT_GT(first_indexes.size(), 1);
  for (const std::uint64_t first_index : {first_indexes.front(), first_indexes.back()}) {
    for (const int offset : {20, 120}) {
      const auto flip_bit = [&] {
        std::fstream file{directory_ + "/data/" + kSegmentNames.format_name(first_index)};
        const auto value = static_cast<char>(file.seekg(offset).get() ^ 1);
        file.seekp(offset).put(value);
      };
      flip_bit();
      EXPECT_FALSE(summarize_log(*disk, true)) << first_index << " " << offset;
      flip_bit();
    }
  }
}

TEST_P(PosixLogTest, VerificationFindsZerosThatPrecedeAnIntactEntry) {
  PosixLog posix_log{directory_, config_};
  while (posix_log.log.get_last_index() < 100) {
    posix_log.append_entry();
  }
  ASSERT_TRUE(posix_log.log.sync_and_wait());
  const auto disk = open_posix_disk_reader(directory_ + "/data").value();
  ASSERT_TRUE(summarize_log(*disk, true));
  std::fstream file{directory_ + "/data/" + kSegmentNames.format_name(1)};
  ASSERT_TRUE(file.seekp(4096) << std::string(4096, '\0') << std::flush);
  EXPECT_FALSE(summarize_log(*disk, true));
}

}  // namespace
}  // namespace kestrel::replication
