#pragma once

#include <cstdint>
#include <optional>

#include "channel/channel_command.h"
#include "channel/channel_format.h"
#include "core/node_context.h"

namespace kestrel {

[[nodiscard]] constexpr bool is_valid_node(NodeId node_id) {
  return is_valid_peer(node_id) && node_id.replica_index < get_member_count(node_id);
}

/// A segment that has reached the end of its path.
struct Segment {
  Path path;
  SegmentType type{};
  Bytes bytes;  // Starts with the DataHeader, Probe or Ack, and is at least that long.

  /// Returns the node that created the segment.
  [[nodiscard]] NodeId get_origin() const {
    return path.is_reversed ? path.get_receiver() : path.sender;
  }
};

/// Moves segments along their paths. Every replica relays, so a channel works while any one member
/// of each end can exchange datagrams, and no fault of a peer's link causes an election.
class SegmentRouter {
 public:
  explicit SegmentRouter(const NodeContext& context)
      : transport_{context.transport}, node_id_{context.node_id} {}

  /// Returns the segment if it is for this node, and otherwise relays it or, if it is malformed,
  /// drops it. A segment that enters a group goes on to `leader_index`, which is 0 at a client.
  [[nodiscard]] std::optional<Segment> route_datagram(const Datagram& datagram,
                                                      std::uint8_t leader_index) {
    const auto [source, kind, bytes] = datagram;
    if (bytes.size() >= sizeof(DataHeader) &&
        load_value<SegmentType>(bytes) == SegmentType::kData &&
        leader_index == node_id_.replica_index && is_valid_node(source) &&
        source.role != node_id_.role) [[likely]] {
      return Segment{make_direct_path(source, node_id_), SegmentType::kData, bytes};
    }
    return route_any_datagram(datagram, leader_index);
  }

  /// Sends `header` and `body` to the next node of `path`.
  void send_segment(const Path& path, Bytes header, Bytes body) {
    if (path.get_relay_count() > 0) [[unlikely]] {
      return send_relayed_segment(path, header, body);
    }
    transport_.send(path.is_reversed ? path.sender : path.entry, MessageKind::kChannel, header,
                    body);
  }

  [[nodiscard]] bool is_path_ready(const Path& path, Urgency urgency) {
    const bool is_exit = path.exit_index == node_id_.replica_index;
    return transport_.is_link_ready(is_exit ? path.entry : path.get_exit(), urgency);
  }

 private:
  [[nodiscard]] std::optional<Segment> route_any_datagram(const Datagram& datagram,
                                                          std::uint8_t leader_index);
  void send_relayed_segment(const Path& path, Bytes header, Bytes body);
  [[nodiscard]] std::optional<Path> consume_path(NodeId source, Bytes& payload) const;

  Transport& transport_;
  NodeId node_id_;
  ByteBuffer header_buffer_;
};

}  // namespace kestrel
