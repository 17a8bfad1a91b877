#pragma once

#include "simulation/environment.h"
#include "simulation/network.h"

namespace kestrel::simulation {

/// Encodes `packet` as the production transport does, flips one bit or truncates it, and requires
/// that the production decoder refuses the result.
void check_corruption_is_detected(Environment& environment, NodeId destination,
                                  const Packet& packet);

}  // namespace kestrel::simulation
