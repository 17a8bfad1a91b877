#include <malloc.h>

#include "unit/gateway/gateway_fixture.h"
#include "wire/mold.h"

namespace kestrel::gateway {
namespace {

std::size_t get_heap_size() {
  const auto info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

/// Gateway 0 receives the live stream at the opening rate, but no answer to any repair request.
class LongGapTest : public GatewayTest {
 protected:
  static constexpr std::size_t kEventsPerPacket = 400;
  static constexpr std::size_t kPacketsPerMillisecond = 3;

  void publish_packet() {
    const Sequence after = last_sequence_;
    for (StreamEvent& event : events_) {
      last_sequence_ = last_sequence_ + 1;
      event.sequence = last_sequence_;
    }
    encode_mold_packet(after, events_, config.get_max_payload_size(), packet_);
    get_cluster().get_gateway(0).node->on_datagram(
        {make_sequencer_node(), MessageKind::kStream, packet_}, get_cluster().get_time());
  }

  /// Sends one order each millisecond, and returns the peak heap size.
  std::size_t run_gap(TestClient& client, Duration duration) {
    std::size_t peak_heap_size = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (std::size_t index = 0; index < kPacketsPerMillisecond; ++index) {
        publish_packet();
      }
      client.send_requests(make_buy(++order_count_, 1));
      for (const std::string& packet : client.receive_packets(1ms)) {
        EXPECT_EQ(packet, fmt::format("rejected {} stream_gap", ++reject_count_));
      }
      if (elapsed % 100ms == Duration{}) {
        peak_heap_size = std::max(peak_heap_size, get_heap_size());
      }
    }
    return peak_heap_size;
  }

  Sequence last_sequence_{100};  // The events through 100 are the gap.
  std::vector<StreamEvent> events_{
      kEventsPerPacket, make_event(EventType::kTradeReport, kLargeAccountId, TradeReport{})};
  ByteBuffer packet_;
  std::uint32_t order_count_ = 0;
  std::uint32_t reject_count_ = 0;
};

TEST_F(LongGapTest, RefusesEveryOrderInBoundedMemoryForOneMinute) {
  TestClient client = start_session();
  get_cluster().set_drop_filter([](NodeId /*source*/, NodeId destination, MessageKind kind) {
    return destination == kGateway0 && kind != MessageKind::kChannel;
  });
  const std::size_t initial_heap_size = get_heap_size();
  const std::size_t early_heap_size = run_gap(client, 5s);
  const std::size_t late_heap_size = run_gap(client, 55s);

  // The 72 million events have 4.6 GB. The margin is for the other nodes' in-memory journals.
  EXPECT_LE(early_heap_size, initial_heap_size + (64 << 20));
  EXPECT_LE(late_heap_size, early_heap_size + (8 << 20));
  EXPECT_GT(get_metric("stream_buffer_overflows_total"), 0);
  EXPECT_NEAR(order_count_ - reject_count_, 0, config.gateway.gap_timeout / 1ms);
}

}  // namespace
}  // namespace kestrel::gateway
