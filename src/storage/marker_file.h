#pragma once

#include <filesystem>

#include "storage/disk.h"

namespace kestrel {

/// Implements Disk::map_marker. The file is bound to the kernel's boot id, so its content cannot
/// survive a reboot on any file system. Fails if another process has it mapped.
[[nodiscard]] Result<MarkerPointer> map_marker_file(const std::filesystem::path& path,
                                                    std::size_t min_size);

/// Returns whether `file`, a copy of a marker, was written since the kernel started.
[[nodiscard]] bool has_current_boot_id(Bytes file);

}  // namespace kestrel
