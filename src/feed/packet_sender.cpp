#include "feed/packet_sender.h"

#include "wire/feed_packets.h"

namespace kestrel::feed {
namespace {

constexpr std::size_t kMaxLoopbackPacketSize = 8900;  // A send costs about the same at any size.

}  // namespace

PacketSender::PacketSender(Metrics& metrics, bool is_background)
    : packet_count_{metrics.add_counter(
          is_background ? "feed_background_packets_total" : "feed_packets_total",
          "Feed packets published")},
      send_error_count_{
          metrics, is_background ? "feed_background_send_errors_total" : "feed_send_errors_total",
          "Feed packets not sent"} {}

Result<> PacketSender::open_send_socket(const Deployment& deployment, const NodeConfig& node) {
  const auto destinations =
      list_feed_destinations(deployment, static_cast<EngineId>(node.id.index));
  KESTREL_RETURN_IF_ERROR(destinations);
  for (const auto& [address, port] : *destinations) {
    destinations_.push_back(parse_socket_address(address, port).value());
  }
  max_packet_size_ = deployment.feed.is_local() ? kMaxLoopbackPacketSize : kMaxFeedPacketSize;
  interface_address_ = get_feed_interface(deployment, node);
  source_ = parse_socket_address(interface_address_, 0).value();
  const int ttl = deployment.feed.is_local() ? 0 : int{deployment.feed.multicast_ttl};
  while (sockets_.size() < destinations_.size()) {
    auto socket = open_socket(SOCK_DGRAM);
    KESTREL_RETURN_IF_ERROR(socket);
    KESTREL_RETURN_IF_ERROR(bind_socket(*socket, source_));
    KESTREL_RETURN_IF_ERROR(select_interface(*socket));
    KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, IPPROTO_IP, IP_MULTICAST_TTL, ttl));
    sockets_.push_back(std::move(*socket));
  }
  return {};
}

Result<> PacketSender::select_interface(const FileDescriptor& socket) const {
  return set_socket_option(socket, IPPROTO_IP, IP_MULTICAST_IF, source_.native.sin_addr);
}

void PacketSender::send_packet(Bytes packet) {
  packet_count_.add();
  for (std::size_t index = 0; index < destinations_.size(); ++index) {
    const SocketAddress& destination = destinations_[index];
    const auto try_send = [&] {
      return ::sendto(sockets_[index].get(), packet.data(), packet.size(), 0,
                      destination.get_pointer(), sizeof(destination.native)) >= 0;
    };
    // The socket keeps its interface's index, which changes if the interface is recreated.
    if (!try_send() && !(errno == ENODEV && select_interface(sockets_[index]) && try_send())) {
      const std::error_code error{errno, std::generic_category()};
      send_error_count_.report("cannot send the feed to {}: {}", format_socket_address(destination),
                               error.message());
    }
  }
}

}  // namespace kestrel::feed
