#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "core/result.h"
#include "replication/checkpoint_image.h"

// The order record of an engine is a set of its checkpoints and log segments. They may overlap, and
// may come from different replicas, because an index names the same committed entry in all of them.

namespace kestrel::record {

enum class FileKind : std::uint8_t { kCheckpoint, kSegment };
enum class FileLocation : std::uint8_t {
  kLive,      // The replica still uses it.
  kRetained,  // In the subdirectory `record` of the data directory.
  kArchived,
};

/// A segment has the entries after `start_index`, and those through `last_index` are committed. For
/// a checkpoint, both are its index.
struct FileExtent {
  std::uint64_t start_index = 0;
  std::uint64_t last_index = 0;
  FileKind kind{};
  FileLocation location{};
  std::array<std::uint8_t, 6> padding{};

  auto operator<=>(const FileExtent&) const = default;

  /// Returns the name of a file that is not live.
  [[nodiscard]] std::string format_name() const;
};

struct RecordFile : FileExtent {
  std::filesystem::path path;  // Empty for the checkpoint 0 that stands for the genesis.
};

/// Ascending by extent.
using RecordFiles = std::vector<RecordFile>;

/// A replay from the checkpoint `start_index` reaches `last_index`.
struct IndexRange {
  std::uint64_t start_index = 0;
  std::uint64_t last_index = 0;
};

/// Lists a directory of retained or archived files. One that does not exist is empty.
[[nodiscard]] Result<RecordFiles> list_stored_files(const std::filesystem::path& directory,
                                                    FileLocation location);
/// Lists a replica's own log and checkpoints, which are committed through `readable_index`.
[[nodiscard]] Result<RecordFiles> list_live_files(const std::filesystem::path& data_directory,
                                                  std::uint64_t readable_index);
void sort_files(RecordFiles& files);

/// Returns disjoint ranges in ascending order.
[[nodiscard]] std::vector<IndexRange> find_replayable_ranges(const RecordFiles& files);
/// Returns the index through which the segments of `files` have every entry after `start_index`.
[[nodiscard]] std::uint64_t find_entries_end(const RecordFiles& files, std::uint64_t start_index);
/// Returns whether the segments of `files` have every entry of `segment`.
[[nodiscard]] bool has_entries(const RecordFiles& files, const FileExtent& segment);

struct StoredCheckpoint {
  std::optional<replication::CheckpointImage> image;  // Unset if it is corrupt or unreadable.
  std::optional<Error> read_error;
};

[[nodiscard]] Result<StoredCheckpoint> read_checkpoint(const std::filesystem::path& path);

/// Returns 0 if the file does not exist.
[[nodiscard]] std::uint64_t get_file_size(const std::filesystem::path& path);

}  // namespace kestrel::record
