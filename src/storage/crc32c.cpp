#include "storage/crc32c.h"

#include <immintrin.h>
#include <isa-l/crc.h>

#include <algorithm>

namespace kestrel {
namespace {

/// ISA-L's AVX-512 code returns with the upper halves of the vector registers in use. Until they
/// are cleared, each SSE instruction depends on its destination register, and runs up to 5 times
/// slower.
[[gnu::target("avx")]] void clear_upper_registers() { _mm256_zeroupper(); }

}  // namespace

std::uint32_t compute_crc32c(Bytes bytes, std::uint32_t prefix_checksum) {
  constexpr std::size_t kMaxChunkSize = 1 << 30;  // crc32_iscsi takes the size as an int.
  std::uint32_t state = ~prefix_checksum;
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kMaxChunkSize);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  if (__builtin_cpu_supports("avx")) {
    clear_upper_registers();
  }
  return ~state;
}

}  // namespace kestrel
