#pragma once

#include <span>

#include "bench/report.h"

namespace kestrel::bench {

/// Returns the quantiles of each OrderStage over all gateways and engines, after the warm-up. They
/// are interpolated within buckets that are up to 50% wide.
[[nodiscard]] Report describe_stages(std::span<const NodeRecord> nodes);

/// Returns the event loops' busy nanoseconds for each request, by stage. A loop that polls between
/// requests spends more on each than one with a backlog.
[[nodiscard]] Report describe_stage_costs(std::span<const NodeRecord> nodes);

}  // namespace kestrel::bench
