#pragma once

#include "io/network_transport.h"

namespace kestrel::central_check {

/// The service and the gateways form a network of their own. In it the service has a sequencer's
/// id, because the transport gives that pair of roles shared-memory rings.
inline constexpr NodeId kServiceNode = make_sequencer_node();

/// The most operations that one gateway has in flight. They fit in one shared-memory ring.
inline constexpr std::size_t kWindowSize = 16'384;

/// Followed by Operations in a request, and by one Verdict for each of them in its reply.
struct BatchHeader {
  std::uint64_t gateway_nonce = 0;
  std::uint64_t first_sequence = 0;  // Numbers the operations of one gateway process from 0.
};

struct CheckTransport {
  std::unique_ptr<Metrics> metrics;  // Separate from the node's, whose counters have equal names.
  std::unique_ptr<NetworkTransport> network;
  bool has_rings = false;

  void send_batch(NodeId destination, const BatchHeader& header, Bytes body) const {
    network->send(destination, MessageKind::kChannel, to_bytes(header), body);
    network->flush();
  }

  /// With rings it makes no system call.
  BatchStatus receive_batch(const NetworkTransport::Handler& handler) const {
    return has_rings ? network->receive_from_rings(handler) : network->receive_unicast(handler);
  }
};

/// Opens the end of a gateway or of kServiceNode, with the transport kind of `deployment`.
[[nodiscard]] Result<CheckTransport> open_check_transport(Deployment deployment, NodeId node_id);

}  // namespace kestrel::central_check
