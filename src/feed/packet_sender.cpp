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
  const SocketAddress source = parse_socket_address(interface_address_, 0).value();
  auto socket = open_socket(SOCK_DGRAM);
  KESTREL_RETURN_IF_ERROR(socket);
  socket_ = std::move(*socket);
  KESTREL_RETURN_IF_ERROR(bind_socket(socket_, source));
  KESTREL_RETURN_IF_ERROR(
      set_socket_option(socket_, IPPROTO_IP, IP_MULTICAST_IF, source.native.sin_addr));
  return set_socket_option(socket_, IPPROTO_IP, IP_MULTICAST_TTL,
                           deployment.feed.is_local() ? 0 : int{deployment.feed.multicast_ttl});
}

void PacketSender::send_packet(Bytes packet) {
  packet_count_.add();
  for (const SocketAddress& destination : destinations_) {
    if (::sendto(socket_.get(), packet.data(), packet.size(), 0, destination.get_pointer(),
                 sizeof(destination.native)) < 0) {
      const std::error_code error{errno, std::generic_category()};
      send_error_count_.report("cannot send the feed to {}: {}", format_socket_address(destination),
                               error.message());
    }
  }
}

}  // namespace kestrel::feed
