#include "central_check/native_protocol.h"

#include "central_check/backends.h"

namespace kestrel::central_check {

Result<CheckTransport> open_check_transport(Deployment deployment, NodeId node_id) {
  std::erase_if(deployment.nodes, [](const NodeConfig& node) {
    return node.id.role != Role::kGateway && node.id != kHostNode;
  });
  for (NodeConfig& node : deployment.nodes) {
    node.idle_mode = IdleMode::kSleep;  // Starts no socket threads.
    node.udp_port = node.http_port;     // The cluster uses this number only for TCP.
    if (node.id == kHostNode) {
      node.id = kServiceNode;
    }
  }
  deployment.shared_memory_prefix += "-central";
  deployment.cluster.stream.fanout = StreamFanout::kUnicast;  // Joins no multicast group.
  if (deployment.hosts.size() > 1) {
    deployment.transport = TransportKind::kUdp;
  }
  auto metrics = std::make_unique<Metrics>();
  auto network = NetworkTransport::open(deployment, node_id, /*fingerprint=*/0, *metrics);
  KESTREL_RETURN_IF_ERROR(network);
  return CheckTransport{std::move(metrics), std::move(*network),
                        deployment.transport == TransportKind::kSharedMemory};
}

}  // namespace kestrel::central_check
