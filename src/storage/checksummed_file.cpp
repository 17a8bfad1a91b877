#include "storage/checksummed_file.h"

#include <algorithm>
#include <array>

#include "storage/crc32c.h"

namespace kestrel {
namespace {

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

}  // namespace

PayloadProducer make_payload_producer(ByteBuffer payload) {
  return [buffer = std::make_shared<const ByteBuffer>(std::move(payload))] { return buffer; };
}

DiskOperation write_checksummed_file(Disk& disk, const std::string& name, std::uint32_t version,
                                     PayloadProducer producer, DiskQueue queue) {
  auto produce_content = [version, producer = std::move(producer)] {
    const SharedBuffer payload = producer();
    const auto header = std::make_shared<ByteBuffer>();
    append_value(*header, make_file_header(version, *payload));
    return std::vector<SharedBuffer>{header, payload};
  };
  return disk.replace_file(name, std::move(produce_content), queue);
}

DiskOperation write_checksummed_file(Disk& disk, const std::string& name, std::uint32_t version,
                                     ByteBuffer payload, DiskQueue queue) {
  return write_checksummed_file(disk, name, version, make_payload_producer(std::move(payload)),
                                queue);
}

Result<ChecksummedFile> read_checksummed_file(DiskReader& disk, const std::string& name,
                                              std::uint32_t version) {
  const auto names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  if (!std::ranges::binary_search(*names, name)) {
    return ChecksummedFile{FileStatus::kMissing};
  }
  auto content = disk.read_file(name);
  KESTREL_RETURN_IF_ERROR(content);
  Bytes payload = *content;
  const auto header = consume_value<FileHeader>(payload);
  if (!header || *header != make_file_header(header->version, payload)) {
    return ChecksummedFile{FileStatus::kCorrupt};
  }
  if (header->version != version) {
    return make_error("{} has format version {}, expected {}", name, header->version, version);
  }
  content->erase(content->begin(), content->begin() + sizeof(FileHeader));
  return ChecksummedFile{FileStatus::kValid, std::move(*content)};
}

}  // namespace kestrel
