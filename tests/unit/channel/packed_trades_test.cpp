#include "wire/packed_trades.h"

#include <gtest/gtest.h>

#include "channel/channel_receiver.h"
#include "channel/channel_sender.h"
#include "support/service_harness.h"
#include "wire/message_routes.h"

namespace kestrel {
namespace {

/// Two responders send the same trades in different segments, as after a failover.
TEST(PackedTradesTest, OverlappingSegmentsDeliverEachTradeOnceInHalfTheBytes) {
  constexpr std::uint64_t kTradeCount = 1000;
  const NodeId engine_node = make_engine_node(EngineId{0});
  ServiceHarness engine{engine_node, {}};
  ServiceHarness sequencer{make_sequencer_node(), {}};
  engine.config.mtu = sequencer.config.mtu = 1500;
  ChannelState& state = engine.channels.get_channel(make_sequencer_node()).state;
  for (std::uint64_t number = 0; number < kTradeCount; ++number) {
    state.outbound.push_message(Trade{.match_number = MatchNumber{number}});
    if (number == 500) {
      state.outbound.push_message(CommandApplied{});
    }
  }
  state.outbound.stamp_messages({});
  SegmentRouter engine_router{engine.context};
  for (const std::uint64_t count : {std::uint64_t{20}, kTradeCount + 1}) {
    ChannelSender sender{engine.context, engine_router, make_sequencer_node(), state};
    ASSERT_TRUE(sender.send_messages(count, {}));
  }

  SegmentRouter router{sequencer.context};
  ChannelReceiver receiver{sequencer.context, router,
                           sequencer.channels.get_channel(engine_node).state,
                           get_input_sizes(Role::kEngine, Role::kSequencer)};
  ByteBuffer delivered_messages;
  ByteBuffer buffer;
  std::size_t logged_size = 0;
  for (const auto& [destination, kind, payload] : engine.transport.take_datagrams()) {
    const Segment segment = router.route_datagram({engine_node, kind, payload}, 0).value();
    receiver.on_data(segment, [&](const MessageBatch& batch) {
      const auto trades = parse_packed_trades(batch.get_new_messages());
      append_bytes(delivered_messages,
                   trades ? unpack_trades(*trades, buffer) : batch.get_new_messages());
      logged_size += batch.get_new_messages().size();
      return true;
    });
  }
  EXPECT_EQ(receiver.get_accepted_count(), kTradeCount + 1);
  EXPECT_EQ(delivered_messages, state.outbound.copy_messages(0));
  EXPECT_LT(logged_size, delivered_messages.size() / 2);
}

}  // namespace
}  // namespace kestrel
