#pragma once

#include "config/deployment.h"

namespace kestrel {

/// Checks the rules that involve several settings, hosts or nodes.
[[nodiscard]] Result<> validate_deployment(const Deployment& deployment);

}  // namespace kestrel
