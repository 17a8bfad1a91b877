#pragma once

#include "bench/load_plan.h"

namespace kestrel::bench {

/// Predicts choose_deferred_bytes for the CPU placement of a new cluster in `directory`.
[[nodiscard]] bool will_defer_check(const BenchOptions& options,
                                    const std::filesystem::path& directory);

/// Returns the memory in which the clients' messages wait until the load has ended, or 0 if the
/// checker runs during the load. Fails if `--check after` is impossible.
[[nodiscard]] Result<std::size_t> choose_deferred_bytes(const BenchOptions& options,
                                                        const Deployment& deployment,
                                                        const LoadPlan& plan);

}  // namespace kestrel::bench
