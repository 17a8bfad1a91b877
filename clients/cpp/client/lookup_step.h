#pragma once

#include <cstdint>

namespace kestrel {

/// The dependent cache misses of an order lookup. Prefetching one step reads the memory of the
/// previous one, so a caller should do other work between the steps.
enum class LookupStep : std::uint8_t { kAccount, kOrderId, kOrder };

}  // namespace kestrel
