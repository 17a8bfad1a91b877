#pragma once

#include <cstdint>

#include "core/ids.h"

namespace kestrel {

/// Returns what an order adds, modulo 2^32, to its account's ExpiryChecksum when it expires. The
/// function is part of the protocol; see src/gateway/session/README.md.
[[nodiscard]] constexpr std::uint32_t compute_expiry_term(std::uint32_t day_number,
                                                          OrderId order_id) {
  std::uint64_t value = std::uint64_t{day_number} << 32 | to_underlying(order_id);
  for (int round = 0; round < 3; ++round) {
    value = (value ^ value >> 32) * 0xD6E8'FEB8'6659'FD93;
  }
  return static_cast<std::uint32_t>(value >> 32);
}

}  // namespace kestrel
