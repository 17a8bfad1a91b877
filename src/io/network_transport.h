#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <poll.h>

#include "config/deployment.h"
#include "core/node.h"
#include "io/background_sender.h"
#include "io/fault_injector.h"
#include "io/shared_memory_link.h"
#include "io/udp_receiver.h"
#include "io/udp_sender.h"

namespace kestrel {

/// One node's Transport, used from one thread. With `transport = "shm"`, channel and replication
/// datagrams within a host use rings. Everything else uses UDP.
class NetworkTransport final : public Transport {
 public:
  using Handler = std::function<void(const Datagram&)>;

  /// `node_id` is in `deployment` or is a tool. Fails if another process has the node's UDP port.
  [[nodiscard]] static Result<std::unique_ptr<NetworkTransport>> open(const Deployment& deployment,
                                                                      NodeId node_id,
                                                                      std::uint64_t fingerprint,
                                                                      Metrics& metrics);

  /// Adopts the node list and addresses of `deployment`. A failure keeps the previous ones.
  [[nodiscard]] Result<> load_peers(const Deployment& deployment);
  void set_fault_rules(FaultRules rules) { faults_.set_rules(std::move(rules)); }

  void send(NodeId destination, MessageKind kind, Bytes header, Bytes body) override;
  /// Sends what UdpSender has held back. Call it after each batch of sends.
  void flush();

  /// Each passes one bounded batch to `handler`, which may call `send`. None blocks.
  BatchStatus receive_from_rings(const Handler& handler);
  BatchStatus receive_unicast(const Handler& handler) { return receive_udp(unicast_, handler); }
  BatchStatus receive_multicast(const Handler& handler);
  BatchStatus receive_delayed(const Handler& handler);

  /// Sleeps until a datagram arrives, one of `other_descriptors` is readable or `timeout` expires.
  void wait_for_input(Duration timeout, std::span<const int> other_descriptors = {});

 private:
  NetworkTransport(const Deployment& deployment, NodeId node_id, std::uint64_t fingerprint,
                   FileDescriptor socket, Metrics& metrics);

  void send_in_background(const OutboundDatagram& datagram);
  void send_to_ring(SharedMemoryLink& link, const OutboundDatagram& datagram);
  BatchStatus receive_udp(UdpReceiver& receiver, const Handler& handler);
  void deliver_datagram(Bytes packet, const Datagram& datagram, const Handler& handler);
  void set_wakeup_requests(bool is_requested);

  NodeId node_id_;
  std::size_t max_payload_size_;
  PacketCodec codec_;
  UdpReceiver unicast_;
  std::optional<UdpReceiver> multicast_;
  UdpSender sender_;
  std::deque<BackgroundSender> background_senders_;  // None, or the urgent and the bulk one.
  NodeMap<SocketAddress> tool_addresses_;
  std::vector<SharedMemoryLink> links_;
  NodeMap<SharedMemoryLink*> links_by_peer_;
  std::size_t link_index_ = 0;  // The link polled last; batches continue round-robin from it.
  FaultInjector faults_;
  std::vector<pollfd> poll_entries_;
  Metric& ring_send_count_;
  Metric& ring_receive_count_;
  Metric& ring_drop_count_;
};

}  // namespace kestrel
