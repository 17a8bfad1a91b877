#pragma once

#include <filesystem>
#include <memory>

#include "storage/disk.h"

namespace kestrel {

/// Opens `data_directory` as a PosixDisk, creating it if necessary. Fails if
/// another disk holds the directory's lock. `marker_path` belongs on tmpfs.
///
/// The background threads inherit the CPU affinity and signal mask of the calling thread. The
/// destructor completes pending tasks.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_posix_disk(
    const std::filesystem::path& data_directory, const std::filesystem::path& marker_path);

/// Opens an existing `data_directory` read-only and without its lock, so its node may be running.
[[nodiscard]] Result<std::unique_ptr<DiskReader>> open_posix_disk_reader(
    const std::filesystem::path& data_directory);

}  // namespace kestrel
