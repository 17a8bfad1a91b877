#pragma once

#include "bench/report.h"

namespace kestrel::bench {

/// Writes a cluster directory whose accounts, instruments and retention suit the load in `options`.
[[nodiscard]] Result<Deployment> init_bench_cluster(const BenchOptions& options,
                                                    const std::filesystem::path& directory);

/// Starts a cluster unless `options` names a running one, loads it, injects the faults, checks the
/// history and stops the cluster. The caller must be the only thread of its process.
[[nodiscard]] Result<RunRecord> run_bench(const BenchOptions& options);

}  // namespace kestrel::bench
