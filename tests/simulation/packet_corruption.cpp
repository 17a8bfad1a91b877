#include "simulation/packet_corruption.h"

#include "io/packet_codec.h"

namespace kestrel::simulation {

void check_corruption_is_detected(Environment& environment, NodeId destination,
                                  const Packet& packet) {
  Metrics metrics;
  PacketCodec codec{SecretKey{1}, destination, 0, metrics};
  const OutboundDatagram datagram{destination, packet.kind, {}, packet.payload};
  ByteBuffer bytes(datagram.get_packet_size());
  codec.encode(datagram, bytes);
  codec.sign(bytes);  // Its nonce is not seeded, but only the decoder's verdict affects the run.
  KESTREL_ASSERT(codec.verify_and_decode(bytes), "an intact packet of {} bytes was refused",
                 bytes.size());

  const std::size_t offset = environment.random.draw_below(bytes.size());
  if (environment.random.draw_chance(0.2)) {
    bytes.resize(offset);
  } else {
    bytes[offset] ^= std::byte{1} << environment.random.draw_below(8);
  }
  environment.checks.require(!codec.verify_and_decode(bytes), Check::kProtocol,
                             "a packet that is corrupt at offset {} was accepted", offset);
}

}  // namespace kestrel::simulation
