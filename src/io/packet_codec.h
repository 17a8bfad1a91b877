#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>

#include "config/deployment.h"
#include "core/version_state.h"
#include "io/gmac.h"
#include "io/node_map.h"
#include "io/socket.h"
#include "io/warning_counter.h"

namespace kestrel {

/// What two nodes must agree on to exchange datagrams. Every packet and ring carries it.
struct SharedSettings {
  std::uint32_t fingerprint = 0;  // Of the genesis and the password key.
  std::uint16_t mtu = 0;
  std::uint8_t padding = 0;
  /// From the lowest bit: durability (1), transport (1), fanout (2), account service count (4).
  std::uint8_t modes = 0;

  bool operator==(const SharedSettings&) const = default;
};

/// `fingerprint` identifies the genesis.
[[nodiscard]] SharedSettings make_shared_settings(const Deployment& deployment,
                                                  std::uint64_t fingerprint);
/// Names each setting that differs, with both values.
[[nodiscard]] std::string describe_differences(SharedSettings peer, SharedSettings local);

/// A packet is a payload, padding and this trailer. Every protocol version keeps `source` and
/// `version` at the same distance from the end, so that a mismatch can be reported.
struct PacketTrailer {
  SharedSettings settings;
  NodeId source;
  NodeId destination;
  MessageKind kind{};
  std::uint8_t padding_size = 0;
  /// The high byte is the sender's active RuleVersion minus kOldestRuleVersion.
  std::uint16_t version = kProtocolVersion;
  std::array<std::uint8_t, 8> salt{};  // Selects the sender's key.
  std::uint32_t packet_number = 0;     // Under that key: the GMAC nonce.
  Gmac::Tag tag{};                     // Covers all preceding bytes of the packet.
};
static_assert(WireValue<PacketTrailer> && sizeof(PacketTrailer) == kPacketTrailerSize);

inline constexpr std::size_t kMaxPacketSize = 65'507;  // The UDP limit over IPv4.

/// How packets and ring records carry a version that can be active.
[[nodiscard]] constexpr unsigned encode_rule_version(RuleVersion version) {
  return to_underlying(version) - to_underlying(kOldestRuleVersion);
}
[[nodiscard]] constexpr RuleVersion decode_rule_version(unsigned code) {
  return static_cast<RuleVersion>(std::min(code + to_underlying(kOldestRuleVersion), 255U));
}

/// Packets that the transport consumes itself.
inline constexpr MessageKind kWakeupKind{254};  // Its only effect is to end a sleep.
inline constexpr MessageKind kPathProbeKind{255};

/// The arguments of Transport::send.
struct OutboundDatagram {
  NodeId destination;
  MessageKind kind{};
  Bytes header;
  Bytes body;

  /// Excludes padding.
  [[nodiscard]] std::size_t get_packet_size() const {
    return header.size() + body.size() + sizeof(PacketTrailer);
  }
};

[[nodiscard]] constexpr bool is_subscriber(Role role) {
  return role == Role::kGateway || role == Role::kAccountService;
}

/// One end of the packets' authentication. A packet's key derives from `cluster_key`, a random salt
/// and the sender's `node_id` and `address`. So a copy of the cluster at other addresses cannot
/// reach the original, and a tool's packet is valid only from the address to which replies go.
struct PacketIdentity {
  SecretKey cluster_key{};
  NodeId node_id;
  SocketAddress address;  // At which the node receives.
  SharedSettings settings;
  std::shared_ptr<VersionState> versions = std::make_shared<VersionState>();
  std::vector<SecretKey> alternate_keys;  // A peer may use these during a rotation.
};

class PacketEncoder {
 public:
  /// A key signs at most `max_packet_count` packets, so no nonce repeats under it.
  explicit PacketEncoder(const PacketIdentity& identity,
                         std::uint32_t max_packet_count = UINT32_MAX);

  /// Fills and signs `packet`, which may be up to 255 bytes longer than the datagram needs.
  void encode(const OutboundDatagram& datagram, MutableBytes packet);
  /// Sets the salt, packet number and tag of a packet that has at least a trailer.
  void sign(MutableBytes packet);

 private:
  PacketIdentity identity_;
  std::uint32_t max_packet_count_;
  std::uint32_t packet_count_;  // Under the current key.
  std::array<std::uint8_t, 8> salt_{};
  std::optional<Gmac> gmac_;
};

class PacketDecoder {
 public:
  PacketDecoder(const PacketIdentity& identity, Metrics& metrics);

  /// Sets the configured address of each node.
  void set_node_addresses(NodeMap<SocketAddress> addresses);

  /// Returns the datagram if `packet` is authentic, compatible and for this node.
  [[nodiscard]] std::optional<Datagram> decode(Bytes packet, const SocketAddress& source_address);

 private:
  bool verify_tag(Bytes packet, const PacketTrailer& trailer, const SocketAddress& source_address);
  bool check_compatibility(const PacketTrailer& trailer);

  PacketIdentity identity_;
  NodeMap<SocketAddress> node_addresses_;
  /// By the input of their derivation. Only a valid tag adds one.
  boost::unordered_flat_map<std::array<std::uint64_t, 3>, Gmac> keys_;
  WarningCounter unauthenticated_count_;
  WarningCounter incompatible_count_;
  WarningCounter misaddressed_count_;
};

}  // namespace kestrel
