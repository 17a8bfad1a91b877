#pragma once

#include <span>

#include "bench/sampling.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel::bench {

/// Takes 10% of each of `cpus` for `duration`, in slices of 1 to 20 ms, as a busy hypervisor does.
/// Returns the number of slices. Needs CAP_SYS_NICE, because the slices have real-time priority.
[[nodiscard]] Result<std::size_t> take_cpu_slices(std::span<const int> cpus, Duration duration,
                                                  Random& random);

}  // namespace kestrel::bench
