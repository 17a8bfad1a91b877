#include "io/packet_codec.h"

#include <sodium.h>

#include <algorithm>

namespace kestrel {
namespace {

PacketTrailer load_trailer(Bytes packet) {
  KESTREL_ASSERT(packet.size() >= sizeof(PacketTrailer), "packet size is {}", packet.size());
  return load_value<PacketTrailer>(packet.last(sizeof(PacketTrailer)));
}

Bytes get_signed_bytes(Bytes packet) { return packet.first(packet.size() - sizeof(Gmac::Tag)); }

std::byte* copy_bytes(Bytes source, std::byte* destination) {
  return std::copy_n(source.data(), source.size(), destination);
}

}  // namespace

PacketCodec::PacketCodec(const SecretKey& key, NodeId node_id, std::uint64_t fingerprint,
                         Metrics& metrics)
    : gmac_{key},
      node_id_{node_id},
      fingerprint_{fingerprint},
      unauthenticated_count_{metrics, "packets_unauthenticated_total",
                             "Packets with an invalid tag"},
      incompatible_count_{metrics, "packets_incompatible_total",
                          "Packets with another protocol version or genesis fingerprint"},
      misaddressed_count_{metrics, "packets_misaddressed_total",
                          "Packets addressed to another node"} {
  KESTREL_ASSERT(sodium_init() >= 0, "sodium_init failed");
  randombytes_buf(nonce_.data(), nonce_.size());
}

void PacketCodec::encode(const OutboundDatagram& datagram, MutableBytes packet) const {
  const std::size_t padding_size = packet.size() - datagram.get_packet_size();
  KESTREL_ASSERT(padding_size <= UINT8_MAX, "padding_size is {}", padding_size);
  const PacketTrailer trailer{.fingerprint = fingerprint_,
                              .source = node_id_,
                              .destination = datagram.destination,
                              .kind = datagram.kind,
                              .padding_size = static_cast<std::uint8_t>(padding_size)};
  std::byte* position = copy_bytes(datagram.header, packet.data());
  position = copy_bytes(datagram.body, position);
  position = std::fill_n(position, padding_size, std::byte{});
  copy_bytes(to_bytes(trailer), position);
}

void PacketCodec::sign(MutableBytes packet) {
  sodium_increment(nonce_.data(), nonce_.size());
  std::byte* nonce_position = packet.last(sizeof(Gmac::Nonce) + sizeof(Gmac::Tag)).data();
  std::byte* tag_position = copy_bytes(to_bytes(nonce_), nonce_position);
  copy_bytes(to_bytes(gmac_.compute_tag(nonce_, get_signed_bytes(packet))), tag_position);
}

bool PacketCodec::verify_tag(Bytes packet) {
  if (packet.size() >= sizeof(PacketTrailer)) {
    const PacketTrailer trailer = load_trailer(packet);
    const Gmac::Tag expected_tag = gmac_.compute_tag(trailer.nonce, get_signed_bytes(packet));
    if (crypto_verify_16(trailer.tag.data(), expected_tag.data()) == 0) {
      return true;
    }
  }
  unauthenticated_count_.report(
      "refused a packet of {} bytes: it is corrupt or uses another cluster key", packet.size());
  return false;
}

std::optional<Datagram> PacketCodec::decode(Bytes packet) {
  const PacketTrailer trailer = load_trailer(packet);
  if (trailer.version != kProtocolVersion) {
    incompatible_count_.report("refused {}: its protocol version is {}, this node's is {}",
                               format_node_name(trailer.source), trailer.version, kProtocolVersion);
    return std::nullopt;
  }
  if (trailer.fingerprint != fingerprint_) {
    incompatible_count_.report(
        "refused {}: its genesis fingerprint is {:016x}, this node's is {:016x}; the genesis file "
        "or the engine count differs",
        format_node_name(trailer.source), trailer.fingerprint, fingerprint_);
    return std::nullopt;
  }
  const bool is_subscribed = trailer.destination == kAllSubscribers && is_subscriber(node_id_.role);
  if (trailer.destination != node_id_ && !is_subscribed) {
    misaddressed_count_.report("refused a packet from {}: it is addressed to {}",
                               format_node_name(trailer.source),
                               format_node_name(trailer.destination));
    return std::nullopt;
  }
  const std::size_t overhead = std::min(sizeof(trailer) + trailer.padding_size, packet.size());
  return Datagram{trailer.source, trailer.kind, packet.first(packet.size() - overhead)};
}

}  // namespace kestrel
