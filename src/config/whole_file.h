#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include "core/result.h"

namespace kestrel {

inline constexpr auto kPrivateFileMode = static_cast<std::filesystem::perms>(0600);
inline constexpr auto kPublicFileMode = static_cast<std::filesystem::perms>(0644);

using FileStream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

/// `mode` is that of fopen.
[[nodiscard]] Result<FileStream> open_stream(const std::filesystem::path& path, const char* mode);

/// Returns a read-only stream. `contents` must outlive it.
[[nodiscard]] Result<FileStream> open_memory_stream(std::string_view contents);

[[nodiscard]] Result<std::string> read_whole_file(const std::filesystem::path& path);

/// Returns bytes [`begin`, `end`), or an error if the file is shorter.
[[nodiscard]] Result<std::string> read_file_range(const std::filesystem::path& path,
                                                  std::uint64_t begin, std::uint64_t end);

/// Durably replaces everything from `offset` on in an existing file. A crash can leave a prefix.
[[nodiscard]] Result<> replace_file_suffix(const std::filesystem::path& path, std::uint64_t offset,
                                           std::string_view contents);

/// Makes every file durable that is on the file system of `directory`.
[[nodiscard]] Result<> sync_file_system(const std::filesystem::path& directory);

/// Writes `contents` durably. After a crash, the file has either the old or the new contents.
[[nodiscard]] Result<> replace_whole_file(const std::filesystem::path& path,
                                          std::string_view contents, std::filesystem::perms mode);

}  // namespace kestrel
