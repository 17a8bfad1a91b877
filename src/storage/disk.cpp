#include "storage/disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel {

Result<ByteBuffer> DiskReader::read_file_prefix(const std::string& name, std::size_t max_size) {
  const auto file = open_file(name);
  KESTREL_RETURN_IF_ERROR(file);
  const auto file_size = (*file)->get_size();
  KESTREL_RETURN_IF_ERROR(file_size);
  ByteBuffer content(std::min(*file_size, max_size));
  const auto size = (*file)->read(0, content);
  KESTREL_RETURN_IF_ERROR(size);
  content.resize(*size);
  return content;
}

void Disk::remove_file(const std::string& name) {
  const auto remove = [this, name] {
    if (const Result<> result = unlink_file(name); !result) {
      spdlog::warn("{}", result.error().message);
    }
  };
  run_task(remove, DiskQueue::kBulk);
}

}  // namespace kestrel
