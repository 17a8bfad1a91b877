#include "storage/checksummed_file.h"

#include <algorithm>
#include <array>

#include "storage/compressed_payload.h"
#include "storage/crc32c.h"

namespace kestrel {
namespace {

/// Bounds the page cache that a large file occupies, and the burst that delays the log's syncs.
constexpr std::size_t kWriteBatchSize = 4 << 20;

/// In FileHeader::version, so that an earlier release refuses the file, and does not skip it.
constexpr std::uint32_t kCompressedFlag = 1 << 16;

struct FileHeader {
  std::uint32_t checksum = 0;  // Of the rest of the file.
  std::uint32_t version = 0;
  std::array<char, 8> magic{'K', 'S', 'T', 'R', 'F', 'I', 'L', 'E'};
  std::uint64_t payload_size = 0;

  bool operator==(const FileHeader&) const = default;
};
static_assert(sizeof(FileHeader) == 24);

FileHeader make_file_header(std::uint32_t version, Bytes payload) {
  FileHeader header{.version = version, .payload_size = payload.size()};
  const Bytes fields = to_bytes(header).subspan(sizeof(header.checksum));
  header.checksum = compute_crc32c(payload, compute_crc32c(fields));
  return header;
}

Result<> write_content(File& file, std::uint32_t version, Bytes payload) {
  KESTREL_RETURN_IF_ERROR(file.resize(0));
  KESTREL_RETURN_IF_ERROR(file.write(0, to_bytes(make_file_header(version, payload))));
  std::uint64_t offset = sizeof(FileHeader);
  do {
    const Bytes batch = payload.first(std::min(payload.size(), kWriteBatchSize));
    KESTREL_RETURN_IF_ERROR(file.write(offset, batch));
    KESTREL_RETURN_IF_ERROR(file.sync());
    offset += batch.size();
    payload = payload.subspan(batch.size());
    file.evict_cache(offset);
  } while (!payload.empty());
  return {};
}

}  // namespace

ByteBuffer encode_checksummed_file(std::uint32_t version, Bytes payload) {
  ByteBuffer content;
  append_value(content, make_file_header(version, payload));
  append_bytes(content, payload);
  return content;
}

Result<> replace_checksummed_file(Disk& disk, const std::string& name, std::uint32_t version,
                                  Bytes payload) {
  const std::string temporary_name = name + kTemporarySuffix;
  Result<> result =
      disk.open_writable_file(temporary_name)
          .and_then([&](const FilePointer& file) { return write_content(*file, version, payload); })
          .and_then([&] { return disk.rename_file(temporary_name, name); });
  if (!result) {
    std::ignore = disk.unlink_file(temporary_name);  // The next start removes it otherwise.
  }
  return result;
}

Result<> replace_compressed_file(Disk& disk, const std::string& name, std::uint32_t version,
                                 Bytes payload) {
  return replace_checksummed_file(disk, name, version | kCompressedFlag, compress_payload(payload));
}

Result<ChecksummedFile> read_checksummed_file(DiskReader& disk, const std::string& name,
                                              VersionRange versions) {
  const auto has_file = disk.has_file(name);
  KESTREL_RETURN_IF_ERROR(has_file);
  if (!*has_file) {
    return ChecksummedFile{FileStatus::kMissing};
  }
  const auto file = disk.open_file(name);
  KESTREL_RETURN_IF_ERROR(file);
  const auto size = (*file)->get_size();
  KESTREL_RETURN_IF_ERROR(size);
  FileHeader header;
  ByteBuffer payload(std::max(*size, sizeof(header)) - sizeof(header));
  const auto header_size = (*file)->read(0, std::as_writable_bytes(std::span{&header, 1}));
  KESTREL_RETURN_IF_ERROR(header_size);
  const auto payload_size = (*file)->read(sizeof(header), payload);
  KESTREL_RETURN_IF_ERROR(payload_size);
  if (*header_size != sizeof(header) || *payload_size != payload.size() ||
      header != make_file_header(header.version, payload)) {
    return ChecksummedFile{FileStatus::kCorrupt};
  }
  const std::uint32_t version = header.version & ~kCompressedFlag;
  if (version < versions.oldest || version > versions.newest) {
    return make_error("{} has format version {}, expected {}", name, version, versions.newest);
  }
  auto content = version == header.version ? std::move(payload) : decompress_payload(payload);
  return content ? ChecksummedFile{FileStatus::kValid, std::move(*content), version}
                 : ChecksummedFile{FileStatus::kCorrupt};
}

}  // namespace kestrel
