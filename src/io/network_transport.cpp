#include "io/network_transport.h"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kMaxBatchSize = UdpReceiver::kMaxBatchSize;
/// Large enough to keep up with the other inputs, whose messages GRO multiplies.
constexpr std::size_t kMaxDelayedBatchSize = 4096;

Result<SocketAddress> get_bind_address(const Deployment& deployment, NodeId node_id) {
  if (const NodeConfig* node = deployment.find_node(node_id)) {
    return parse_socket_address(deployment.get_address(*node), node->udp_port);
  }
  const bool is_loopback_cluster = std::ranges::all_of(deployment.hosts, &HostConfig::is_loopback);
  return parse_socket_address(is_loopback_cluster ? "127.0.0.1" : "0.0.0.0", 0);
}

std::size_t get_min_batch_size(const Deployment& deployment, NodeId node_id) {
  const NodeConfig* node = deployment.find_node(node_id);
  return node != nullptr && node->idle_mode == IdleMode::kSpin ? 1 : kMaxBatchSize;
}

/// A partitioned stream is for the rates at which one thread cannot both order and send. Threads
/// would share the CPU of a pinned node.
bool needs_background_senders(const Deployment& deployment, NodeId node_id) {
  const NodeConfig* node = deployment.find_node(node_id);
  return node != nullptr && !node->cpu && node_id.role == Role::kSequencer &&
         deployment.cluster.stream.fanout == StreamFanout::kPartitioned;
}

/// Returns whether a commit or a gateway's gap repair waits for `datagram`.
bool is_urgent(const OutboundDatagram& datagram) {
  return datagram.kind == MessageKind::kReplication || datagram.kind == MessageKind::kChannel ||
         (datagram.kind == MessageKind::kRetransmitReply &&
          datagram.destination.role == Role::kGateway);
}

}  // namespace

Result<std::unique_ptr<NetworkTransport>> NetworkTransport::open(const Deployment& deployment,
                                                                 NodeId node_id,
                                                                 std::uint64_t fingerprint,
                                                                 Metrics& metrics) {
  const auto address = get_bind_address(deployment, node_id);
  KESTREL_RETURN_IF_ERROR(address);
  // The exclusive bind comes first: it keeps a second process of this node away from the rings.
  auto socket = open_unicast_socket(*address);
  KESTREL_RETURN_IF_ERROR(socket);
  std::unique_ptr<NetworkTransport> transport{
      new NetworkTransport{deployment, node_id, fingerprint, std::move(*socket), metrics}};
  if (is_subscriber(node_id.role) && deployment.cluster.stream.fanout == StreamFanout::kMulticast) {
    const auto group = parse_socket_address(deployment.multicast_group, deployment.multicast_port);
    KESTREL_RETURN_IF_ERROR(group);
    auto group_socket = open_multicast_socket(*group, *address);
    KESTREL_RETURN_IF_ERROR(group_socket);
    transport->multicast_.emplace(std::move(*group_socket), get_min_batch_size(deployment, node_id),
                                  metrics);
  }
  KESTREL_RETURN_IF_ERROR(transport->load_peers(deployment));
  return transport;
}

NetworkTransport::NetworkTransport(const Deployment& deployment, NodeId node_id,
                                   std::uint64_t fingerprint, FileDescriptor socket,
                                   Metrics& metrics)
    : node_id_{node_id},
      max_payload_size_{deployment.cluster.get_max_payload_size()},
      codec_{deployment.cluster_key, node_id, fingerprint, metrics},
      unicast_{std::move(socket), get_min_batch_size(deployment, node_id), metrics},
      sender_{unicast_.get_socket(), codec_, max_payload_size_, metrics},
      faults_{codec_, metrics},
      ring_send_count_{metrics.add_counter("ring_packets_sent_total", "Packets written to rings")},
      ring_receive_count_{
          metrics.add_counter("ring_packets_received_total", "Packets read from rings")},
      ring_drop_count_{
          metrics.add_counter("ring_send_drops_total", "Packets dropped at a full ring")} {
  if (needs_background_senders(deployment, node_id)) {
    for (const char* thread_name : {"send-urgent", "send-bulk"}) {
      background_senders_.emplace_back(deployment, node_id, fingerprint, unicast_.get_socket(),
                                       metrics, thread_name);
    }
  }
}

Result<> NetworkTransport::load_peers(const Deployment& deployment) {
  const NodeConfig* node = deployment.find_node(node_id_);
  if (node == nullptr && node_id_.role != Role::kTool) {
    return make_error("the config has no node {}", format_node_name(node_id_));
  }
  Result<std::vector<SharedMemoryLink>> links;
  if (node != nullptr && deployment.transport == TransportKind::kSharedMemory) {
    links = open_shared_memory_links(deployment, *node);
  }
  KESTREL_RETURN_IF_ERROR(links);
  KESTREL_RETURN_IF_ERROR(sender_.load_routes(deployment, node_id_));
  for (BackgroundSender& sender : background_senders_) {
    KESTREL_RETURN_IF_ERROR(sender.load_routes(deployment, node_id_));
  }
  links_ = std::move(*links);
  links_by_peer_.clear();
  for (SharedMemoryLink& link : links_) {
    links_by_peer_[link.peer] = &link;
  }
  return {};
}

