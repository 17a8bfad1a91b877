#include "storage/posix_disk.h"

#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "storage/checksummed_file.h"
#include "storage/journal_reader.h"
#include "storage_test_helpers.h"

namespace kestrel {
namespace {

using testing::HasSubstr;

constexpr int kSkippedExitCode = 77;

/// Mounts a tmpfs of 1 MiB that only this single-threaded process sees.
bool mount_small_file_system(const std::string& path) {
  const auto user_id = ::getuid();
  const auto group_id = ::getgid();
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) {
    return false;
  }
  std::ofstream{"/proc/self/setgroups"} << "deny";
  std::ofstream{"/proc/self/uid_map"} << fmt::format("0 {} 1", user_id);
  std::ofstream{"/proc/self/gid_map"} << fmt::format("0 {} 1", group_id);
  return ::mount("tmpfs", path.c_str(), "tmpfs", 0, "size=1m") == 0;
}

class PosixDiskTest : public testing::TestWithParam<PosixDiskOptions> {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::string get_data_directory() const { return directory_ + "/data/node"; }
  Result<std::unique_ptr<Disk>> open_disk() {
    return open_posix_disk(get_data_directory(), directory_ + "/marker", GetParam());
  }

  /// Prints the error of an allocation that exceeds the file size limit.
  void exit_after_failed_allocation() {
    const auto disk = get_value(open_disk());
    const rlimit limit{4'096, 4'096};
    std::signal(SIGXFSZ, SIG_IGN);
    ::setrlimit(RLIMIT_FSIZE, &limit);
    std::cerr << get_error_message(Journal::open(*disk, options_));
    const auto operation =
        write_checksummed_file(*disk, "view", 1, make_payload(1), DiskQueue::kUrgent);
    std::_Exit(!disk->wait_for(operation) && disk->get_error() ? 0 : 1);
  }

  /// Appends until the disk fails, and returns the last index.
  std::uint64_t fill_file_system() {
    const auto disk = get_value(open_disk());
    const auto journal = get_value(Journal::open(*disk, options_));
    while (journal->wait_for_space(100)) {
      EXPECT_TRUE(journal->append(make_payload(journal->get_next_index())));
    }
    EXPECT_THAT(disk->get_error().value().message, HasSubstr("No space left on device"));
    return journal->get_last_index();
  }

  Result<> write_state(const ByteBuffer& payload) {
    const auto disk = get_value(open_disk());
    return disk->wait_for(write_checksummed_file(*disk, "state", 1, payload, DiskQueue::kBulk));
  }

