#include "io/tool_endpoint.h"

#include <random>

#include "io/network_transport.h"

namespace kestrel {

Result<std::unique_ptr<ToolEndpoint>> ToolEndpoint::open(const Deployment& deployment,
                                                         std::uint64_t fingerprint) {
  std::unique_ptr<ToolEndpoint> endpoint{new ToolEndpoint};
  auto transport =
      NetworkTransport::open(deployment, endpoint->node_id_, fingerprint, endpoint->metrics_);
  KESTREL_RETURN_IF_ERROR(transport);
  endpoint->transport_ = std::move(*transport);
  return endpoint;
}

ToolEndpoint::ToolEndpoint()
    : node_id_{.role = Role::kTool, .index = static_cast<std::uint16_t>(std::random_device{}())} {}

ToolEndpoint::~ToolEndpoint() = default;

void ToolEndpoint::send(NodeId destination, MessageKind kind, Bytes header, Bytes body) {
  transport_->send(destination, kind, header, body);
  transport_->flush();
}

void ToolEndpoint::receive(Duration timeout, const std::function<void(const Datagram&)>& handler) {
  if (timeout > 0ns) {
    transport_->wait_for_input(timeout);
  }
  transport_->receive_unicast(handler);
}

}  // namespace kestrel
