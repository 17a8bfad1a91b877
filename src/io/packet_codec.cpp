#include "io/packet_codec.h"

#include <fmt/format.h>
#include <sodium.h>
#include <xxhash.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kMaxCachedKeyCount = 4096;

using KeyInput = std::array<std::uint64_t, 3>;

KeyInput make_key_input(NodeId source, const SocketAddress& address,
                        const std::array<std::uint8_t, 8>& salt) {
  return {std::bit_cast<std::uint64_t>(salt), std::bit_cast<std::uint32_t>(source),
          std::uint64_t{address.native.sin_addr.s_addr} << 16 | address.native.sin_port};
}

Gmac derive_key(const SecretKey& cluster_key, const KeyInput& input) {
  SecretKey key{};
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const std::uint8_t*>(input.data()),
                     sizeof(input), cluster_key.data(), cluster_key.size());
  return Gmac{key};
}

Gmac::Tag compute_tag(const Gmac& gmac, std::uint32_t packet_number, Bytes packet) {
  Gmac::Nonce nonce{};
  std::memcpy(nonce.data(), &packet_number, sizeof(packet_number));
  return gmac.compute_tag(nonce, packet.first(packet.size() - sizeof(Gmac::Tag)));
}

std::byte* copy_bytes(Bytes source, std::byte* destination) {
  return std::copy_n(source.data(), source.size(), destination);
}

std::array<std::pair<const char*, std::string>, 6> list_values(SharedSettings settings) {
  constexpr std::array kFanoutNames{"multicast", "unicast", "partitioned", "unknown"};
  return {{{"the fingerprint of the genesis and password_key",
            fmt::format("{:08x}", settings.fingerprint)},
           {"mtu", std::to_string(settings.mtu)},
           {"replication.durability", (settings.modes & 1) != 0 ? "fsync" : "replicated"},
           {"transport", (settings.modes & 2) != 0 ? "shm" : "udp"},
           {"stream.fanout", kFanoutNames[settings.modes >> 2 & 3]},
           {"the account service count", std::to_string(settings.modes >> 4)}}};
}

}  // namespace

SharedSettings make_shared_settings(const Deployment& deployment, std::uint64_t fingerprint) {
  const ClusterConfig& config = deployment.cluster;
  const SecretKey identity_key = deployment.get_identity_key();
  const std::uint64_t hash =
      XXH3_64bits_withSeed(identity_key.data(), identity_key.size(), fingerprint);
  const std::size_t modes =
      to_underlying(config.replication.durability) | to_underlying(deployment.transport) << 1 |
      to_underlying(config.stream.fanout) << 2 | config.account_service_count << 4;
  return {static_cast<std::uint32_t>(hash), static_cast<std::uint16_t>(config.mtu), 0,
          static_cast<std::uint8_t>(modes)};
}

std::string describe_differences(SharedSettings peer, SharedSettings local) {
  const auto peer_values = list_values(peer);
  const auto local_values = list_values(local);
  std::vector<std::string> differences;
  for (std::size_t index = 0; index < peer_values.size(); ++index) {
    const auto& [name, peer_value] = peer_values[index];
    if (const std::string& local_value = local_values[index].second; peer_value != local_value) {
      differences.push_back(
          fmt::format("{} is {} there and {} here", name, peer_value, local_value));
    }
  }
  return fmt::format("{}", fmt::join(differences, "; "));
}

PacketEncoder::PacketEncoder(const PacketIdentity& identity, std::uint32_t max_packet_count)
    : identity_{identity}, max_packet_count_{max_packet_count}, packet_count_{max_packet_count} {
  KESTREL_ASSERT(sodium_init() >= 0, "sodium_init failed");
}

void PacketEncoder::encode(const OutboundDatagram& datagram, MutableBytes packet) {
  const std::size_t padding_size = packet.size() - datagram.get_packet_size();
  KESTREL_ASSERT(padding_size <= UINT8_MAX, "padding_size is {}", padding_size);
  const unsigned version =
      encode_rule_version(identity_.versions->get_active_version()) << 8 | kProtocolVersion;
  const PacketTrailer trailer{.settings = identity_.settings,
                              .source = identity_.node_id,
                              .destination = datagram.destination,
                              .kind = datagram.kind,
                              .padding_size = static_cast<std::uint8_t>(padding_size),
                              .version = static_cast<std::uint16_t>(version)};
  std::byte* position = copy_bytes(datagram.header, packet.data());
  position = copy_bytes(datagram.body, position);
  position = std::fill_n(position, padding_size, std::byte{});
  copy_bytes(to_bytes(trailer), position);
  sign(packet);
}

