#pragma once

#include <filesystem>

#include "core/file_descriptor.h"
#include "storage/disk.h"

namespace kestrel {

/// `flags` are those of open(2). A new file is private to its owner.
[[nodiscard]] Result<FilePointer> open_posix_file(const std::filesystem::path& path, int flags);

/// Opens `path` and takes an exclusive lock on it, without waiting.
[[nodiscard]] Result<FileDescriptor> lock_path(const std::filesystem::path& path, int flags);

}  // namespace kestrel
