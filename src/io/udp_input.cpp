#include "io/udp_input.h"

#include <algorithm>

#include "io/node_health.h"

namespace kestrel {
namespace {

constexpr Duration kMembershipCheckInterval = 500ms;
/// Even at 20% loss, eight consecutive full probes are lost once in 390,000 tries.
constexpr std::size_t kMaxMissingProbeCount = 8;

}  // namespace

UdpInput::UdpInput(FileDescriptor socket, const PacketIdentity& identity,
                   std::size_t min_batch_size, Metrics& metrics)
    : identity_{identity},
      min_batch_size_{min_batch_size},
      metrics_{metrics},
      decoder_{identity, metrics},
      unicast_{std::move(socket), min_batch_size, metrics},
      blocked_peer_count_{metrics.add_gauge(
          kMtuFaultMetricName, "Peers whose small packets arrive, but not those of `mtu` bytes")},
      join_error_count_{metrics, "udp_multicast_join_errors_total",
                        "Failed attempts to join the multicast group again"} {}

Result<> UdpInput::join_group(const SocketAddress& group) {
  group_ = group;
  return open_multicast_socket(group, identity_.address).map([&](FileDescriptor socket) {
    if (multicast_) {
      multicast_->replace_socket(std::move(socket));
    } else {
      multicast_.emplace(std::move(socket), min_batch_size_, metrics_);
    }
  });
}

Result<> UdpInput::load_peers(const Deployment& deployment) {
  NodeMap<SocketAddress> addresses;
  for (const NodeConfig& node : deployment.nodes) {
    const auto address = parse_socket_address(deployment.get_address(node), node.udp_port);
    KESTREL_RETURN_IF_ERROR(address);
    addresses[node.id] = *address;
  }
  decoder_.set_node_addresses(std::move(addresses));
  missing_probe_counts_.clear();
  blocked_peer_count_.set(0);
  return {};
}

BatchStatus UdpInput::receive_multicast(const Handler& handler) {
  const BatchStatus status = multicast_ ? receive_batch(*multicast_, handler) : BatchStatus::kEmpty;
  has_multicast_input_ = has_multicast_input_ || status != BatchStatus::kEmpty;
  return status;
}

void UdpInput::run_timers(MonotonicTime now) {
  if (!multicast_ || now - check_time_ < kMembershipCheckInterval) {
    return;
  }
  check_time_ = now;
  pollfd entry = get_poll_entries()[1];
  if (std::exchange(has_multicast_input_, false) || ::poll(&entry, 1, 0) != 0) {
    return;
  }
  // A new socket, because the memberships of deleted interfaces count towards the old one's limit.
  if (const auto result = join_group(group_); !result) {
    join_error_count_.report("{}", result.error().message);
  }
}

std::array<pollfd, 2> UdpInput::get_poll_entries() const {
  return {{{unicast_.get_socket().get(), POLLIN},
           {multicast_ ? multicast_->get_socket().get() : -1, POLLIN}}};
}

BatchStatus UdpInput::receive_batch(UdpReceiver& receiver, const Handler& handler) {
  const UdpReceiver::Batch batch = receiver.receive_batch();
  for (const auto& [packet, source_address] : batch.packets) {
    const auto datagram = decoder_.decode(packet, source_address);
    if (!datagram || datagram->kind == kWakeupKind) {
      continue;
    }
    if (datagram->kind == kPathProbeKind) [[unlikely]] {
      on_path_probe(*datagram);
    } else {
      handler(*datagram, source_address);
    }
  }
  return batch.status;
}

// A switch with a smaller MTU drops packets without ICMP, so only this comparison shows it.
void UdpInput::on_path_probe(const Datagram& probe) {
  if (probe.source.role == Role::kTool) {
    return;
  }
  std::size_t& missing_count = missing_probe_counts_[probe.source];
  missing_count = probe.payload.empty() ? missing_count + 1 : 0;
  if (missing_count == kMaxMissingProbeCount + 1) {
    spdlog::error(
        "small packets from {} arrive, but none of mtu = {} bytes; check the MTU of the "
        "path, or lower mtu",
        format_node_name(probe.source), identity_.settings.mtu);
  }
  blocked_peer_count_.set(std::ranges::count_if(missing_probe_counts_, [](const auto& entry) {
    return entry.second > kMaxMissingProbeCount;
  }));
}

}  // namespace kestrel
