#include "checker/retaining_disk_reader.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "replication/log_segment.h"
#include "support/scratch_files.h"

namespace kestrel::history {
namespace {

using replication::kSegmentNames;
using testing::ElementsAre;

class RetainingDiskReaderTest : public ScratchFilesTest {
 protected:
  RetainingDiskReaderTest() {
    for (const std::uint64_t first_index : {1, 10, 20}) {
      write_file(kSegmentNames.format_name(first_index), std::string(first_index, 'x'));
    }
    reader_.retain_segments(1);
  }

  void remove_segment(std::uint64_t first_index) const {
    ASSERT_TRUE(std::filesystem::remove(directory_ / kSegmentNames.format_name(first_index)));
  }

  std::vector<std::uint64_t> list_segments() { return kSegmentNames.list_numbers(reader_).value(); }

  RetainingDiskReader reader_{directory_};
};

TEST_F(RetainingDiskReaderTest, TrimmedSegmentStaysReadableUntilItsLastEntryWasRead) {
  remove_segment(1);
  remove_segment(10);
  reader_.retain_segments(9);
  EXPECT_THAT(list_segments(), ElementsAre(1, 10, 20));
  EXPECT_EQ(reader_.read_file(kSegmentNames.format_name(10)).value().size(), 10);

  reader_.retain_segments(10);
  EXPECT_THAT(list_segments(), ElementsAre(10, 20));
  reader_.retain_segments(20);
  EXPECT_THAT(list_segments(), ElementsAre(20));
}

TEST_F(RetainingDiskReaderTest, SegmentsOutliveTheirDirectory) {
  std::filesystem::remove_all(directory_);
  reader_.retain_segments(1);
  EXPECT_THAT(list_segments(), ElementsAre(1, 10, 20));

  std::filesystem::create_directory(directory_);
  write_file(kSegmentNames.format_name(20), "x");
  EXPECT_EQ(reader_.read_file(kSegmentNames.format_name(20)).value().size(), 1);
}

TEST_F(RetainingDiskReaderTest, TruncatedSegmentIsDropped) {
  remove_segment(20);
  reader_.retain_segments(1);
  EXPECT_THAT(list_segments(), ElementsAre(1, 10));
}

TEST_F(RetainingDiskReaderTest, OpensAFileWithoutListingTheDirectory) {
  // Each read of the directory's entries queues an IN_ACCESS event.
  pollfd watch{.fd = inotify_init1(IN_CLOEXEC), .events = POLLIN, .revents = 0};
  EXPECT_GE(inotify_add_watch(watch.fd, directory_.c_str(), IN_ACCESS), 0);
  EXPECT_TRUE(reader_.open_file(kSegmentNames.format_name(10)));
  EXPECT_FALSE(reader_.open_file(kSegmentNames.format_name(30)));
  EXPECT_EQ(poll(&watch, 1, 0), 0);

  EXPECT_THAT(list_segments(), ElementsAre(1, 10, 20));
  EXPECT_EQ(poll(&watch, 1, 0), 1);
  close(watch.fd);
}

}  // namespace
}  // namespace kestrel::history
