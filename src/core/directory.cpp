#include "core/directory.h"

#include <fcntl.h>

#include "core/file_descriptor.h"

namespace kestrel {

namespace fs = std::filesystem;

Result<> sync_parent_directory(const fs::path& path) {
  const fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory{::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!directory.is_open() || ::fsync(directory.get()) != 0) {
    return make_errno_error("cannot sync {}", parent.native());
  }
  return {};
}

Result<> create_durable_directories(const fs::path& path) {
  std::error_code error;
  if (path.empty() || fs::is_directory(path, error)) {
    return {};
  }
  KESTREL_RETURN_IF_ERROR(create_durable_directories(path.parent_path()));
  fs::create_directory(path, error);
  if (error) {
    return make_error("cannot create {}: {}", path.native(), error.message());
  }
  return sync_parent_directory(path);
}

}  // namespace kestrel
