#pragma once

#include <stop_token>

#include "admin/audit_store.h"
#include "admin/cluster_access.h"

namespace httplib {
class Server;
}

namespace kestrel::admin {

/// Copies the other admin nodes' audit files into the local store, so that the record outlives a
/// node and its disk.
class AuditMirror {
 public:
  AuditMirror(AuditStore& store, ClusterAccess& cluster, NodeId node_id)
      : store_{store}, cluster_{cluster}, node_id_{node_id} {}

  /// Adds the routes from which peers copy.
  void add_routes(httplib::Server& router);
  /// Copies what is missing. Returns the names of the peers for which that failed.
  std::vector<std::string> copy_from_peers();
  void run_until_stopped(const std::stop_token& stop_token);

  [[nodiscard]] AuditStore& get_store() const { return store_; }

 private:
  Result<> copy_from_peer(const Deployment& deployment, const NodeConfig& peer);

  AuditStore& store_;
  ClusterAccess& cluster_;
  NodeId node_id_;
};

}  // namespace kestrel::admin
