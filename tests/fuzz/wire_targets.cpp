#include <algorithm>

#include "client/client_session.h"
#include "fuzz/fuzz_target.h"
#include "io/packet_codec.h"
#include "wire/mold.h"

namespace kestrel::fuzz {
namespace {

constexpr std::size_t kMaxPayloadSize = 1 << 20;

struct DiscardingTransport final : ClientTransport {
  void connect(std::size_t /*gateway_index*/) override { is_connected = true; }
  std::size_t write(Bytes bytes) override { return bytes.size(); }
  void close() override { is_connected = false; }

  bool is_connected = false;
};

/// Each chunk is one read from the gateway; an empty one is a disconnect.
void run_client_reports(Bytes input) {
  DiscardingTransport transport;
  ClientListener listener;
  ClientSession session{{.account_count = 2, .gateway_count = 2, .run = 1}, transport, listener};
  for (MonotonicTime now{1h}; !input.empty(); now += 60ms) {
    session.on_poll(now);
    const ByteBuffer chunk = consume_chunk(input);
    if (transport.is_connected && chunk.empty()) {
      session.on_disconnect(now);
    } else if (transport.is_connected) {
      session.on_data(chunk, now);
    }
    if (const auto order_id = session.enter_order({.quantity = 9})) {
      std::ignore = session.replace_order({.original_order_id = *order_id, .quantity = 8});
      std::ignore = session.cancel_order({*order_id, 7});
    }
  }
}

void append_reports(ByteBuffer& seed, const auto&... reports) {
  ByteBuffer packets;
  (ouch::append_packet(packets, reports), ...);
  append_chunk(seed, packets);
}

Seeds make_client_report_seeds() {
  const ouch::AccountQueryResponse end_marker{.next_order_id = OrderId{1},
                                              .execution_cursor = ouch::ExecutionCursor{}};
  ByteBuffer accepted;
  soup::append_debug(accepted, soup::encode_grant({.epoch = Epoch{1}}));
  soup::append_login_accepted(accepted, {*pad_text<soup::SessionName>("S"), 1});
  ByteBuffer rejected;
  soup::append_login_rejected(rejected, soup::LoginRejectReason::kSessionUnavailable);

  ByteBuffer seed;
  append_chunk(seed, accepted);
  append_reports(seed, ouch::SystemEvent{}, end_marker);
  append_reports(seed, ouch::Accepted{.order_id = OrderId{1}, .quantity = 9},
                 ouch::Replaced{0, OrderId{1}, OrderId{2}, Side::kBuy, 8});
  append_reports(seed, ouch::Executed{0, OrderId{2}, 1}, ouch::Canceled{0, OrderId{2}, 1},
                 ouch::Rejected{0, OrderId{3}}, ouch::MassCancelResponse{});
  append_reports(seed, ouch::BrokenTrade{.order_id = OrderId{2}, .broken_quantity = 1},
                 ouch::TradingStatus{0, kSymbol, ouch::TradingState::kCall, 'O'},
                 ouch::TradingStatus{});
  append_chunk(seed, {});
  append_chunk(seed, rejected);
  append_chunk(seed, accepted);
  append_reports(seed, ouch::Accepted{.order_id = OrderId{2}, .quantity = 5, .is_restated = true},
                 ouch::Executed{.order_id = OrderId{2}, .quantity = 1, .is_restated = true},
                 end_marker);
  return {seed};
}

void run_stream_packet(Bytes input) {
  std::vector<StreamEvent> events;
  if (const auto header = decode_range_packet(input, events)) {
    KESTREL_ASSERT(events.size() <= header->range.get_count(), "{} events", events.size());
  }
  if (const auto range = decode_mold_packet(input, events)) {
    ByteBuffer packet;
    encode_mold_packet(range->after, events, kMaxPayloadSize, packet);
    std::vector<StreamEvent> decoded_events;
    KESTREL_ASSERT(decode_mold_packet(packet, decoded_events) == range && decoded_events == events,
                   "the round trip changed a packet of {} events", events.size());
  }
}

Seeds make_stream_packet_seeds() {
  const std::array<StreamEvent, 2> events{{{Sequence{1}}, {Sequence{2}}}};
  Seeds seeds(3);
  encode_mold_packet({}, events, kMaxPayloadSize, seeds[0]);
  encode_mold_packet({}, {}, kMaxPayloadSize, seeds[1]);
  append_value(seeds[2], RangeHeader{.range = {Sequence{}, Sequence{3}}});
  append_value(seeds[2], events);
  return seeds;
}

const PacketIdentity kIdentity{.node_id = {Role::kTool}};

std::optional<Datagram> decode_packet(Bytes packet) {
  static Metrics metrics;
  static PacketDecoder decoder{kIdentity, metrics};
  return decoder.decode(packet, kIdentity.address);
}

/// Signs the input, so that the fields behind the tag are reached too.
void run_packet_trailer(Bytes input) {
  KESTREL_ASSERT(!decode_packet(input), "accepted {} unsigned bytes", input.size());
  if (input.size() < sizeof(PacketTrailer)) {
    return;
  }
  ByteBuffer packet{input.begin(), input.end()};
  PacketEncoder{kIdentity}.sign(packet);
  if (const auto datagram = decode_packet(packet)) {
    KESTREL_ASSERT(datagram->payload.size() <= input.size() - sizeof(PacketTrailer),
                   "the payload of {} bytes overlaps the trailer", datagram->payload.size());
  }
}

Seeds make_packet_trailer_seeds() {
  const ByteBuffer body(8);
  ByteBuffer packet(64);
  PacketEncoder{kIdentity}.encode({.destination = kIdentity.node_id, .body = body}, packet);
  // The target signs it. No part of the tag remains, because a mutation could restore the rest.
  std::ranges::fill(std::span{packet}.last(sizeof(PacketTrailer::tag)), std::byte{});
  return {packet};
}

}  // namespace

std::vector<Target> list_wire_targets() {
  return {{"client_reports", run_client_reports, make_client_report_seeds},
          {"packet_trailer", run_packet_trailer, make_packet_trailer_seeds},
          {"stream_packet", run_stream_packet, make_stream_packet_seeds}};
}

}  // namespace kestrel::fuzz
