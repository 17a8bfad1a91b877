#pragma once

#include "gateway/session/reject_log.h"
#include "io/node_runtime.h"

namespace kestrel::record {

/// Serves kRejectsPath. The event loop of `runtime` owns `rejects`.
void add_reject_route(NodeRuntime& runtime, gateway::RejectLog& rejects);

}  // namespace kestrel::record
