#pragma once

#include <filesystem>

namespace kestrel {

/// Replaces `destination` by the contents and mode of `source`, up to the size that it has now.
/// Throws std::filesystem::filesystem_error with the system call's errno.
/// std::filesystem::copy_file reports a disk that fills during the copy as EIO.
void copy_regular_file(const std::filesystem::path& source,
                       const std::filesystem::path& destination);

}  // namespace kestrel
