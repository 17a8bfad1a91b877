#pragma once

#include <cstdint>
#include <optional>

#include "channel/channel_format.h"
#include "core/node_context.h"

namespace kestrel {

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
                                                      std::uint8_t leader_index);

  /// Sends `header` and `body` to the next node of `path`.
  void send_segment(const Path& path, Bytes header, Bytes body);

  [[nodiscard]] bool is_path_ready(const Path& path, Urgency urgency);

 private:
  [[nodiscard]] std::optional<Path> consume_path(NodeId source, Bytes& payload) const;

  Transport& transport_;
  NodeId node_id_;
  ByteBuffer header_buffer_;
};

}  // namespace kestrel
