#pragma once

#include "config/deployment.h"

namespace kestrel {

/// Sets the durability, timeouts, fanout and MTU in `deployment.cluster` from its hosts,
/// its transport and its nodes' idle modes. `is_polling` means that assign_cpus has pinned the
/// nodes.
void choose_default_settings(Deployment& deployment, bool is_polling);

}  // namespace kestrel
