#include "storage/disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel {

Result<bool> DiskReader::has_file(const std::string& name) {
  return list_files().map([&](const std::vector<std::string>& names) {
    return std::ranges::binary_search(names, name);
  });
}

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

Result<> Disk::retire_file(const std::string& name) {
  const Result<bool> is_moved = retire_handler_ ? retire_handler_(name) : false;
  KESTREL_RETURN_IF_ERROR(is_moved);
  return *is_moved ? Result<>{} : unlink_file(name);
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
