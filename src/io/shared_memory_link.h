#pragma once

#include <memory>
#include <vector>

#include "config/deployment.h"
#include "io/packet_ring.h"

namespace kestrel {

/// One node's view of the file in /dev/shm that holds both rings between it and `peer`.
struct SharedMemoryLink {
  NodeId peer;
  bool can_peer_sleep = false;
  PacketRing inbound;
  PacketRing outbound;
  std::shared_ptr<void> mapping;
};

/// Creates or attaches the links between `node` and its order-path peers on the same host. Like a
/// new socket, a link starts with no inbound packets. The caller must be the only process of
/// `node`.
[[nodiscard]] Result<std::vector<SharedMemoryLink>> open_shared_memory_links(
    const Deployment& deployment, const NodeConfig& node);

}  // namespace kestrel