void PacketEncoder::sign(MutableBytes packet) {
  if (packet_count_ == max_packet_count_) [[unlikely]] {
    randombytes_buf(salt_.data(), salt_.size());
    gmac_ = derive_key(identity_.cluster_key,
                       make_key_input(identity_.node_id, identity_.address, salt_));
    packet_count_ = 0;
  }
  const std::uint32_t packet_number = packet_count_++;
  std::byte* position = packet.last(sizeof(PacketTrailer) - offsetof(PacketTrailer, salt)).data();
  position = copy_bytes(to_bytes(salt_), position);
  position = copy_bytes(to_bytes(packet_number), position);
  copy_bytes(to_bytes(compute_tag(*gmac_, packet_number, packet)), position);
}

PacketDecoder::PacketDecoder(const PacketIdentity& identity, Metrics& metrics)
    : identity_{identity},
      unauthenticated_count_{metrics, "packets_unauthenticated_total",
                             "Packets with an invalid tag"},
      incompatible_count_{metrics, "packets_incompatible_total",
                          "Packets with another protocol version, genesis or shared setting"},
      misaddressed_count_{metrics, "packets_misaddressed_total",
                          "Packets addressed to another node"} {
  KESTREL_ASSERT(sodium_init() >= 0, "sodium_init failed");
}

void PacketDecoder::set_node_addresses(NodeMap<SocketAddress> addresses) {
  node_addresses_ = std::move(addresses);
}

std::optional<Datagram> PacketDecoder::decode(Bytes packet, const SocketAddress& source_address) {
  const bool has_trailer = packet.size() >= sizeof(PacketTrailer);
  const auto trailer =
      has_trailer ? load_value<PacketTrailer>(packet.last(sizeof(PacketTrailer))) : PacketTrailer{};
  if (!has_trailer || !verify_tag(packet, trailer, source_address)) {
    unauthenticated_count_.report(
        "refused a packet of {} bytes from {}: it is corrupt, or its sender has another cluster "
        "key, another address than cluster.toml gives, or another release (it states protocol "
        "version {}, this node's is {})",
        packet.size(), format_socket_address(source_address), trailer.version, kProtocolVersion);
    return std::nullopt;
  }
  if (!check_compatibility(trailer)) {
    return std::nullopt;
  }
  const std::size_t overhead = std::min(sizeof(trailer) + trailer.padding_size, packet.size());
  return Datagram{trailer.source, trailer.kind, packet.first(packet.size() - overhead)};
}

bool PacketDecoder::verify_tag(Bytes packet, const PacketTrailer& trailer,
                               const SocketAddress& source_address) {
  // Nodes send from ephemeral ports. A tool sends from the port at which it receives.
  const auto node = node_addresses_.find(trailer.source);
  if (node == node_addresses_.end() && trailer.source.role != Role::kTool) {
    return false;
  }
  const KeyInput input = make_key_input(
      trailer.source, node == node_addresses_.end() ? source_address : node->second, trailer.salt);
  const auto is_valid_under = [&](const Gmac& gmac) {
    const Gmac::Tag expected_tag = compute_tag(gmac, trailer.packet_number, packet);
    return crypto_verify_16(trailer.tag.data(), expected_tag.data()) == 0;
  };
  if (const auto key = keys_.find(input); key != keys_.end()) [[likely]] {
    return is_valid_under(key->second);
  }
  const auto try_cluster_key = [&](const SecretKey& cluster_key) {
    Gmac gmac = derive_key(cluster_key, input);
    if (!is_valid_under(gmac)) {
      return false;
    }
    if (keys_.size() == kMaxCachedKeyCount) {
      keys_.clear();
    }
    keys_.emplace(input, std::move(gmac));
    return true;
  };
  return try_cluster_key(identity_.cluster_key) ||
         std::ranges::any_of(identity_.alternate_keys, try_cluster_key);
}

bool PacketDecoder::check_compatibility(const PacketTrailer& trailer) {
  if ((trailer.version & UINT8_MAX) != kProtocolVersion) {
    incompatible_count_.report("refused {}: its protocol version is {}, this node's is {}",
                               format_node_name(trailer.source), trailer.version, kProtocolVersion);
    return false;
  }
  if (trailer.settings != identity_.settings) {
    incompatible_count_.report("refused {}: {}", format_node_name(trailer.source),
                               describe_differences(trailer.settings, identity_.settings));
    return false;
  }
  const NodeId node_id = identity_.node_id;
  const bool is_subscribed = trailer.destination == kAllSubscribers && is_subscriber(node_id.role);
  if (trailer.destination != node_id && !is_subscribed) {
    misaddressed_count_.report("refused a packet from {}: it is addressed to {}",
                               format_node_name(trailer.source),
                               format_node_name(trailer.destination));
    return false;
  }
  return identity_.versions->observe_version(decode_rule_version(trailer.version >> 8));
}

}  // namespace kestrel
