#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "core/node.h"
#include "core/time.h"

namespace kestrel {

using SecretKey = std::array<std::uint8_t, 32>;

/// kFsync also survives power loss on every host. A commit then takes milliseconds instead of
/// 0.1 ms, so it is the default only where replicas share a machine. See
/// journal/fsync-commit.md.
enum class Durability : std::uint8_t {
  kReplicated,  // Committed once two replicas have the entry in their journal files.
  kFsync,       // Committed once two replicas have synced it.
};

/// Multicast is the default on one host, because the leader sends each event once. Choose another
/// where multicast is not routed. With kPartitioned, a gateway neither processes nor repairs
/// other gateways' events, but the format is not MoldUDP64. See journal/gap-repair.md and
/// journal/multi-host.md.
enum class StreamFanout : std::uint8_t {
  kMulticast,    // One datagram reaches every subscriber.
  kUnicast,      // Each subscriber gets a copy of the whole stream.
  kPartitioned,  // Each gateway gets reference data and the events of its own accounts only.
};

struct ReplicationConfig {
  Durability durability = Durability::kReplicated;
  Duration heartbeat_interval = 5ms;
  Duration leader_timeout = 50ms;
  /// Returns the leadership to replica 0, so that leaders do not collect on one host. Each return
  /// pauses the group for an election, so turn it on only where replicas share hosts or CPUs with
  /// other groups'. See journal/three-hosts.md.
  bool prefer_first_replica = false;
  std::uint64_t segment_bytes = 64 << 20;
  std::uint64_t checkpoint_interval_bytes = 128 << 20;  // Bounds what a restart reads.
};

struct ChannelConfig {
  Duration heartbeat_interval = 100ms;
  Duration timeout = 5s;                   // A group closes a channel that is silent this long.
  std::uint64_t window_bytes = 256 << 10;  // In flight; 24 fit a socket buffer.
  std::uint64_t max_unconfirmed_bytes = 64 << 20;  // Of output; a client's input then waits.
};

struct StreamConfig {
  StreamFanout fanout = StreamFanout::kMulticast;
  Duration heartbeat_interval = 5ms;
  Duration silence_timeout = 150ms;  // A stream that is silent this long counts as a gap.
  std::uint64_t retention_event_count = 240'000;
  /// Bounds the trade journal's disk use. The default, 0, keeps everything, because trimmed trades
  /// cannot be exported or restated. Set it once they are archived. See
  /// journal/gap-repair.md.
  std::uint64_t journal_retention_bytes = 0;
  std::uint64_t ledger_checkpoint_event_count = 4'000'000;
};

struct GatewayConfig {
  Duration gap_timeout = 200ms;
  Duration hold_timeout = 500ms;
  Duration overload_timeout = 200ms;  // A backlog for an engine that lasts longer rejects orders.
  Duration login_timeout = 3s;        // Replaces hold_timeout while an account is logging in.
  Duration heartbeat_interval = 100ms;
  Duration client_timeout = 15s;
  Duration resume_timeout = 30s;
  Duration reconcile_interval = 10s;
  std::uint64_t resume_window_bytes = 4 << 20;  // Per session; allocated on demand.
};

/// The settings that state machines read. Addresses, paths and CPUs are in config/deployment.h.
struct ClusterConfig {
  /// Bytes of each packet that the IPv4 header, UDP header and datagram trailer may use.
  static constexpr std::size_t kPacketOverhead = 20 + 8 + kPacketTrailerSize;

  std::size_t engine_count = 2;
  std::size_t gateway_count = 2;
  std::size_t account_service_count = 2;
  std::size_t mtu = 32'768;  // At least 1,280.
  SecretKey password_key{};
  std::vector<SecretKey> alternate_password_keys;  // Accepted during a rotation.
  ReplicationConfig replication;
  ChannelConfig channel;
  StreamConfig stream;
  GatewayConfig gateway;

  [[nodiscard]] std::size_t get_max_payload_size() const { return mtu - kPacketOverhead; }
};

}  // namespace kestrel
