#pragma once

#include <atomic>

#include "admin/audit_mirror.h"
#include "admin/endpoints.h"
#include "io/http_server.h"

namespace kestrel::admin {

/// Serves each Endpoint over HTTP: authorization, argument validation and the audit record.
class ApiServer {
 public:
  static constexpr std::size_t kThreadCount = 48;
  /// Further queries are refused, so that threads remain for the kill switch.
  static constexpr std::size_t kMaxQueryCount = 24;

  ApiServer(ClusterAccess& cluster, AuditMirror& audit, NodeId node_id)
      : cluster_{cluster}, audit_{audit}, node_id_{node_id} {}

  void add_routes(httplib::Server& router);

 private:
  void serve_query(const Endpoint& endpoint, const httplib::Request& request,
                   httplib::Response& response);
  void serve_action(const Endpoint& endpoint, const httplib::Request& request,
                    httplib::Response& response);
  void record_unauthorized_action(Json record);
  template <typename Value>
  ApiResult<Value> call_handler(const Endpoint& endpoint, ApiResult<Value> (*handler)(Call&),
                                const Json& values, std::string_view body);

  ClusterAccess& cluster_;
  AuditMirror& audit_;
  NodeId node_id_;
  std::atomic<std::size_t> query_count_{0};
  std::atomic<std::int64_t> unauthorized_second_{0};  // Monotonic time of the last such record.
};

}  // namespace kestrel::admin
