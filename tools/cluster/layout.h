#pragma once

#include <span>

#include "cluster/profile.h"
#include "config/deployment.h"

namespace kestrel {

/// Chooses hosts, ports, CPUs and timeouts for `profile`, applies `options.settings`, and validates
/// the result. `cpus` are those that a single-host cluster may use. Leaves the secrets unset.
[[nodiscard]] Result<Deployment> plan_layout(const Profile& profile, const ClusterOptions& options,
                                             std::span<const int> cpus);

}  // namespace kestrel
