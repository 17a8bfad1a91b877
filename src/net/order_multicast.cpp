#include "net/order_multicast.h"

#include <linux/filter.h>
#include <netinet/udp.h>

#include "net/udp_receiver.h"

namespace kestrel {
namespace {

/// The order groups have the addresses that follow the trade stream's.
Result<SocketAddress> get_group_address(const Deployment& deployment, std::size_t group_index) {
  return parse_socket_address(deployment.multicast_group, deployment.multicast_port)
      .map([&](SocketAddress address) {
        in_addr_t& value = address.native.sin_addr.s_addr;
        value = htonl(ntohl(value) + 1 + group_index);
        return address;
      });
}

}  // namespace

OrderMulticastSender::OrderMulticastSender(PacketCodec& codec, Metrics& metrics)
    : codec_{codec},
      system_calls_{
          metrics.add_counter("udp_send_calls_total", "System calls that send UDP packets")} {}

Result<> OrderMulticastSender::open_groups(const Deployment& deployment,
                                           const SocketAddress& source) {
  group_size_ = deployment.order_multicast_size;
  max_bundle_size_ = deployment.cluster.get_max_payload_size() + sizeof(PacketTrailer);
  while (groups_.size() * group_size_ < deployment.cluster.engine_count) {
    const auto address = get_group_address(deployment, groups_.size());
    KESTREL_RETURN_IF_ERROR(address);
    auto socket = open_socket(SOCK_DGRAM);
    KESTREL_RETURN_IF_ERROR(socket);
    KESTREL_RETURN_IF_ERROR(
        set_socket_option(*socket, IPPROTO_IP, IP_MULTICAST_IF, source.native.sin_addr));
    KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, IPPROTO_IP, IP_MULTICAST_TTL, 0));
    KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_SNDBUF, 4 << 20));
    KESTREL_RETURN_IF_ERROR(connect_socket(*socket, *address));
    groups_.push_back({std::move(*socket)});
  }
  return {};
}

bool OrderMulticastSender::try_send(const OutboundDatagram& datagram) {
  const NodeId engine = datagram.destination;
  if (groups_.empty() || engine.role != Role::kEngine || engine.replica_index != 0) {
    return false;
  }
  Group& group = groups_[engine.index / group_size_];
  const BundleEntry entry{static_cast<std::uint16_t>(engine.index % group_size_),
                          static_cast<std::uint16_t>(datagram.get_packet_size())};
  if (group.bundle.size() + sizeof(entry) + entry.packet_size > max_bundle_size_) {
    flush_group(group);
  }
  if (group.bundle.empty()) {
    append_value(group.bundle, BundleHeader{});
  }
  group.bundle[0] |= std::byte{1} << entry.member_index;
  append_value(group.bundle, entry);
  group.bundle.resize(group.bundle.size() + entry.packet_size);
  const MutableBytes packet = MutableBytes{group.bundle}.last(entry.packet_size);
  codec_.encode(datagram, packet);
  codec_.sign(packet);
  return true;
}

void OrderMulticastSender::flush() {
  for (Group& group : groups_) {
    flush_group(group);
  }
}

void OrderMulticastSender::flush_group(Group& group) {
  if (!group.bundle.empty()) {
    system_calls_.add();
    ::send(group.socket.get(), group.bundle.data(), group.bundle.size(), 0);
    group.bundle.clear();
  }
}

Result<FileDescriptor> open_order_multicast_socket(const Deployment& deployment, NodeId engine,
                                                   const SocketAddress& address) {
  const auto group = get_group_address(deployment, engine.index / deployment.order_multicast_size);
  KESTREL_RETURN_IF_ERROR(group);
  auto socket = open_multicast_socket(*group, address);
  KESTREL_RETURN_IF_ERROR(socket);
  // The kernel discards a bundle without a packet for this engine, which saves it a read.
  std::array<sock_filter, 4> program{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(udphdr)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 1U << engine.index % deployment.order_multicast_size, 0,
               1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog filter{program.size(), program.data()};
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_ATTACH_FILTER, filter));
  return socket;
}

Bytes consume_bundled_packet(Bytes& entries, std::size_t member_index) {
  while (const auto entry = consume_value<BundleEntry>(entries)) {
    const Bytes packet = entries.first(std::min<std::size_t>(entry->packet_size, entries.size()));
    entries = entries.subspan(packet.size());
    if (entry->member_index == member_index) {
      return packet;
    }
  }
  return {};
}

}  // namespace kestrel
