#pragma once

#include <vector>

#include "core/result.h"

namespace kestrel {

/// Returns the CPUs on which the calling thread may run, in ascending order.
[[nodiscard]] std::vector<int> get_thread_affinity();

/// Restricts the calling thread, and the threads that it starts later, to `cpus`.
[[nodiscard]] Result<> set_thread_affinity(const std::vector<int>& cpus);

}  // namespace kestrel
