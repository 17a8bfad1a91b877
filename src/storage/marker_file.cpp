#include "storage/marker_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <fstream>

namespace kestrel {
namespace {

constexpr std::uint32_t kMarkerVersion = 1;
constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

using BootId = std::array<char, 36>;

}  // namespace

struct MarkerFile::Layout {
  struct Slot {
    std::uint64_t size;
    std::array<std::byte, kMaxMarkerSize> bytes;
  };

  std::atomic<std::uint32_t> version;      // 0 while the file holds no valid marker.
  std::atomic<std::uint32_t> write_count;  // Its parity selects the current slot.
  BootId boot_id;
  alignas(64) std::array<Slot, 2> slots;
};

Result<> MarkerFile::open() {
  BootId boot_id{};
  if (!std::ifstream{kBootIdPath}.read(boot_id.data(), boot_id.size())) {
    return make_errno_error("cannot read {}", kBootIdPath);
  }
  KESTREL_RETURN_IF_ERROR(file_.open(O_RDWR | O_CREAT | O_NOFOLLOW));
  KESTREL_RETURN_IF_ERROR(lock_file_.open(O_RDONLY));
  KESTREL_RETURN_IF_ERROR(lock_file_.lock());
  KESTREL_RETURN_IF_ERROR(file_.allocate(sizeof(Layout)));
  KESTREL_RETURN_IF_ERROR(file_.map(PROT_READ | PROT_WRITE));
  layout_ = reinterpret_cast<Layout*>(file_.get_bytes().data());
  if (layout_->version != kMarkerVersion || layout_->boot_id != boot_id) {
    invalidate();
    write({});
    layout_->boot_id = boot_id;
    layout_->version = kMarkerVersion;
  }
  return {};
}

void MarkerFile::write(Bytes marker) {
  KESTREL_ASSERT(marker.size() <= kMaxMarkerSize, "marker has {} bytes", marker.size());
  const std::uint32_t write_count = layout_->write_count.load(std::memory_order_relaxed) + 1;
  Layout::Slot& slot = layout_->slots[write_count % 2];
  slot.size = marker.size();
  std::copy_n(marker.data(), marker.size(), slot.bytes.data());
  layout_->write_count.store(write_count, std::memory_order_release);
  // Keeps the compiler from moving the next call's stores into the slot that is still selected.
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

ByteBuffer MarkerFile::read() const {
  const Layout::Slot& slot = layout_->slots[layout_->write_count % 2];
  if (layout_->version != kMarkerVersion || slot.size > kMaxMarkerSize) {
    return {};
  }
  return {slot.bytes.begin(), slot.bytes.begin() + slot.size};
}

void MarkerFile::invalidate() { layout_->version = 0; }

}  // namespace kestrel
