#include "simulation/packet_corruption.h"

#include "io/packet_codec.h"

namespace kestrel::simulation {

void check_corruption_is_detected(Environment& environment, NodeId destination,
                                  const Packet& packet) {
  Metrics metrics;
  const PacketIdentity identity{SecretKey{1}, destination};
  PacketDecoder decoder{identity, metrics};
  decoder.set_node_addresses({{destination, identity.address}});
  const OutboundDatagram datagram{destination, packet.kind, {}, packet.payload};
  ByteBuffer bytes(datagram.get_packet_size());
  // Its salt is not seeded, but only the decoder's verdict affects the run.
  PacketEncoder{identity}.encode(datagram, bytes);
  KESTREL_ASSERT(decoder.decode(bytes, {}), "an intact packet of {} bytes was refused",
                 bytes.size());

  const std::size_t offset = environment.random.draw_below(bytes.size());
  if (environment.random.draw_chance(0.2)) {
    bytes.resize(offset);
  } else {
    bytes[offset] ^= std::byte{1} << environment.random.draw_below(8);
  }
  environment.checks.require(!decoder.decode(bytes, {}), Check::kProtocol,
                             "a packet that is corrupt at offset {} was accepted", offset);
}

}  // namespace kestrel::simulation
