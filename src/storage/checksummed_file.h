#pragma once

#include <cstdint>
#include <string>

#include "storage/disk.h"

namespace kestrel {

[[nodiscard]] ByteBuffer encode_checksummed_file(std::uint32_t version, Bytes payload);

/// Atomically and durably replaces file `name` with a header and `payload`. `version` is the
/// caller's payload format. Blocks, and any thread may call it.
[[nodiscard]] Result<> replace_checksummed_file(Disk& disk, const std::string& name,
                                                std::uint32_t version, Bytes payload);

/// As above, but the file is compressed, and release 0.4.0 refuses it.
[[nodiscard]] Result<> replace_compressed_file(Disk& disk, const std::string& name,
                                               std::uint32_t version, Bytes payload);

/// The payload formats that a reader accepts. A writer uses the newest.
struct VersionRange {
  constexpr VersionRange(std::uint32_t version) : VersionRange{version, version} {}
  constexpr VersionRange(std::uint32_t oldest_version, std::uint32_t newest_version)
      : oldest{oldest_version}, newest{newest_version} {}

  std::uint32_t oldest;
  std::uint32_t newest;
};

enum class FileStatus : std::uint8_t { kValid, kMissing, kCorrupt };

struct ChecksummedFile {
  FileStatus status = FileStatus::kMissing;
  ByteBuffer payload;  // Empty unless `status` is kValid.
  std::uint32_t version = 0;
};

/// Blocks. A file that cannot be read, or is intact and of another version, is an error.
[[nodiscard]] Result<ChecksummedFile> read_checksummed_file(DiskReader& disk,
                                                            const std::string& name,
                                                            VersionRange versions);

}  // namespace kestrel
