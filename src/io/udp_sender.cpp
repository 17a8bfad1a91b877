#include "io/udp_sender.h"

#include <netinet/udp.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr int kSendBufferBytes = 4 << 20;     // The kernel lowers it to net.core.wmem_max.
constexpr std::size_t kMaxSegmentCount = 64;  // UDP_MAX_SEGMENTS of older kernels.

bool is_queue_full(int error) { return error == EAGAIN || error == ENOBUFS; }

/// `address` is null for a connected socket.
ssize_t send_segments(int socket, const sockaddr* address, Bytes bytes,
                      std::uint16_t segment_size) {
  const socklen_t address_size = address == nullptr ? 0 : sizeof(sockaddr_in);
  if (bytes.size() <= segment_size) {
    return ::sendto(socket, bytes.data(), bytes.size(), 0, address, address_size);
  }
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(segment_size))> control{};
  const cmsghdr entry{CMSG_LEN(sizeof(segment_size)), SOL_UDP, UDP_SEGMENT};
  std::memcpy(control.data(), &entry, sizeof(entry));
  std::memcpy(control.data() + CMSG_LEN(0), &segment_size, sizeof(segment_size));
  const msghdr header{.msg_name = const_cast<sockaddr*>(address),
                      .msg_namelen = address_size,
                      .msg_iov = &vector,
                      .msg_iovlen = 1,
                      .msg_control = control.data(),
                      .msg_controllen = control.size()};
  return ::sendmsg(socket, &header, 0);
}

}  // namespace

UdpSender::UdpSender(const FileDescriptor& bound_socket, const PacketIdentity& identity,
                     Metrics& metrics)
    : bound_socket_{bound_socket},
      node_id_{identity.node_id},
      encoder_{identity},
      max_packet_size_{identity.settings.mtu - ClusterConfig::kPacketOverhead +
                       sizeof(PacketTrailer)},
      max_burst_bytes_{std::min(kMaxPacketSize / max_packet_size_, kMaxSegmentCount) *
                       max_packet_size_},
      packet_buffer_(max_packet_size_),
      send_count_{
          metrics.add_counter("udp_packets_sent_total", "UDP packets submitted for sending")},
      system_call_count_{
          metrics.add_counter("udp_send_calls_total", "System calls that send UDP packets")},
      error_count_{metrics, "udp_send_errors_total", "UDP sends that failed or had no route"} {
  KESTREL_ASSERT(max_packet_size_ <= kMaxPacketSize, "mtu is {}", identity.settings.mtu);
}

Result<> UdpSender::load_routes(const Deployment& deployment) {
  NodeMap<Route> routes;
  const auto add_route = [&](NodeId destination, const std::string& host, std::uint16_t port) {
    return parse_socket_address(host, port).map([&](const SocketAddress& address) {
      // A tool sends from its bound socket, because replies go to its source address.
      routes[destination] = {destination, address, node_id_.role != Role::kTool};
    });
  };
  std::vector<NodeId> subscriber_routes;
  for (const NodeConfig& node : deployment.nodes) {
    KESTREL_RETURN_IF_ERROR(add_route(node.id, deployment.get_address(node), node.udp_port));
    if (is_subscriber(node.id.role)) {
      subscriber_routes.push_back(node.id);
    }
  }
  if (deployment.cluster.stream.fanout == StreamFanout::kMulticast) {
    KESTREL_RETURN_IF_ERROR(
        add_route(kAllSubscribers, deployment.multicast_group, deployment.multicast_port));
    subscriber_routes = std::vector{kAllSubscribers};
  }
  has_several_hosts_ = deployment.hosts.size() > 1;
  KESTREL_RETURN_IF_ERROR(set_send_options(bound_socket_));
  flush();
  routes_ = std::move(routes);
  source_port_ = 0;  // The sockets that held it have closed.
  unprobed_routes_.clear();
  subscriber_routes_ = std::move(subscriber_routes);
  return {};
}

void UdpSender::set_tool_address(NodeId tool, const SocketAddress& address) {
  Route& route = routes_[tool];
  route.destination = tool;
  route.address = address;
}

void UdpSender::send(const OutboundDatagram& datagram) {
  const std::size_t payload_size = datagram.header.size() + datagram.body.size();
  const std::size_t trailer_size =
      compute_trailer_size(payload_size, max_packet_size_ - sizeof(PacketTrailer));
  const MutableBytes packet{packet_buffer_.data(), payload_size + trailer_size};
  encoder_.encode(datagram, packet);
  if (datagram.destination != kAllSubscribers) {
    send_packet(datagram.destination, packet);
    return;
  }
  for (const NodeId subscriber : subscriber_routes_) {
    send_packet(subscriber, packet);
  }
}

void UdpSender::probe_next_route() {
  if (unprobed_routes_.empty()) {
    return;
  }
  Route& route = routes_.at(unprobed_routes_.front());
  unprobed_routes_.pop_front();
  const ByteBuffer filler(max_packet_size_ - sizeof(PacketTrailer));
  send({route.destination, kPathProbeKind});
  send({route.destination, kPathProbeKind, {}, filler});
  flush();
  route.needs_probe = false;
}

