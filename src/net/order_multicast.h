#pragma once

#include <vector>

#include "config/deployment.h"
#include "net/packet_codec.h"
#include "net/socket.h"

namespace kestrel {

/// A bundle is a BundleHeader and then signed packets, each after a BundleEntry. Neither is
/// authenticated: they only locate packets, which name their own destination.
struct BundleHeader {
  std::uint8_t member_mask = 0;  // One bit for each engine of the group that has a packet.
};

struct BundleEntry {
  std::uint16_t member_index = 0;
  std::uint16_t packet_size = 0;
};

/// Sends one poll's packets for the initial leaders of several engines in one multicast datagram.
class OrderMulticastSender {
 public:
  OrderMulticastSender(PacketCodec& codec, Metrics& metrics);

  [[nodiscard]] Result<> open_groups(const Deployment& deployment, const SocketAddress& source);
  /// Returns false if `datagram` is not for a member of a group.
  [[nodiscard]] bool try_send(const OutboundDatagram& datagram);
  void flush();

 private:
  struct Group {
    FileDescriptor socket;
    ByteBuffer bundle;
  };

  void flush_group(Group& group);

  PacketCodec& codec_;
  std::size_t group_size_ = 0;
  std::size_t max_bundle_size_ = 0;
  std::vector<Group> groups_;
  Metric& system_calls_;
};

/// Opens the socket on which `engine` receives its group's bundles.
[[nodiscard]] Result<FileDescriptor> open_order_multicast_socket(const Deployment& deployment,
                                                                 NodeId engine,
                                                                 const SocketAddress& address);

/// Removes entries from `entries` through the next one of `member_index`, and returns its packet.
/// Returns no bytes if there is none.
[[nodiscard]] Bytes consume_bundled_packet(Bytes& entries, std::size_t member_index);

}  // namespace kestrel
