#pragma once

#include <poll.h>

#include <functional>
#include <optional>

#include "io/packet_codec.h"
#include "io/udp_receiver.h"

namespace kestrel {

/// A node's receiving sockets. It authenticates their packets, and watches the paths to them.
class UdpInput {
 public:
  using Handler = std::function<void(const Datagram&, const SocketAddress& source_address)>;

  /// `socket` is bound to `identity.address`. See UdpReceiver for `min_batch_size`.
  UdpInput(FileDescriptor socket, const PacketIdentity& identity, std::size_t min_batch_size,
           Metrics& metrics);

  [[nodiscard]] Result<> join_group(const SocketAddress& group);
  [[nodiscard]] Result<> load_peers(const Deployment& deployment);

  /// Each passes one bounded batch to `handler`. Neither blocks.
  BatchStatus receive_unicast(const Handler& handler) { return receive_batch(unicast_, handler); }
  BatchStatus receive_multicast(const Handler& handler);

  /// Joins the group again if it has been silent, because a recreated interface has no memberships.
  /// Call it at least once a second.
  void run_timers(MonotonicTime now);

  [[nodiscard]] const FileDescriptor& get_socket() const { return unicast_.get_socket(); }
  [[nodiscard]] std::array<pollfd, 2> get_poll_entries() const;

 private:
  BatchStatus receive_batch(UdpReceiver& receiver, const Handler& handler);
  void on_path_probe(const Datagram& probe);

  PacketIdentity identity_;
  std::size_t min_batch_size_;
  Metrics& metrics_;
  PacketDecoder decoder_;
  UdpReceiver unicast_;
  std::optional<UdpReceiver> multicast_;
  SocketAddress group_;
  bool has_multicast_input_ = true;  // Since the last check.
  MonotonicTime check_time_;
  NodeMap<std::size_t> missing_probe_counts_;  // Empty probes since the last full one, by source.
  Metric& blocked_peer_count_;
  WarningCounter join_error_count_;
};

}  // namespace kestrel
