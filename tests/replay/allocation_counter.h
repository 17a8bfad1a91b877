#pragma once

#include <cstddef>

namespace kestrel {

/// Returns the number of calls of operator new on this thread.
[[nodiscard]] std::size_t get_allocation_count();

}  // namespace kestrel