void UdpSender::flush_bursts() {
  for (const NodeId destination : unflushed_routes_) {
    flush_burst(routes_.at(destination));
  }
  unflushed_routes_.clear();
}

void UdpSender::send_packet(NodeId destination, Bytes packet) {
  const auto position = routes_.find(destination);
  if (position == routes_.end()) {
    error_count_.report("cannot send to {}: it is not in the config",
                        format_node_name(destination));
    return;
  }
  send_count_.add();
  Route& route = position->second;
  if (!route.needs_probe && has_several_hosts_ && destination.role != Role::kTool) [[unlikely]] {
    route.needs_probe = true;
    unprobed_routes_.push_back(destination);
  }
  const bool ends_burst = packet.size() < max_packet_size_ || !route.supports_gso;
  if (route.burst.empty()) {
    if (ends_burst) {
      report_error(route, transmit(route, packet));
      return;
    }
    unflushed_routes_.push_back(destination);
  }
  append_bytes(route.burst, packet);
  if (ends_burst || route.burst.size() == max_burst_bytes_) {
    flush_burst(route);
  }
}

void UdpSender::flush_burst(Route& route) {
  if (route.burst.empty()) {
    return;
  }
  const int error = transmit(route, route.burst);
  if (error == EINVAL || error == EMSGSIZE || error == EIO) {
    // GSO cannot fragment, so it fails where the path's MTU is below the configured one.
    spdlog::warn("sending to {} without GSO, which failed: {}; check that mtu fits the network",
                 format_node_name(route.destination), std::generic_category().message(error));
    route.supports_gso = false;
    for (std::size_t offset = 0; offset < route.burst.size(); offset += max_packet_size_) {
      const std::size_t size = std::min(max_packet_size_, route.burst.size() - offset);
      report_error(route, transmit(route, Bytes{route.burst}.subspan(offset, size)));
    }
  } else {
    report_error(route, error);
  }
  route.burst.clear();
}

int UdpSender::transmit(Route& route, Bytes packets) {
  const int socket = select_socket(route).get();
  const sockaddr* address =
      route.connected_socket.is_open() ? nullptr : route.address.get_pointer();
  // The second attempt follows EINTR, or an earlier packet's ICMP error, which a connected socket
  // returns instead of sending.
  for (int attempt = 0; attempt < 2; ++attempt) {
    system_call_count_.add();
    if (send_segments(socket, address, packets, max_packet_size_) >= 0) {
      return 0;
    }
    if (is_queue_full(errno)) {
      break;
    }
  }
  return errno;
}

void UdpSender::report_error(Route& route, int error) {
  // IP_MULTICAST_IF resolves to an interface index, which changes if the interface is recreated.
  if (error != 0 && !is_queue_full(error) && route.destination == kAllSubscribers) {
    route.should_connect = true;
  }
  if (error != 0) {
    error_count_.report("dropped a packet for {} at {}: {}", format_node_name(route.destination),
                        format_socket_address(route.address),
                        std::generic_category().message(error));
  }
}

const FileDescriptor& UdpSender::select_socket(Route& route) {
  if (std::exchange(route.should_connect, false)) {
    if (auto socket = open_connected_socket(route.address)) {
      route.connected_socket = std::move(*socket);
    } else {
      error_count_.report("cannot open a connected socket for {}: {}",
                          format_node_name(route.destination), socket.error().message);
    }
  }
  return route.connected_socket.is_open() ? route.connected_socket : bound_socket_;
}

/// All connected sockets share one source port, because a host can have more routes than ephemeral
/// ports. The first binds without SO_REUSEADDR, so that the kernel selects an unused port.
Result<FileDescriptor> UdpSender::open_connected_socket(const SocketAddress& address) {
  SocketAddress source_address = get_local_address(bound_socket_);
  source_address.native.sin_port = source_port_;
  const int is_port_shared = source_port_ != 0 ? 1 : 0;
  auto socket = open_socket(SOCK_DGRAM);
  KESTREL_RETURN_IF_ERROR(socket);
  KESTREL_RETURN_IF_ERROR(set_send_options(*socket));
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_REUSEADDR, is_port_shared));
  KESTREL_RETURN_IF_ERROR(bind_socket(*socket, source_address));
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_REUSEADDR, 1));
  KESTREL_RETURN_IF_ERROR(connect_socket(*socket, address));
  source_port_ = get_local_address(*socket).native.sin_port;
  return socket;
}

Result<> UdpSender::set_send_options(const FileDescriptor& socket) const {
  const in_addr interface_address = get_local_address(bound_socket_).native.sin_addr;
  KESTREL_RETURN_IF_ERROR(
      set_socket_option(socket, IPPROTO_IP, IP_MULTICAST_IF, interface_address));
  KESTREL_RETURN_IF_ERROR(
      set_socket_option(socket, IPPROTO_IP, IP_MULTICAST_TTL, has_several_hosts_ ? 1 : 0));
  return set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
}

}  // namespace kestrel
