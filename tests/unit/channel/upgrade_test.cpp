#include <gtest/gtest.h>

#include "migrate/checkpoint_conversion.h"
#include "migrate/old_replay.h"
#include "migrate/v1/channel_format.h"
#include "migrate/v1/order_messages.h"
#include "migrate/v1/sequencer_messages.h"
#include "test_network.h"

namespace kestrel {
namespace {

constexpr AccountId kAccountId{1};
constexpr Price kPrice{100};

Genesis make_genesis() {
  return {.instruments = {{.tick_size = Price{1},
                           .lower_band = Price{1},
                           .upper_band = Price{1000},
                           .highest_upper_band = Price{1000}}},
          .accounts = {{.id = kAccountId, .balance = Money{1'000'000}}},
          .engine_count = 1};
}

/// Builds the log of one group in format 1.
struct V1Log {
  void add_segment(NodeId peer, v1::SegmentHeader segment, Bytes messages = {}) {
    append_value(commands.emplace_back(), v1::CommandHeader{segment, peer});
    append_bytes(commands.back(), messages);
  }

  void add_messages(NodeId peer, Bytes messages) {
    const std::uint32_t session = is_replicated(peer.role) ? 0 : 1;
    add_segment(peer, {.session = session, .offset = offsets[peer]}, messages);
    offsets[peer] += messages.size();
  }

  void add_trade(std::uint32_t order_id) {
    for (const v1::Side side : {v1::Side::kBuy, v1::Side::kSell}) {
      add_messages(kGateway, to_bytes(v1::EnterRequest{.account_id = kAccountId,
                                                       .epoch = Epoch{1},
                                                       .order_id = OrderId{order_id++},
                                                       .quantity = 1,
                                                       .side = side,
                                                       .price = kPrice,
                                                       .reserve_price = kPrice}));
    }
  }

  void upgrade_replica(TestReplica& replica) const {
    const Genesis genesis = make_genesis();
    const NodeContext& context = replica.harness.context;
    V1State state{{context.node_id, 1, context.config, genesis, context.transport, context.metrics},
                  genesis.engine_count,
                  [](Bytes /*events*/) {}};
    for (const ByteBuffer& command : commands) {
      state.apply_command(command, {});
    }
    const ByteBuffer checkpoint = state.save_state();
    Bytes unread = checkpoint;
    migrate::load_v1_channels(unread, replica.harness.channels);
  }

  std::vector<ByteBuffer> commands;
  std::map<NodeId, std::uint64_t> offsets;
};

/// Its queue to the sequencer gets a trade, a CommandApplied and two more trades.
V1Log make_engine_log() {
  V1Log log;
  log.add_segment(kGateway, {.type = v1::SegmentType::kOpen, .offset = 7});
  log.add_messages(kGateway,
                   to_bytes(v1::FenceRequest{.account_id = kAccountId, .epoch = Epoch{1}}));
  log.add_trade(1);
  log.add_messages(
      kSequencer,
      to_bytes(v1::EngineCommand{.event = {.type = v1::EventType::kMassCancelOrdered}}));
  log.add_trade(3);
  log.add_trade(5);
  return log;
}

TEST(UpgradeTest, MigrationClosesTheSessionOfAGateway) {
  const ClusterConfig config;
  const Genesis genesis = make_genesis();
  migrate::OldReplay replay{kEngine, config, genesis, [](EventSpan /*events*/) {}};
  ByteBuffer commands;
  for (const ByteBuffer& command : make_engine_log().commands) {
    append_value(commands, static_cast<std::uint32_t>(command.size()));
    append_bytes(commands, command);
  }
  ASSERT_TRUE(replay.apply_entry({.cursor = {.index = 1}, .v1_commands = commands}));
  const replication::CheckpointImage image = replay.take_checkpoint();
  Bytes sections = image.get_state().subspan(sizeof(kSectionsMagic));
  ASSERT_TRUE(consume_section(sections, SectionTag::kVerifiedView));
  ChannelTable channels;
  load_section(sections, SectionTag::kChannels, channels);
  EXPECT_EQ(channels.get_channel(kGateway).state.session, 2);
  EXPECT_FALSE(channels.get_channel(kGateway).state.is_open());
}

TEST(UpgradeTest, MessagesInFlightBetweenGroupsArriveOnce) {
  constexpr std::size_t kTradeSize = sizeof(Trade);
  constexpr std::array kOffsets{0UL, kTradeSize, kTradeSize + sizeof(CommandApplied),
                                2 * kTradeSize + sizeof(CommandApplied),
                                3 * kTradeSize + sizeof(CommandApplied)};
  TestNetwork source;
  source.start_group(kEngine);
  TestReplica& engine = *source.replicas.at(kEngine);
  make_engine_log().upgrade_replica(engine);
  const ByteBuffer messages =
      engine.harness.channels.get_channel(kSequencer).state.outbound.copy_messages(0);
  ASSERT_EQ(messages.size(), kOffsets.back());

  for (const std::size_t received_offset : kOffsets) {
    for (const std::size_t confirmed_offset : {0UL, std::min(kTradeSize, received_offset)}) {
      SCOPED_TRACE(fmt::format("{} received, {} confirmed", received_offset, confirmed_offset));
      V1Log engine_log = make_engine_log();
      engine_log.add_segment(kSequencer, {.confirmed_offset = confirmed_offset});
      V1Log sequencer_log;
      sequencer_log.add_messages(kEngine, Bytes{messages}.first(received_offset));
      TestNetwork network;
      network.filter = network.make_lossy_filter();
      network.start_group(kEngine);
      network.start_group(kSequencer);
      for (const auto& [node_id, replica] : network.replicas) {
        (node_id.role == Role::kEngine ? engine_log : sequencer_log).upgrade_replica(*replica);
        if (node_id.role == Role::kSequencer) {  // The engine has the first, but not the second.
          replica->harness.channels.send_message(kEngine, EngineCommand{});
          replica->harness.channels.send_message(kEngine, CommandApplied{});
        }
      }
      network.run_for(1s);
      EXPECT_EQ(network.get_leader(kSequencer).service.group_messages,
                ByteBuffer(messages.begin() + received_offset, messages.end()));
      EXPECT_EQ(network.get_leader(kEngine).service.group_messages.size(), sizeof(CommandApplied));
    }
  }
}

}  // namespace
}  // namespace kestrel
