#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "config/deployment.h"
#include "core/metrics.h"
#include "core/node.h"

namespace kestrel {

class NetworkTransport;

/// Lets a program that is not in the config exchange datagrams with nodes, as a Role::kTool with a
/// random index. It is used from one thread and does not receive the live stream.
class ToolEndpoint final : public Transport {
 public:
  /// `fingerprint` comes from compute_fingerprint.
  [[nodiscard]] static Result<std::unique_ptr<ToolEndpoint>> open(const Deployment& deployment,
                                                                  std::uint64_t fingerprint);
  ~ToolEndpoint() override;

  void send(NodeId destination, MessageKind kind, Bytes header, Bytes body) override;

  /// Passes a batch of datagrams to `handler`, waiting up to `timeout` if none is queued. It may
  /// return earlier without a datagram.
  void receive(Duration timeout, const std::function<void(const Datagram&)>& handler);

  [[nodiscard]] NodeId get_node_id() const { return node_id_; }

 private:
  ToolEndpoint();

  NodeId node_id_;
  Metrics metrics_;
  std::unique_ptr<NetworkTransport> transport_;
};

}  // namespace kestrel
