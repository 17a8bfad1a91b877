#pragma once

#include <vector>

#include "config/deployment.h"
#include "io/node_map.h"
#include "io/packet_codec.h"
#include "io/socket.h"

namespace kestrel {

/// Signs datagrams and sends them over UDP. A packet leaves during `send`, unless it fills the MTU
/// and two such packets fit one system call: it then waits for a shorter one or for `flush`, so
/// that a burst passes through the network stack once (GSO).
class UdpSender {
 public:
  /// `bound_socket` is the node's receiving socket. It and `codec` must outlive the sender.
  UdpSender(const FileDescriptor& bound_socket, PacketCodec& codec, std::size_t max_payload_size,
            Metrics& metrics);

  /// Replaces all routes with those of `node_id` in `deployment`. A failure changes nothing.
  [[nodiscard]] Result<> load_routes(const Deployment& deployment, NodeId node_id);
  void set_tool_address(NodeId tool, const SocketAddress& address);

  void send(const OutboundDatagram& datagram);
  /// Sends an empty datagram, whose only effect is to end the destination's sleep.
  void send_wakeup(NodeId destination);
  void flush();

 private:
  struct Route {
    NodeId destination;
    SocketAddress address;
    bool should_connect = false;  // True until the first send.
    bool supports_gso = true;
    FileDescriptor connected_socket;  // If it is not open, the route uses the bound socket.
    ByteBuffer burst;                 // Unsent packets of max_packet_size_ bytes each.
  };

  void send_packet(NodeId destination, Bytes packet);
  void flush_burst(Route& route);
  /// Sends one packet, or a burst if `packets` exceeds max_packet_size_. Returns 0 or an errno.
  int transmit(Route& route, Bytes packets);
  void report_error(const Route& route, int error);
  const FileDescriptor& select_socket(Route& route);
  [[nodiscard]] Result<FileDescriptor> open_connected_socket(const SocketAddress& address) const;
  [[nodiscard]] Result<> set_send_options(const FileDescriptor& socket) const;

  const FileDescriptor& bound_socket_;
  PacketCodec& codec_;
  std::size_t max_packet_size_;
  std::size_t max_burst_bytes_;
  int multicast_ttl_ = 0;
  ByteBuffer packet_buffer_;
  NodeMap<Route> routes_;
  std::vector<NodeId> subscriber_routes_;  // With multicast, only kAllSubscribers.
  std::vector<NodeId> unflushed_routes_;
  Metric& send_count_;
  Metric& system_call_count_;
  WarningCounter error_count_;
};

}  // namespace kestrel
