#pragma once

#include <deque>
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
  static constexpr Duration kProbeInterval = 50ms;  // Between calls of probe_next_route.

  /// `bound_socket` is the node's receiving socket, and must outlive the sender.
  UdpSender(const FileDescriptor& bound_socket, const PacketIdentity& identity, Metrics& metrics);

  /// Replaces all routes with those of `deployment`. A failure changes nothing.
  [[nodiscard]] Result<> load_routes(const Deployment& deployment);
  void set_tool_address(NodeId tool, const SocketAddress& address);

  void send(const OutboundDatagram& datagram);
  void flush() {
    if (!unflushed_routes_.empty()) {
      flush_bursts();
    }
  }

  /// Sends an empty and a full probe on the next route that has carried traffic since its last
  /// probe, if the cluster has several hosts. UdpInput compares how many of each arrive.
  void probe_next_route();

 private:
  struct Route {
    NodeId destination;
    SocketAddress address;
    bool should_connect = false;  // At the next send.
    bool supports_gso = true;
    bool needs_probe = false;
    FileDescriptor connected_socket;  // If it is not open, the route uses the bound socket.
    ByteBuffer burst;                 // Unsent packets of max_packet_size_ bytes each.
  };

  void send_packet(NodeId destination, Bytes packet);
  void flush_bursts();
  void flush_burst(Route& route);
  /// Sends one packet, or a burst if `packets` exceeds max_packet_size_. Returns 0 or an errno.
  int transmit(Route& route, Bytes packets);
  void report_error(Route& route, int error);
  const FileDescriptor& select_socket(Route& route);
  [[nodiscard]] Result<FileDescriptor> open_connected_socket(const SocketAddress& address);
  [[nodiscard]] Result<> set_send_options(const FileDescriptor& socket) const;

  const FileDescriptor& bound_socket_;
  NodeId node_id_;
  PacketEncoder encoder_;
  std::size_t max_packet_size_;
  std::size_t max_burst_bytes_;
  bool has_several_hosts_ = false;
  in_port_t source_port_ = 0;  // Of the connected sockets, in network byte order; 0 without any.
  ByteBuffer packet_buffer_;
  NodeMap<Route> routes_;
  std::vector<NodeId> subscriber_routes_;  // With multicast, only kAllSubscribers.
  std::vector<NodeId> unflushed_routes_;
  std::deque<NodeId> unprobed_routes_;
  Metric& send_count_;
  Metric& system_call_count_;
  WarningCounter error_count_;
};

}  // namespace kestrel
