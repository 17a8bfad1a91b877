#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/node_id.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel {

struct Deployment;
struct NodeConfig;

/// Which replicas of an engine send its feed. kAll hides a failover and the loss of one path from
/// the subscribers. It is off because it triples their input; turn it on where they can take that.
/// See journal/market-data.md.
enum class FeedPublisher : std::uint8_t { kStandby, kAll };

/// The market data feed. No node needs another's values.
struct FeedConfig {
  bool is_enabled = true;
  FeedPublisher publisher = FeedPublisher::kStandby;
  /// "ADDRESS:PORT", separated by commas. Engine N adds N to each port. Empty means multicast_group
  /// on the loopback interface.
  std::string destinations;
  std::uint8_t multicast_ttl = 1;
  /// "ADDRESS/PREFIX_LENGTH", separated by commas: who gets retransmissions and snapshots, besides
  /// loopback and the cluster's hosts.
  std::string subscriber_networks;
  std::uint32_t requests_per_second = 20'000;  // For each source address.
  std::uint64_t retention_bytes = std::uint64_t{64} << 30;
  Duration batch_interval = 25us;  // The standby's least time between two batches of packets.

  [[nodiscard]] bool is_local() const {
    return destinations.find_first_not_of(", ") == std::string::npos;
  }
};

struct FeedDestination {
  std::string address;  // IPv4, in dotted decimal.
  std::uint16_t port = 0;
};

struct AddressRange {
  std::uint32_t address = 0;  // In host byte order.
  std::uint32_t mask = 0;

  [[nodiscard]] bool has_address(std::uint32_t other) const {
    return ((address ^ other) & mask) == 0;
  }
};

/// A port is 0 if any free one must do.
struct FeedPorts {
  std::uint16_t request_port = 0;   // UDP.
  std::uint16_t snapshot_port = 0;  // TCP.
};

[[nodiscard]] Result<std::vector<FeedDestination>> list_feed_destinations(
    const Deployment& deployment, EngineId engine_id);
/// Returns the address from which `node` sends its feed.
[[nodiscard]] std::string get_feed_interface(const Deployment& deployment, const NodeConfig& node);
/// Includes loopback and the cluster's hosts.
[[nodiscard]] Result<std::vector<AddressRange>> list_subscriber_networks(
    const Deployment& deployment);
/// Without a `feed_port`, a replica uses the numbers of its two other ports, each with the protocol
/// that it does not have yet. So a config that predates the feed needs no new port.
[[nodiscard]] FeedPorts get_feed_ports(const Deployment& deployment, const NodeConfig& node);
[[nodiscard]] Result<> validate_feed(const Deployment& deployment);

}  // namespace kestrel
