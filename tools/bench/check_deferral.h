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

/// Returns the resident memory for the messages by which a checker that runs during the load lags.
/// Without it, the load threads wait for page faults and for locks that the checker's threads hold.
[[nodiscard]] std::size_t choose_lag_bytes(const BenchOptions& options, const LoadPlan& plan);

}  // namespace kestrel::bench