void NetworkTransport::send(NodeId destination, MessageKind kind, Bytes header, Bytes body) {
  KESTREL_ASSERT(header.size() + body.size() <= max_payload_size_,
                 "payload of {} + {} bytes exceeds {}", header.size(), body.size(),
                 max_payload_size_);
  const OutboundDatagram datagram{destination, kind, header, body};
  if (kind == MessageKind::kChannel || kind == MessageKind::kReplication) {
    if (const auto link = links_by_peer_.find(destination); link != links_by_peer_.end()) {
      send_to_ring(*link->second, datagram);
      return;
    }
  }
  if (background_senders_.empty()) [[likely]] {
    sender_.send(datagram);
  } else {
    send_in_background(datagram);
  }
}

void NetworkTransport::flush() {
  sender_.flush();
  for (BackgroundSender& sender : background_senders_) {
    sender.flush();
  }
}

void NetworkTransport::send_in_background(const OutboundDatagram& datagram) {
  const auto tool = tool_addresses_.find(datagram.destination);
  background_senders_[is_urgent(datagram) ? 0 : 1].send(
      datagram, tool == tool_addresses_.end() ? nullptr : &tool->second);
}

BatchStatus NetworkTransport::receive_from_rings(const Handler& handler) {
  std::size_t packet_count = 0;
  std::size_t consecutive_empty_count = 0;
  while (consecutive_empty_count < links_.size() && packet_count < kMaxBatchSize) {
    link_index_ = link_index_ + 1 < links_.size() ? link_index_ + 1 : 0;
    PacketRing& ring = links_[link_index_].inbound;
    if (ring.is_empty()) {
      ++consecutive_empty_count;
      continue;
    }
    const Bytes packet = ring.peek();
    if (const auto datagram = codec_.decode(packet)) {
      deliver_datagram(packet, *datagram, handler);
    }
    ring.pop();
    consecutive_empty_count = 0;
    ++packet_count;
  }
  ring_receive_count_.add(packet_count);
  return get_batch_status(packet_count, kMaxBatchSize);
}

BatchStatus NetworkTransport::receive_multicast(const Handler& handler) {
  return multicast_ ? receive_udp(*multicast_, handler) : BatchStatus::kEmpty;
}

BatchStatus NetworkTransport::receive_delayed(const Handler& handler) {
  std::size_t packet_count = 0;
  for (; faults_.has_queued_packets() && packet_count < kMaxDelayedBatchSize; ++packet_count) {
    const auto packet = faults_.take_due_packet(std::chrono::steady_clock::now());
    if (!packet) {
      break;
    }
    if (const auto datagram = codec_.verify_and_decode(*packet)) {
      handler(*datagram);
    }
  }
  return get_batch_status(packet_count, kMaxDelayedBatchSize);
}

void NetworkTransport::wait_for_input(Duration timeout, std::span<const int> other_descriptors) {
  poll_entries_.assign({{unicast_.get_socket().get(), POLLIN},
                        {multicast_ ? multicast_->get_socket().get() : -1, POLLIN}});
  for (const int descriptor : other_descriptors) {
    poll_entries_.push_back({descriptor, POLLIN});
  }
  set_wakeup_requests(true);
  if (std::ranges::all_of(links_, &PacketRing::is_empty, &SharedMemoryLink::inbound)) {
    const timespec native_timeout{timeout / 1s, (timeout % 1s).count()};
    // A failure, such as EINTR, only ends the sleep early.
    ::ppoll(poll_entries_.data(), poll_entries_.size(), &native_timeout, nullptr);
  }
  set_wakeup_requests(false);
}

void NetworkTransport::send_to_ring(SharedMemoryLink& link, const OutboundDatagram& datagram) {
  const MutableBytes packet = link.outbound.reserve(datagram.get_packet_size());
  if (packet.empty()) {
    ring_drop_count_.add();
    return;
  }
  codec_.encode(datagram, packet);
  link.outbound.publish();
  ring_send_count_.add();
  if (link.can_peer_sleep && link.outbound.take_wakeup_request()) {
    sender_.send_wakeup(link.peer);
  }
}

BatchStatus NetworkTransport::receive_udp(UdpReceiver& receiver, const Handler& handler) {
  const UdpReceiver::Batch batch = receiver.receive_batch();
  for (const auto& [packet, source_address] : batch.packets) {
    if (const auto datagram = codec_.verify_and_decode(packet)) {
      if (datagram->source.role == Role::kTool) {
        sender_.set_tool_address(datagram->source, source_address);
        tool_addresses_[datagram->source] = source_address;
      }
      deliver_datagram(packet, *datagram, handler);
    }
  }
  return batch.status;
}

void NetworkTransport::deliver_datagram(Bytes packet, const Datagram& datagram,
                                        const Handler& handler) {
  if (!faults_.has_rules() ||
      faults_.admit_packet(packet, datagram, std::chrono::steady_clock::now())) {
    handler(datagram);
  }
}

void NetworkTransport::set_wakeup_requests(bool is_requested) {
  for (SharedMemoryLink& link : links_) {
    link.inbound.set_wakeup_request(is_requested);
  }
}

}  // namespace kestrel
