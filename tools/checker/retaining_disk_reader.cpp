#include "checker/retaining_disk_reader.h"

#include <algorithm>
#include <set>

#include "replication/log_segment.h"
#include "storage/posix_disk.h"

namespace kestrel::history {

using replication::kSegmentNames;

Result<std::vector<std::string>> RetainingDiskReader::list_files() {
  auto names = open_directory().and_then([](DiskReader* disk) { return disk->list_files(); });
  if (segments_.empty()) {
    return names;
  }
  std::set<std::string> all_names;
  if (names) {
    all_names.insert(names->begin(), names->end());
  }
  for (const auto& [first_index, file] : segments_) {
    all_names.insert(kSegmentNames.format_name(first_index));
  }
  return std::vector(all_names.begin(), all_names.end());
}

Result<FilePointer> RetainingDiskReader::open_file(const std::string& name) {
  auto file = open_directory().and_then([&](DiskReader* disk) { return disk->open_file(name); });
  if (file) {
    return file;
  }
  const auto segment = std::ranges::find(
      segments_, name, [](const auto& entry) { return kSegmentNames.format_name(entry.first); });
  return segment == segments_.end() ? file : segment->second;
}

void RetainingDiskReader::retain_segments(std::uint64_t next_index) {
  const auto disk = open_directory();
  const auto first_indexes =
      disk.and_then([](const auto& reader) { return kSegmentNames.list_numbers(*reader); });
  if (first_indexes && !first_indexes->empty()) {
    // A later segment that has gone was not trimmed: a new leader replaced its entries.
    std::erase_if(segments_, [&](const auto& entry) {
      return entry.first > first_indexes->front() &&
             !std::ranges::binary_search(*first_indexes, entry.first);
    });
    for (const std::uint64_t first_index : *first_indexes) {
      if (auto file = (*disk)->open_file(kSegmentNames.format_name(first_index))) {
        segments_[first_index] = std::move(*file);
      }
    }
  }
  if (const auto later = segments_.upper_bound(next_index); later != segments_.begin()) {
    segments_.erase(segments_.begin(), std::prev(later));
  }
}

/// The reader holds only the path, so it stays valid if the directory is recreated.
Result<DiskReader*> RetainingDiskReader::open_directory() {
  if (!disk_) {
    auto disk = open_posix_disk_reader(directory_);
    KESTREL_RETURN_IF_ERROR(disk);
    disk_ = std::move(*disk);
  }
  return disk_.get();
}

}  // namespace kestrel::history
