#pragma once

#include <atomic>
#include <cstdint>

#include "admin/api/call.h"
#include "admin/api/endpoints.h"
#include "admin/audit/audit_mirror.h"
#include "admin/standby_monitor.h"
#include "io/http_router.h"

namespace kestrel::admin {

/// Serves each Endpoint over HTTP: access control, argument validation and the audit record.
class ApiServer {
 public:
  /// `standby` is null if the cluster has none.
  ApiServer(ClusterAccess& cluster, AuditMirror& audit, StandbyMonitor* standby, NodeId node_id)
      : cluster_{cluster}, audit_{audit}, standby_{standby}, node_id_{node_id} {}

  void add_routes(HttpRouter& router);

 private:
  HttpRoute make_route(const Endpoint& endpoint);
  HttpResponse serve_query(const Endpoint& endpoint, const ReceivedRequest& request);
  HttpResponse serve_action(const Endpoint& endpoint, const ReceivedRequest& request);
  void record_unauthorized_action(const Endpoint& endpoint, const ReceivedRequest& request);
  ApiResult<Caller> authenticate_request(const Endpoint& endpoint, const ReceivedRequest& request);
  ApiResult<Call> make_call(const Endpoint& endpoint, const Caller& caller,
                            const ApiResult<Json>& values, const ReceivedRequest& request);

  ClusterAccess& cluster_;
  AuditMirror& audit_;
  StandbyMonitor* standby_;
  NodeId node_id_;
  std::atomic<std::int64_t> unauthorized_second_ = 0;  // Monotonic time of the last such record.
  std::atomic<std::int64_t> unauthorized_query_second_ = 0;
};

}  // namespace kestrel::admin
