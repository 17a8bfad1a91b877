#include "storage/posix_disk.h"

#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <fstream>
#include <future>

#include "storage/checksummed_file.h"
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

class PosixDiskTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::string get_data_directory() const { return directory_ + "/data/node"; }
  [[nodiscard]] std::string get_marker_path() const { return directory_ + "/marker"; }
  Result<std::unique_ptr<Disk>> open_disk() {
    return open_posix_disk(get_data_directory(), get_marker_path());
  }

  void check_recovery_from_full_file_system() {
    const auto disk = get_value(open_disk());
    const ByteBuffer large_payload = make_payload(2, 2 << 20);
    get_value(replace_checksummed_file(*disk, "state", 1, make_payload(1)));
    EXPECT_THAT(get_error_message(replace_checksummed_file(*disk, "state", 1, large_payload)),
                HasSubstr("No space left on device"));
    EXPECT_THAT(get_value(disk->list_files()), testing::ElementsAre("state"));
    EXPECT_EQ(get_value(read_checksummed_file(*disk, "state", 1)).payload, make_payload(1));
    EXPECT_THAT(get_error_message(disk->map_marker(2 << 20)), HasSubstr("No space left on device"));

    ASSERT_EQ(::mount(nullptr, directory_.c_str(), nullptr, MS_REMOUNT, "size=4m"), 0);
    get_value(replace_checksummed_file(*disk, "state", 1, large_payload));
    EXPECT_EQ(get_value(read_checksummed_file(*disk, "state", 1)).payload, large_payload);
  }

  std::string directory_ = testing::TempDir() + "kestrel-storage-XXXXXX";
};

TEST_F(PosixDiskTest, LocksTheDirectoryUntilDestroyed) {
  auto disk = get_value(open_disk());
  EXPECT_THAT(get_error_message(open_disk()), HasSubstr("is locked by another process"));
  disk = nullptr;
  EXPECT_TRUE(open_disk());
}

TEST_F(PosixDiskTest, DestructorCompletesPendingTasks) {
  auto disk = get_value(open_disk());
  get_value(disk->open_writable_file("file"));
  disk->remove_file("file");
  disk = nullptr;
  EXPECT_TRUE(std::filesystem::is_empty(get_data_directory()));
}

TEST_F(PosixDiskTest, UrgentTaskCompletesWhileABulkTaskIsBlocked) {
  std::promise<void> release;
  const auto disk = get_value(open_disk());
  const auto bulk =
      disk->run_task([future = release.get_future().share()] { future.wait(); }, DiskQueue::kBulk);
  disk->wait_for(disk->run_task([] {}, DiskQueue::kUrgent));
  EXPECT_FALSE(disk->is_complete(bulk));
  release.set_value();
  disk->wait_for(bulk);
  EXPECT_TRUE(disk->is_complete(bulk));
}

TEST_F(PosixDiskTest, FullFileSystemIsAnErrorAndLosesNoData) {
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

TEST_F(PosixDiskTest, MarkerIsExclusiveAndSurvivesEverythingButAReboot) {
  const auto disk = get_value(open_disk());
  MarkerPointer marker = get_value(disk->map_marker(kMarkerHeaderSize));
  EXPECT_THAT(get_error_message(disk->map_marker(1)), HasSubstr("is locked by another process"));
  marker->get_bytes()[100] = std::byte{7};
  marker = nullptr;
  marker = get_value(disk->map_marker(2 * kMarkerHeaderSize));
  EXPECT_EQ(marker->get_bytes()[100], std::byte{7});
  marker->get_bytes()[8] ^= std::byte{1};  // Part of the boot id.
  marker = nullptr;
  marker = get_value(disk->map_marker(kMarkerHeaderSize));
  EXPECT_EQ(marker->get_bytes()[100], std::byte{0});
  EXPECT_FALSE(marker->is_unlinked());
  std::filesystem::remove(get_marker_path());
  EXPECT_TRUE(marker->is_unlinked());
}

}  // namespace
}  // namespace kestrel
