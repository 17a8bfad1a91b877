#pragma once

#include <filesystem>
#include <map>

#include "storage/disk.h"

namespace kestrel::history {

/// Reads a running replica's data directory, which may be deleted and recreated at any time. It can
/// keep log segments open, so that they stay readable after the replica has trimmed them.
class RetainingDiskReader final : public DiskReader {
 public:
  explicit RetainingDiskReader(std::filesystem::path directory)
      : directory_{std::move(directory)} {}

  [[nodiscard]] Result<std::vector<std::string>> list_files() override;
  [[nodiscard]] Result<FilePointer> open_file(const std::string& name) override;

  /// Opens the current segments, and closes those that end before entry `next_index`. A segment
  /// that is created and trimmed between two calls is lost, and a read of it fails.
  void retain_segments(std::uint64_t next_index);
  void release_segments() { segments_.clear(); }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }

 private:
  Result<DiskReader*> open_directory();

  std::filesystem::path directory_;
  std::unique_ptr<DiskReader> disk_;
  std::map<std::uint64_t, FilePointer> segments_;  // By first index.
};

}  // namespace kestrel::history
