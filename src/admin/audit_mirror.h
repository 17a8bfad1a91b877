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

  /// Adds the routes through which peers read and append.
  void add_routes(httplib::Server& router);
  /// Copies what is missing. Returns the names of the peers for which that failed.
  std::vector<std::string> copy_from_peers();
  /// Returns once one peer has synced every record that this process has written, or else with the
  /// last peer's error. Succeeds if there is no peer.
  [[nodiscard]] Result<> replicate_own_records();
  void run_until_stopped(const std::stop_token& stop_token);

  [[nodiscard]] AuditStore& get_store() const { return store_; }

 private:
  Result<> copy_from_peer(const Deployment& deployment, const NodeConfig& peer);
  Result<> copy_to_peer(const Deployment& deployment, const NodeConfig& peer);
  [[nodiscard]] bool is_peer(const NodeConfig& node) const {
    return node.id.role == Role::kAdmin && node.id != node_id_;
  }

  AuditStore& store_;
  ClusterAccess& cluster_;
  NodeId node_id_;
};

}  // namespace kestrel::admin
