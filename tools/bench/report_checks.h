#pragma once

#include "bench/report.h"

namespace kestrel::bench {

// The pass criteria of a run. `report` already has all measurements.

/// Adds "sustained" and "not_sustained_because".
void add_sustained(Report& report, Duration round_trip_limit);

/// Adds "failures", which lists the wrong or missing answers and the faults without a recovery.
void add_failures(Report& report, const RunRecord& run);

}  // namespace kestrel::bench