  void check_recovery_from_full_file_system() {
    get_value(write_state(make_payload(1)));
    EXPECT_THAT(get_error_message(write_state(make_payload(2, 2 << 20))),
                HasSubstr("No space left on device"));
    const std::uint64_t last_index = fill_file_system();
    EXPECT_GT(last_index, 5'000);

    ASSERT_EQ(::mount(nullptr, directory_.c_str(), nullptr, MS_REMOUNT, "size=4m"), 0);
    const auto disk = get_value(open_disk());
    EXPECT_EQ(get_value(read_checksummed_file(*disk, "state", 1)).payload, make_payload(1));
    const auto journal = get_value(Journal::open(*disk, options_));
    expect_records(*journal, 1, last_index);
    append_through(*journal, 2 * last_index);
  }

  std::string directory_ = testing::TempDir() + "kestrel-storage-XXXXXX";
  JournalOptions options_{.segment_bytes = 256 << 10};
};

INSTANTIATE_TEST_SUITE_P(, PosixDiskTest,
                         testing::Values(PosixDiskOptions{},
                                         PosixDiskOptions{.is_commit_synced = true}),
                         [](const auto& test) {
                           return test.param.is_commit_synced ? "Fsync" : "Replicated";
                         });

TEST_P(PosixDiskTest, LocksTheDirectoryUntilDestroyed) {
  auto disk = get_value(open_disk());
  EXPECT_THAT(get_error_message(open_disk()), HasSubstr("is locked by another process"));
  disk = nullptr;
  EXPECT_TRUE(open_disk());
}

TEST_P(PosixDiskTest, DestructorCompletesPendingOperations) {
  auto disk = get_value(open_disk());
  disk->remove_file("segment", disk->create_file("segment", 4'096).operation);
  write_checksummed_file(*disk, "state", 1, make_payload(7), DiskQueue::kBulk);
  disk = nullptr;
  const auto reader = get_value(open_posix_disk_reader(get_data_directory()));
  EXPECT_THAT(get_value(reader->list_files()), testing::ElementsAre("state"));
  EXPECT_EQ(get_value(read_checksummed_file(*reader, "state", 1)).payload, make_payload(7));
}

TEST_P(PosixDiskTest, UrgentWriteCompletesWhileABulkWriteIsBlocked) {
  std::promise<SharedBuffer> bulk_payload;
  const auto disk = get_value(open_disk());
  const auto wait_for_payload = [future = bulk_payload.get_future().share()] {
    return future.get();
  };
  const auto bulk = write_checksummed_file(*disk, "state", 1, wait_for_payload, DiskQueue::kBulk);
  const auto urgent = write_checksummed_file(*disk, "view", 1, make_payload(1), DiskQueue::kUrgent);
  EXPECT_TRUE(disk->wait_for(urgent));
  EXPECT_FALSE(disk->is_complete(bulk));
  bulk_payload.set_value(std::make_shared<ByteBuffer>());
  EXPECT_TRUE(disk->wait_for(bulk));
}

TEST_P(PosixDiskTest, FailedAllocationIsAPermanentError) {
  EXPECT_EXIT(exit_after_failed_allocation(), testing::ExitedWithCode(0),
              "cannot allocate .*segment");
}

TEST_P(PosixDiskTest, FullFileSystemIsAnErrorAndLosesNoData) {
  std::fflush(stdout);
  const pid_t child = ::fork();
  if (child == 0) {
    if (!mount_small_file_system(directory_)) {
      std::_Exit(kSkippedExitCode);
    }
    EXPECT_NO_THROW(check_recovery_from_full_file_system());
    std::fflush(stdout);
    std::_Exit(HasFailure() ? 1 : 0);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  if (testing::ExitedWithCode(kSkippedExitCode)(status)) {
    GTEST_SKIP() << "mounting in a user namespace is not permitted";
  }
  EXPECT_EQ(status, 0);
}

TEST_P(PosixDiskTest, EvictedRecordsCanBeReadTruncatedAndRecovered) {
  constexpr std::size_t kPayloadSize = 10'000;
  options_ = {.segment_bytes = 16 << 20, .cached_bytes = 1 << 20};
  const auto disk = get_value(open_disk());
  auto journal = get_value(Journal::open(*disk, options_));
  for (std::uint64_t index = 50; index <= 2'400; index += 50) {
    append_through(*journal, index, kPayloadSize);
    journal->request_background_sync();
    get_value(disk->wait_for_all());
  }
  std::ignore = journal->prefetch_record(1);
  get_value(disk->wait_for_all());
  EXPECT_TRUE(journal->prefetch_record(1));
  expect_records(*journal, 1, 2'400, kPayloadSize);
  get_value(journal->truncate_suffix(1'600));
  append_through(*journal, 1'601, kPayloadSize);
  journal = nullptr;
  expect_records(*get_value(Journal::open(*disk, options_)), 1, 1'601, kPayloadSize);
}

TEST_P(PosixDiskTest, TruncationAndResetSurviveReopening) {
  const auto disk = get_value(open_disk());
  auto journal = get_value(Journal::open(*disk, options_));
  append_through(*journal, 7'000);
  get_value(journal->truncate_suffix(1'500));
  append_through(*journal, 2'500);
  journal = nullptr;
  journal = get_value(Journal::open(*disk, options_));
  expect_records(*journal, 1, 2'500);
  get_value(journal->reset(90));
  append_through(*journal, 95);
  journal = nullptr;
  expect_records(*get_value(Journal::open(*disk, options_)), 90, 95);
}

TEST_P(PosixDiskTest, ReaderTailsAConcurrentWriter) {
  constexpr std::uint64_t kLastIndex = 20'000;
  const auto disk = get_value(open_disk());
  const auto directory = get_value(open_posix_disk_reader(get_data_directory()));
  const auto reader = get_value(JournalReader::open(*directory, options_.name));
  const std::jthread writer{[&] {
    const auto journal = get_value(Journal::open(*disk, options_));
    for (std::uint64_t index = 100; index <= kLastIndex; index += 100) {
      append_through(*journal, index);
      journal->request_background_sync();
    }
  }};
  for (std::uint64_t index = 1; index <= kLastIndex;) {
    get_value(reader->refresh());
    for (; index <= reader->get_last_index(); ++index) {
      ASSERT_EQ(read_payload(*reader, index), make_payload(index));
    }
  }
}

}  // namespace
}  // namespace kestrel
