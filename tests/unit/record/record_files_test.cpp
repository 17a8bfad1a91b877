#include "record/record_files.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace kestrel::record {
namespace {

constexpr std::uint64_t kMaxIndex = 24;

RecordFiles draw_files(std::mt19937& generator) {
  RecordFiles files;
  for (std::size_t count = generator() % 10; count > 0; --count) {
    const std::uint64_t start_index = generator() % kMaxIndex;
    const bool is_segment = generator() % 3 != 0;
    files.push_back({{start_index, start_index + (is_segment ? 1 + generator() % 6 : 0),
                      is_segment ? FileKind::kSegment : FileKind::kCheckpoint}});
  }
  sort_files(files);
  return files;
}

bool has_entry(const RecordFiles& files, std::uint64_t index) {
  return std::ranges::any_of(files, [&](const RecordFile& file) {
    return file.start_index < index && index <= file.last_index;
  });
}

TEST(RecordFilesTest, RangesAreExactlyTheStatesThatAReplayReaches) {
  for (unsigned seed = 1; seed <= 2000; ++seed) {
    std::mt19937 generator{seed};
    const RecordFiles files = draw_files(generator);
    std::vector<std::pair<std::uint64_t, std::uint64_t>> expected_ranges;
    for (std::uint64_t index = 0; index <= 2 * kMaxIndex; ++index) {
      const auto is_checkpoint = [&](const RecordFile& file) {
        return file.kind == FileKind::kCheckpoint && file.start_index == index;
      };
      if (!expected_ranges.empty() && expected_ranges.back().second + 1 == index &&
          has_entry(files, index)) {
        expected_ranges.back().second = index;
      } else if (std::ranges::any_of(files, is_checkpoint)) {
        expected_ranges.emplace_back(index, index);
      }
    }
    std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
    for (const IndexRange& range : find_replayable_ranges(files)) {
      ranges.emplace_back(range.start_index, range.last_index);
    }
    ASSERT_EQ(ranges, expected_ranges) << "seed " << seed;
  }
}

TEST(RecordFilesTest, SegmentIsRedundantOnlyIfOthersHaveEachOfItsEntries) {
  for (unsigned seed = 1; seed <= 2000; ++seed) {
    std::mt19937 generator{seed};
    const RecordFiles files = draw_files(generator);
    const std::uint64_t start_index = generator() % kMaxIndex;
    const FileExtent segment{start_index, start_index + 1 + generator() % 8, FileKind::kSegment};
    bool is_redundant = true;
    for (std::uint64_t index = start_index + 1; index <= segment.last_index; ++index) {
      is_redundant &= has_entry(files, index);
    }
    ASSERT_EQ(has_entries(files, segment), is_redundant) << "seed " << seed;
  }
}

}  // namespace
}  // namespace kestrel::record
