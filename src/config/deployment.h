#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/feed_config.h"
#include "core/cluster_config.h"
#include "core/node_id.h"
#include "core/result.h"

namespace kestrel {

inline constexpr const char* kSharedMemoryDirectory = "/dev/shm";
/// Of an admin node's file there, which exists only while it holds records that no disk has.
inline constexpr const char* kAuditSpoolExtension = ".audit";

/// What an event loop does when it has no input. Yielding instead of sleeping cut the median accept
/// latency from 1,459 to 474 us. Sleeping is the default because polling occupies a CPU; poll where
/// nodes are pinned. See journal/cpu-placement.md.
enum class IdleMode : std::uint8_t { kSleep, kYield, kSpin };

/// What carries the order path between nodes of one host. Shared memory cut the median accept
/// latency from 102 to 37 us. It is off because it gains nothing across hosts or with sleeping
/// nodes; turn it on for polling nodes on one host. See journal/transport-system-calls.md.
enum class TransportKind : std::uint8_t { kUdp, kSharedMemory };

/// The order record. No node needs another's values.
struct RecordConfig {
  /// `cluster init` sets it. Without the key it is off, so that an upgrade does not fill a disk.
  bool is_enabled = false;
  std::uint64_t quota_bytes = std::uint64_t{256} << 30;  // Of each engine replica.
  std::filesystem::path archive_directory = "archive";
};

/// The process at a distant site that copies the stream. See docs/sites.md.
struct StandbyConfig {
  std::string address;  // IPv4, in dotted decimal. Empty if the cluster has no standby.
  std::uint16_t port = 16'999;
  Duration timeout = 3s;  // For the copy of an action, and the lag at which withdrawals end.

  [[nodiscard]] bool is_configured() const { return !address.empty(); }
};

struct HostConfig {
  std::string name;
  std::string address;  // IPv4, in dotted decimal. The host's nodes bind all their ports to it.
  std::string site;     // Hosts of one site may fail together. Empty if the cluster has no sites.

  [[nodiscard]] bool is_loopback() const { return address.starts_with("127."); }
};

struct NodeConfig {
  NodeId id;
  std::string host;  // A HostConfig::name.
  std::uint16_t udp_port = 0;
  std::uint16_t client_port = 0;  // TCP; gateways only.
  std::uint16_t http_port = 0;
  std::uint16_t tls_port = 0;   // HTTPS, for only the API and the console; admin nodes only.
  std::uint16_t feed_port = 0;  // UDP and TCP; engines only. See get_feed_ports.
  std::optional<int> cpu;       // Of the event loop thread.
  /// Of a gateway's thread for TCP writes, for which orders then do not wait. It is off because
  /// that thread polls; set it where the gateway has a `cpu`. See journal/driver.md.
  std::optional<int> egress_cpu;
  IdleMode idle_mode = IdleMode::kSleep;
  std::filesystem::path data_directory;  // The node creates it if it stores anything.
  std::filesystem::path marker_path;     // On tmpfs; replicas and account services only.
};

/// Values that a rotation has nodes accept, but not use.
struct AlternateSecrets {
  std::optional<SecretKey> cluster_key;
  std::optional<SecretKey> password_key;
  std::string admin_token;
};

/// The contents of cluster.toml and its secrets file. Paths are absolute after loading.
struct Deployment {
  ClusterConfig cluster;
  FeedConfig feed;
  RecordConfig record;
  StandbyConfig standby;
  std::vector<HostConfig> hosts;
  std::vector<NodeConfig> nodes;
  std::vector<int> background_cpus;      // For disk and HTTP threads. Empty means any CPU.
  std::vector<int> load_generator_cpus;  // For `kestrel bench`. Empty means any CPU.
  TransportKind transport = TransportKind::kUdp;
  std::string multicast_group;  // IPv4, in dotted decimal.
  std::uint16_t multicast_port = 0;
  /// Every file of this cluster in /dev/shm is named "<shared_memory_prefix>-<anything>".
  std::string shared_memory_prefix;
  /// Lets holders of admin_token inject faults over HTTP. Off because they could then stop trading;
  /// turn it on only for test clusters. See journal/audit.md.
  bool fault_injection = false;
  /// The accounts of the genesis are test data, so `kestrel bench` may trade on them.
  bool has_test_accounts = false;
  /// No later RuleVersion is activated, so an upgraded cluster can still return to its old release.
  std::uint8_t max_rule_version = UINT8_MAX;
  SecretKey cluster_key{};  // Authenticates datagrams.
  std::string admin_token;
  AlternateSecrets next_secrets;
  AlternateSecrets previous_secrets;
  std::optional<SecretKey> identity_key;  // The first `password_key`, once that has been rotated.
  std::filesystem::path tls_certificate_path;  // For each `tls_port`.
  std::filesystem::path tls_key_path;
  std::filesystem::path config_path;
  std::filesystem::path genesis_path;
  std::filesystem::path secrets_path;

  /// Returns nullptr if there is no such node.
  [[nodiscard]] const NodeConfig* find_node(NodeId node_id) const;
  [[nodiscard]] const NodeConfig* find_node(std::string_view name) const;
  [[nodiscard]] const HostConfig* find_host(std::string_view name) const;
  /// Returns the IPv4 address of the host of `node`.
  [[nodiscard]] const std::string& get_address(const NodeConfig& node) const;
  [[nodiscard]] std::size_t count_nodes(Role role) const;
  /// Returns kFsync if all hosts are one machine, whose power loss affects every replica at once.
  [[nodiscard]] Durability get_default_durability() const;
  /// Tells this cluster from another, in packets, geneses and backups. It protects nothing.
  [[nodiscard]] SecretKey get_identity_key() const {
    return identity_key.value_or(cluster.password_key);
  }
  [[nodiscard]] std::filesystem::path get_directory() const { return config_path.parent_path(); }
};

/// Returns "udp" or "shm".
[[nodiscard]] const char* get_transport_name(TransportKind transport);

/// Returns the absolute path of the config file that `path` is or contains.
[[nodiscard]] std::filesystem::path resolve_config_path(const std::filesystem::path& path);

/// As load_deployment, but leaves the secrets unset.
[[nodiscard]] Result<Deployment> load_layout(const std::filesystem::path& path);

/// Reads and validates a config file and its secrets. `path` may also name the directory that
/// contains cluster.toml.
[[nodiscard]] Result<Deployment> load_deployment(const std::filesystem::path& path);

}  // namespace kestrel
