#include "record/record_files.h"

#include <algorithm>
#include <cstdlib>

#include "replication/log_segment.h"
#include "storage/posix_disk.h"
#include "storage/tolerant_reader.h"

namespace kestrel::record {

namespace fs = std::filesystem;

std::string FileExtent::format_name() const {
  return kind == FileKind::kCheckpoint
             ? fmt::format("{:020}.checkpoint", start_index)
             : fmt::format("{:020}-{:020}.entries", start_index + 1, last_index);
}

Result<RecordFiles> list_stored_files(const fs::path& directory, FileLocation location) {
  RecordFiles files;
  std::error_code error;
  for (fs::directory_iterator entry{directory, error}, end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    char* separator = nullptr;
    const std::uint64_t number = std::strtoull(name.c_str(), &separator, 10);
    const FileExtent extent =
        *separator == '-' ? FileExtent{number - 1, std::strtoull(separator + 1, nullptr, 10),
                                       FileKind::kSegment, location}
                          : FileExtent{number, number, FileKind::kCheckpoint, location};
    if (name == extent.format_name()) {
      files.push_back({extent, entry->path()});
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error("cannot list {}: {}", directory.native(), error.message());
  }
  sort_files(files);
  return files;
}

Result<RecordFiles> list_live_files(const fs::path& data_directory, std::uint64_t readable_index) {
  constexpr FileNamePattern kCheckpointNames{replication::kStateCheckpointName, "checkpoint"};
  const auto disk = open_posix_disk_reader(data_directory);
  KESTREL_RETURN_IF_ERROR(disk);
  const auto checkpoint_indexes = kCheckpointNames.list_numbers(**disk);
  KESTREL_RETURN_IF_ERROR(checkpoint_indexes);
  const auto first_indexes = replication::kSegmentNames.list_numbers(**disk);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  RecordFiles files;
  for (const std::uint64_t index : *checkpoint_indexes) {
    if (index <= readable_index) {
      files.push_back({{index, index, FileKind::kCheckpoint, FileLocation::kLive},
                       data_directory / kCheckpointNames.format_name(index)});
    }
  }
  for (auto first = first_indexes->begin();
       first != first_indexes->end() && *first <= readable_index; ++first) {
    const std::uint64_t last_index =
        first + 1 == first_indexes->end() ? readable_index : std::min(first[1] - 1, readable_index);
    files.push_back({{*first - 1, last_index, FileKind::kSegment, FileLocation::kLive},
                     data_directory / replication::kSegmentNames.format_name(*first)});
  }
  sort_files(files);
  return files;
}

void sort_files(RecordFiles& files) {
  std::ranges::sort(files, {}, [](const FileExtent& extent) { return extent; });
}

std::vector<IndexRange> find_replayable_ranges(const RecordFiles& files) {
  std::vector<IndexRange> ranges;
  std::uint64_t segment_end = 0;  // Of the segments so far.
  for (const RecordFile& file : files) {
    const bool is_in_range = !ranges.empty() && file.start_index <= ranges.back().last_index;
    if (file.kind == FileKind::kSegment) {
      segment_end = std::max(segment_end, file.last_index);
      if (is_in_range) {
        ranges.back().last_index = std::max(ranges.back().last_index, segment_end);
      }
    } else if (!is_in_range) {
      ranges.push_back({file.start_index, std::max(file.start_index, segment_end)});
    }
  }
  return ranges;
}

std::uint64_t find_entries_end(const RecordFiles& files, std::uint64_t start_index) {
  std::uint64_t index = start_index;
  for (const RecordFile& file : files) {
    if (file.kind == FileKind::kSegment && file.start_index <= index) {
      index = std::max(index, file.last_index);
    }
  }
  return index;
}

bool has_entries(const RecordFiles& files, const FileExtent& segment) {
  return find_entries_end(files, segment.start_index) >= segment.last_index;
}

Result<StoredCheckpoint> read_checkpoint(const fs::path& path) {
  const auto disk = open_posix_disk_reader(path.parent_path());
  KESTREL_RETURN_IF_ERROR(disk);
  TolerantReader reader{**disk};
  auto file = read_checksummed_file(reader, path.filename(), replication::kCheckpointVersions);
  KESTREL_RETURN_IF_ERROR(file);
  if (file->status == FileStatus::kMissing) {
    return make_error("{} has been moved", path.native());
  }
  if (file->status == FileStatus::kCorrupt) {
    return StoredCheckpoint{.read_error = reader.get_error()};
  }
  return StoredCheckpoint{replication::CheckpointImage{std::move(file->payload)}};
}

std::uint64_t get_file_size(const fs::path& path) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  return error ? 0 : size;
}

}  // namespace kestrel::record
