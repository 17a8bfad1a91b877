#pragma once

#include <memory>
#include <optional>

#include "central_check/check_client.h"
#include "config/deployment.h"
#include "core/node_context.h"

namespace kestrel::central_check {

/// This node starts the central service, so that the service starts and stops with the cluster.
inline constexpr NodeId kHostNode{Role::kAdmin};

/// The service runs at least until its handle is destroyed, and never outlives the process.
using ServiceHandle = std::shared_ptr<void>;

inline Metric& add_batch_counter(Metrics& metrics) {
  return metrics.add_counter("central_batches_total", "Requests sent to the central service");
}

/// Starts a thread, which busy-polls on `cpu`, or sleeps when idle if there is no `cpu`.
[[nodiscard]] Result<ServiceHandle> start_native_service(const Deployment& deployment,
                                                         std::optional<int> cpu);
[[nodiscard]] Result<std::unique_ptr<CheckClient>> open_native_client(const Deployment& deployment,
                                                                      const NodeContext& context);

/// Starts redis-server, without persistence and with only a Unix socket.
[[nodiscard]] Result<ServiceHandle> start_redis_service(const Deployment& deployment,
                                                        std::optional<int> cpu);
/// Waits for the server, and loads the script and, unless another gateway has, the balances.
/// Without `uses_script`, the client sends the script's one command directly.
[[nodiscard]] Result<std::unique_ptr<CheckClient>> open_redis_client(const Deployment& deployment,
                                                                     const NodeContext& context,
                                                                     bool uses_script);

}  // namespace kestrel::central_check
