#include "channel/segment_router.h"

#include <algorithm>
#include <array>

namespace kestrel {
namespace {

/// Returns the node after `node_id` on `path`, or before it if `is_reversed`. Returns `node_id` if
/// there is none.
NodeId find_neighbor(const Path& path, NodeId node_id, bool is_reversed) {
  std::array nodes{path.sender, path.get_exit(), path.entry, path.get_receiver()};
  if (is_reversed) {
    std::ranges::reverse(nodes);
  }
  const auto* const neighbor = std::find_if(std::ranges::find(nodes, node_id), nodes.end(),
                                            [&](NodeId node) { return node != node_id; });
  return neighbor == nodes.end() ? node_id : *neighbor;
}

bool is_valid_path(const Path& path) {
  return is_valid_node(path.sender) && is_valid_node(path.get_exit()) &&
         is_valid_node(path.entry) && is_valid_node(path.get_receiver()) &&
         path.sender.role != path.entry.role;
}

bool has_whole_header(Bytes segment) {
  constexpr std::array kHeaderSizes{sizeof(DataHeader), sizeof(Probe), sizeof(Ack)};
  const std::size_t type = segment.empty() ? SIZE_MAX : std::to_integer<std::size_t>(segment[0]);
  return type < kHeaderSizes.size() && segment.size() >= kHeaderSizes[type];
}

}  // namespace

std::optional<Segment> SegmentRouter::route_any_datagram(const Datagram& datagram,
                                                         std::uint8_t leader_index) {
  Bytes bytes = datagram.payload;
  auto path = consume_path(datagram.source, bytes);
  if (!path || !has_whole_header(bytes) || !is_valid_path(*path)) [[unlikely]] {
    return std::nullopt;
  }
  if (!path->is_reversed && path->entry == node_id_) {
    path->receiver_index = leader_index;
  }
  if ((path->is_reversed ? path->sender : path->get_receiver()) != node_id_) [[unlikely]] {
    send_segment(*path, {}, bytes);
    return std::nullopt;
  }
  return Segment{*path, load_value<SegmentType>(bytes), bytes};
}

void SegmentRouter::send_relayed_segment(const Path& path, Bytes header, Bytes body) {
  header_buffer_.clear();
  append_value(header_buffer_, path);
  append_bytes(header_buffer_, header);
  transport_.send(find_neighbor(path, node_id_, path.is_reversed), MessageKind::kChannel,
                  header_buffer_, body);
}

/// Only a relayed segment states its path, which must agree with the authenticated `source`.
std::optional<Path> SegmentRouter::consume_path(NodeId source, Bytes& payload) const {
  const SegmentType type = payload.empty() ? SegmentType{} : load_value<SegmentType>(payload);
  if (type == SegmentType::kAck) {
    Path path = make_direct_path(node_id_, source);
    path.is_reversed = true;
    return path;
  }
  if (type != SegmentType::kRelayed) {
    return make_direct_path(source, node_id_);
  }
  const auto path = consume_value<Path>(payload);
  if (!path || payload.empty() || find_neighbor(*path, node_id_, !path->is_reversed) != source ||
      path->is_reversed != (load_value<SegmentType>(payload) == SegmentType::kAck)) {
    return std::nullopt;
  }
  return path;
}

}  // namespace kestrel
