#pragma once

#include <filesystem>

#include "core/result.h"

namespace kestrel {

/// Makes the creation, renaming or removal of `path` durable. A sync of `path` itself does not.
[[nodiscard]] Result<> sync_parent_directory(const std::filesystem::path& path);

/// Creates `path` and its missing ancestors, and makes their names durable.
[[nodiscard]] Result<> create_durable_directories(const std::filesystem::path& path);

}  // namespace kestrel
