#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <filesystem>

#include "storage/disk.h"
#include "storage/posix_file.h"
#include "storage/posix_open_file.h"

namespace kestrel {

/// Implements the DiskReader methods of `Interface`.
template <typename Interface>
class PosixReader : public Interface {
 public:
  explicit PosixReader(std::filesystem::path path) : path_{std::move(path)} {}

  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry{path_, error}, end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) {
      return make_error("cannot list {}: {}", path_.string(), error.message());
    }
    std::ranges::sort(names);
    return names;
  }

  Result<ByteBuffer> read_file_prefix(const std::string& name, std::size_t max_size) override {
    PosixFile file{get_path(name)};
    KESTREL_RETURN_IF_ERROR(file.open(O_RDONLY));
    return file.read_prefix(max_size);
  }

  Result<MappedFilePointer> map_file(const std::string& name) override {
    auto file = std::make_shared<PosixFile>(get_path(name));
    KESTREL_RETURN_IF_ERROR(file->open(O_RDONLY));
    KESTREL_RETURN_IF_ERROR(file->map(PROT_READ));
    return file;
  }

  Result<FilePointer> open_file(const std::string& name) override {
    return open_posix_file(get_path(name), O_RDONLY);
  }

 protected:
  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const {
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace kestrel
