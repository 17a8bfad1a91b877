#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "storage/disk.h"

namespace kestrel {

/// Returns a file's payload. Runs on another thread, so it must own its inputs.
using PayloadProducer = std::function<SharedBuffer()>;

[[nodiscard]] PayloadProducer make_payload_producer(ByteBuffer payload);

/// Atomically replaces file `name` with a header and the payload. The checksum is computed in the
/// background. `version` is the caller's payload format.
DiskOperation write_checksummed_file(Disk& disk, const std::string& name, std::uint32_t version,
                                     PayloadProducer producer, DiskQueue queue);
DiskOperation write_checksummed_file(Disk& disk, const std::string& name, std::uint32_t version,
                                     ByteBuffer payload, DiskQueue queue);

enum class FileStatus : std::uint8_t { kValid, kMissing, kCorrupt };

struct ChecksummedFile {
  FileStatus status = FileStatus::kMissing;
  ByteBuffer payload;  // Empty unless `status` is kValid.
};

/// Blocks. An I/O failure, or an intact file whose version is not `version`, is an error.
[[nodiscard]] Result<ChecksummedFile> read_checksummed_file(DiskReader& disk,
                                                            const std::string& name,
                                                            std::uint32_t version);

}  // namespace kestrel
