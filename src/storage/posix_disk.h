#pragma once

#include <filesystem>
#include <memory>

#include "storage/disk.h"

namespace kestrel {

struct PosixDiskOptions {
  std::size_t reserved_bytes = 0;  // The size of the PageReserve.
  /// Each commit waits for a sync. Appends then take their own page faults, on base pages: a fault
  /// is short beside a sync, and pre-faulting would compete with the syncs for the background CPUs.
  bool is_commit_synced = false;
};

/// Opens `data_directory` as a PosixDisk, creating it and the marker file if necessary. Fails if
/// another disk holds the directory's lock. `marker_path` belongs on tmpfs.
///
/// The background threads inherit the CPU affinity and signal mask of the calling thread. The
/// destructor completes pending operations.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_posix_disk(
    const std::filesystem::path& data_directory, const std::filesystem::path& marker_path,
    const PosixDiskOptions& options = {});

/// Opens an existing `data_directory` read-only and without its lock, so its node may be running.
[[nodiscard]] Result<std::unique_ptr<DiskReader>> open_posix_disk_reader(
    const std::filesystem::path& data_directory);

}  // namespace kestrel
