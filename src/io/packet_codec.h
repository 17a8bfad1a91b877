#pragma once

#include <cstdint>
#include <optional>

#include "core/node.h"
#include "io/gmac.h"
#include "io/warning_counter.h"

namespace kestrel {

/// A packet is a payload, padding and this trailer. Every protocol version keeps `version`, `nonce`
/// and `tag` in the last 30 bytes, so that a mismatch can be authenticated and reported.
struct PacketTrailer {
  std::uint64_t fingerprint = 0;
  NodeId source;
  NodeId destination;
  MessageKind kind{};
  std::uint8_t padding_size = 0;
  std::uint16_t version = kProtocolVersion;
  Gmac::Nonce nonce{};
  Gmac::Tag tag{};  // Covers all preceding bytes of the packet.
};
static_assert(WireValue<PacketTrailer> && sizeof(PacketTrailer) == kPacketTrailerSize);

inline constexpr std::size_t kMaxPacketSize = 65'507;  // The UDP limit over IPv4.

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

/// Converts between one node's datagrams and packets.
class PacketCodec {
 public:
  PacketCodec(const SecretKey& key, NodeId node_id, std::uint64_t fingerprint, Metrics& metrics);

  /// Fills `packet`, which may be up to 255 bytes longer than `datagram.get_packet_size()`.
  void encode(const OutboundDatagram& datagram, MutableBytes packet) const;
  /// Gives an encoded packet a new nonce and its tag.
  void sign(MutableBytes packet);

  /// Checks the version, fingerprint and destination of a packet that is known to be authentic.
  [[nodiscard]] std::optional<Datagram> decode(Bytes packet);
  [[nodiscard]] std::optional<Datagram> verify_and_decode(Bytes packet) {
    return verify_tag(packet) ? decode(packet) : std::nullopt;
  }

 private:
  bool verify_tag(Bytes packet);

  Gmac gmac_;
  Gmac::Nonce nonce_{};  // A 96-bit counter with a random start.
  NodeId node_id_;
  std::uint64_t fingerprint_;
  WarningCounter unauthenticated_count_;
  WarningCounter incompatible_count_;
  WarningCounter misaddressed_count_;
};

}  // namespace kestrel
