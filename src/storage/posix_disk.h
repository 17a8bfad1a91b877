#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "storage/disk.h"

namespace kestrel {

/// Calls its argument, repeats that as it chooses after a failure, and returns the last result.
using RetryPolicy = std::function<Result<>(const std::function<Result<>()>&)>;

/// Opens `data_directory` as a PosixDisk, creating it if necessary. Fails if
/// another disk holds the directory's lock. `marker_path` belongs on tmpfs. `retry_listing`
/// governs the first listing of the directory, which by default has one attempt.
///
/// The background threads inherit the CPU affinity and signal mask of the calling thread. The
/// destructor completes pending tasks.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_posix_disk(
    const std::filesystem::path& data_directory, const std::filesystem::path& marker_path,
    const RetryPolicy& retry_listing = [](const auto& attempt) { return attempt(); });

/// Opens an existing `data_directory` read-only and without its lock, so its node may be running.
[[nodiscard]] Result<std::unique_ptr<DiskReader>> open_posix_disk_reader(
    const std::filesystem::path& data_directory);

}  // namespace kestrel
