#pragma once

#include "simulation/environment.h"

namespace kestrel::simulation {

/// Runs a cluster whose clients are FIX initiators behind one adapter, through a phase with faults
/// and day rolls and a phase without. Throws CheckFailure.
void run_fix_cluster(Environment& environment);

}  // namespace kestrel::simulation
