#include "storage/marker_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "core/file_descriptor.h"
#include "storage/posix_open_file.h"

namespace kestrel {
namespace {

constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
constexpr std::size_t kBootIdOffset = 8;

using BootId = std::array<char, 36>;

class MarkerFile final : public MarkerMapping {
 public:
  MarkerFile(FileDescriptor lock, MutableBytes bytes) : lock_{std::move(lock)}, bytes_{bytes} {}
  MarkerFile(const MarkerFile&) = delete;
  MarkerFile& operator=(const MarkerFile&) = delete;
  ~MarkerFile() override { ::munmap(bytes_.data(), bytes_.size()); }

  MutableBytes get_bytes() override { return bytes_; }

  bool is_unlinked() override {
    struct stat attributes{};
    return ::fstat(lock_.get(), &attributes) == 0 && attributes.st_nlink == 0;
  }

 private:
  /// Not the descriptor that was mapped: a mapping holds its open file, and so the lock, until the
  /// kernel frees a killed process's address space, which can happen after waitpid returns.
  FileDescriptor lock_;
  MutableBytes bytes_;
};

/// Allocates and pre-faults every page, so that no store raises SIGBUS or takes a page fault.
Result<MutableBytes> map_whole_file(const std::filesystem::path& path, std::size_t min_size) {
  const FileDescriptor file{::open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC)};
  struct stat attributes{};
  if (!file.is_open() || TEMP_FAILURE_RETRY(::fallocate(file.get(), 0, 0, min_size)) != 0 ||
      ::fstat(file.get(), &attributes) != 0) {
    return make_errno_error("cannot allocate {} bytes for the marker {}", min_size, path.native());
  }
  const std::size_t size = attributes.st_size;
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map {}", path.native());
  }
  ::madvise(address, size, MADV_POPULATE_WRITE);  // A failure only costs page faults.
  return MutableBytes{static_cast<std::byte*>(address), size};
}

Result<BootId> read_boot_id() {
  BootId boot_id{};
  if (!std::ifstream{kBootIdPath}.read(boot_id.data(), boot_id.size())) {
    return make_errno_error("cannot read {}", kBootIdPath);
  }
  return boot_id;
}

bool has_boot_id(Bytes file, const BootId& boot_id) {
  return file.size() >= kMarkerHeaderSize &&
         std::memcmp(file.data() + kBootIdOffset, boot_id.data(), boot_id.size()) == 0;
}

}  // namespace

Result<MarkerPointer> map_marker_file(const std::filesystem::path& path, std::size_t min_size) {
  const auto boot_id = read_boot_id();
  KESTREL_RETURN_IF_ERROR(boot_id);
  auto lock = lock_path(path, O_RDONLY | O_CREAT | O_NOFOLLOW);
  KESTREL_RETURN_IF_ERROR(lock);
  const auto bytes = map_whole_file(path, min_size);
  KESTREL_RETURN_IF_ERROR(bytes);
  if (!has_boot_id(*bytes, *boot_id)) {
    std::ranges::fill(bytes->first(kMarkerHeaderSize), std::byte{0});
    std::memcpy(bytes->data() + kBootIdOffset, boot_id->data(), boot_id->size());
  }
  return std::make_shared<MarkerFile>(std::move(*lock), *bytes);
}

bool has_current_boot_id(Bytes file) {
  const auto boot_id = read_boot_id();
  return boot_id && has_boot_id(file, *boot_id);
}

}  // namespace kestrel
