#include "storage/crc32c.h"

#include <isa-l/crc.h>

#include <algorithm>

namespace kestrel {

std::uint32_t compute_crc32c(Bytes bytes, std::uint32_t prefix_checksum) {
  constexpr std::size_t kMaxChunkSize = 1 << 30;  // crc32_iscsi takes the size as an int.
  std::uint32_t state = ~prefix_checksum;
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kMaxChunkSize);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  return ~state;
}

}  // namespace kestrel
