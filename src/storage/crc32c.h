#pragma once

#include <cstdint>

#include "core/bytes.h"

namespace kestrel {

/// Returns the CRC32C of `bytes`. Pass an earlier result as `prefix_checksum` to continue it.
[[nodiscard]] std::uint32_t compute_crc32c(Bytes bytes, std::uint32_t prefix_checksum = 0);

}  // namespace kestrel
