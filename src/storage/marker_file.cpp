#include "storage/marker_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <fstream>

#include "core/file_descriptor.h"
#include "storage/posix_open_file.h"

namespace kestrel {
namespace {

constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
constexpr std::size_t kBootIdOffset = 8;
/// Populating holds the address space's lock, for which the event loop's allocations wait.
constexpr std::size_t kPopulationStepSize = 256 << 10;

using BootId = std::array<char, 36>;

/// Maps kMaxMarkerSize bytes whatever the file's size, so that a resize moves nothing.
class MarkerFile final : public MarkerMapping {
 public:
  MarkerFile(std::filesystem::path path, FileDescriptor lock, FileDescriptor file, void* address)
      : path_{std::move(path)},
        lock_{std::move(lock)},
        file_{std::move(file)},
        address_{static_cast<std::byte*>(address)} {}
  MarkerFile(const MarkerFile&) = delete;
  MarkerFile& operator=(const MarkerFile&) = delete;
  ~MarkerFile() override { ::munmap(address_, kMaxMarkerSize); }

  MutableBytes get_bytes() override { return {address_, size_}; }

  /// Allocates and pre-faults every new page, so that no store raises SIGBUS or takes a page fault.
  Result<> resize(std::size_t size) override {
    const std::size_t old_size = size_;
    const int status =
        size > old_size ? TEMP_FAILURE_RETRY(::fallocate(file_.get(), 0, old_size, size - old_size))
                        : TEMP_FAILURE_RETRY(::ftruncate(file_.get(), size));
    if (status != 0) {
      return make_errno_error("cannot allocate {} bytes for the marker {}", size, path_.native());
    }
    for (std::size_t offset = old_size - old_size % ::getpagesize(); offset < size;
         offset += kPopulationStepSize) {
      // A failure only costs page faults.
      ::madvise(address_ + offset, std::min(kPopulationStepSize, size - offset),
                MADV_POPULATE_WRITE);
    }
    size_ = size;
    return {};
  }

  bool is_unlinked() override {
    struct stat attributes{};
    return ::fstat(lock_.get(), &attributes) == 0 && attributes.st_nlink == 0;
  }

 private:
  std::filesystem::path path_;
  /// Not the descriptor that was mapped: a mapping holds its open file, and so the lock, until the
  /// kernel frees a killed process's address space, which can happen after waitpid returns.
  FileDescriptor lock_;
  FileDescriptor file_;
  std::byte* address_;
  std::atomic<std::size_t> size_ = 0;
};

Result<MarkerPointer> map_whole_file(const std::filesystem::path& path, std::size_t min_size) {
  auto lock = lock_path(path, O_RDONLY | O_CREAT | O_NOFOLLOW);
  KESTREL_RETURN_IF_ERROR(lock);
  FileDescriptor file{::open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC)};
  struct stat attributes{};
  if (!file.is_open() || ::fstat(file.get(), &attributes) != 0) {
    return make_errno_error("cannot open the marker {}", path.native());
  }
  void* const address =
      ::mmap(nullptr, kMaxMarkerSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map {}", path.native());
  }
  auto marker = std::make_shared<MarkerFile>(path, std::move(*lock), std::move(file), address);
  KESTREL_RETURN_IF_ERROR(
      marker->resize(std::clamp<std::size_t>(attributes.st_size, min_size, kMaxMarkerSize)));
  return marker;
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
  auto marker = map_whole_file(path, min_size);
  KESTREL_RETURN_IF_ERROR(marker);
  if (const MutableBytes bytes = (*marker)->get_bytes(); !has_boot_id(bytes, *boot_id)) {
    std::ranges::fill(bytes.first(kMarkerHeaderSize), std::byte{0});
    std::memcpy(bytes.data() + kBootIdOffset, boot_id->data(), boot_id->size());
  }
  return marker;
}

bool has_current_boot_id(Bytes file) {
  const auto boot_id = read_boot_id();
  return boot_id && has_boot_id(file, *boot_id);
}

}  // namespace kestrel
