#pragma once

#include <filesystem>
#include <functional>

#include "config/deployment.h"
#include "core/metrics.h"
#include "io/http_router.h"

namespace kestrel {

class EventLoop;
class NetworkTransport;

struct ProcessLabels {
  std::string name;
  std::string role;
  std::string host;  // Empty for a process that is not in the config.
};

/// Adds GET /health, /status and /metrics. They never involve the event loop's thread.
/// /metrics reports the file system of `data_directory`, unless that is empty.
void add_status_routes(HttpRouter& router, const ProcessLabels& labels, const Metrics& metrics,
                       const std::filesystem::path& data_directory = {});

/// Adds POST `path`, which needs the admin token. It answers 200, or 409 with the error of
/// `action`.
void add_action_route(HttpRouter& router, const std::string& path,
                      std::function<Result<>()> action);

/// Adds GET /stalls, which needs the admin token and returns the bytes of the loop's StallLog.
void add_stall_route(HttpRouter& router, EventLoop& loop);

/// Adds PUT /faults. The arguments must outlive the router's threads.
void add_fault_route(HttpRouter& router, const Deployment& deployment, EventLoop& loop,
                     NetworkTransport& transport);

}  // namespace kestrel
