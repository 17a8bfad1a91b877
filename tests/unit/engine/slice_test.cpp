#include <map>
#include <random>

#include "engine_fixture.h"

namespace kestrel {
namespace {

constexpr NodeId kSequencer = make_sequencer_node();

/// An engine whose output is taken after every slice, as if it were sent.
struct SlicedEngine {
  SlicedEngine(const ServiceHarness& model, std::int32_t slice_size)
      : harness{model.context.node_id, model.genesis} {
    harness.open_channel(kGatewayA);
    harness.open_channel(kGatewayB);
    engine.set_slice_size(slice_size);
  }

  /// Returns its size in bytes.
  template <typename... Messages>
  std::size_t take_output(NodeId peer) {
    std::size_t size = 0;
    const auto append_messages = [&]<typename Message>(const std::vector<Message>& messages) {
      append_bytes(outputs[{peer, Message{}.type}], std::as_bytes(std::span{messages}));
      size += messages.size() * sizeof(Message);
    };
    (append_messages(harness.peek_messages<Messages>(peer)), ...);
    harness.take_messages<Trade>(peer);
    return size;
  }

  /// Returns the number of slices.
  std::size_t finish_command() {
    for (std::size_t slice_count = 1;; ++slice_count) {
      const std::size_t size = take_output<OrderResponse, OpenOrder, FenceReply>(kGatewayA) +
                               take_output<OrderResponse, OpenOrder, FenceReply>(kGatewayB) +
                               take_output<Trade, CommandApplied>(kSequencer);
      max_slice_output_size = std::max(max_slice_output_size, size);
      if (!engine.has_unfinished_command()) {
        return slice_count;
      }
      engine.resume_command();
    }
  }

  /// The engine must not keep a pointer to `messages`, which is destroyed after the first slice.
  std::size_t apply_command(NodeId peer, Bytes messages) {
    engine.on_messages(peer, ByteBuffer(messages.begin(), messages.end()), {});
    return finish_command();
  }

  ServiceHarness harness;
  Engine engine{harness.context, harness.channels};
  std::map<std::pair<NodeId, MessageType>, ByteBuffer> outputs;
  std::size_t max_slice_output_size = 0;
};

class SlicePropertyTest : public EngineTest, public testing::WithParamInterface<unsigned> {
 protected:
  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  void append_request(ByteBuffer& messages, std::uint32_t account) {
    const AccountId account_id{account};
    Epoch& epoch = epochs_[account];
    const std::uint32_t action = draw_below(100);
    if (action < 2 || epoch == Epoch{}) {
      epoch = Epoch{++last_epoch_};
      return append_value(messages, FenceRequest{.cancel_on_disconnect = draw_below(2) == 0,
                                                 .is_sessionless = draw_below(4) == 0,
                                                 .account_id = account_id,
                                                 .epoch = epoch});
    }
    const auto instrument_id = static_cast<InstrumentId>(draw_below(2));
    const Side side = unpack_side(static_cast<PackedSide>(draw_below(2) == 0 ? 2 : draw_below(4)));
    if (action < 5) {
      return append_value(messages, MassCancelRequest{.instrument_id = instrument_id,
                                                      .account_id = account_id,
                                                      .epoch = epoch,
                                                      .side = side});
    }
    const bool is_sweep = action < 8;
    const std::uint32_t price = (is_buy(side) != is_sweep ? 90 : 100) + draw_below(10);
    EnterRequest order =
        make_order(account, ++last_order_id_, side, 1 + draw_below(is_sweep ? 60 : 3), price,
                   is_buy(side) ? 0 : 110);
    order.epoch = epoch;
    order.instrument_id = instrument_id;
    order.self_trade_prevention = static_cast<SelfTradePrevention>(draw_below(3));
    append_value(messages, order);
  }

  StreamEvent draw_event() {
    const AccountId account_id{draw_below(4)};
    const std::uint32_t action = draw_below(8);
    if (action == 0) {
      epochs_[to_underlying(account_id)] = {};
      return make_event(EventType::kAccountKilled, account_id, EpochChange{Epoch{++last_epoch_}});
    }
    if (action == 1) {
      return make_event(EventType::kMassCancelOrdered, account_id, MassCancelOrder{InstrumentId{}});
    }
    if (action < 5) {
      const MarketPhase phase = action == 2 ? MarketPhase::kClosing : MarketPhase::kOpen;
      return make_event(EventType::kMarketChanged, kNoAccount, MarketState{1, phase});
    }
    Instrument instrument = make_instrument(0, 1);
    instrument.upper_band = Price{action == 5 ? 95U : 200U};
    return make_event(EventType::kInstrumentChanged, kNoAccount, instrument);
  }

  std::mt19937 random_{GetParam()};
  std::array<Epoch, 4> epochs_{};
  std::uint32_t last_order_id_ = 0;
};

TEST_P(SlicePropertyTest, OutputAndStateDoNotDependOnTheSliceSize) {
  const std::int32_t slice_size = 1 + static_cast<std::int32_t>(GetParam() % 6);
  SlicedEngine whole{harness_, INT32_MAX};
  SlicedEngine sliced{harness_, slice_size};
  std::uint64_t sequence = 0;
  for (int round = 0; round < 400; ++round) {
    const std::uint32_t account = draw_below(4);
    const bool is_command = draw_below(15) == 0;
    const NodeId peer = is_command ? kSequencer : (account % 2 == 0 ? kGatewayA : kGatewayB);
    ByteBuffer messages;
    if (!is_command) {
      append_value(messages, Stamp{.sequence = Sequence{sequence}});
    }
    for (std::uint32_t count = 1 + draw_below(is_command ? 3 : 40); count > 0; --count) {
      if (is_command) {
        EngineCommand command{.event = draw_event()};
        command.event.sequence = Sequence{++sequence};
        append_value(messages, command);
      } else {
        append_request(messages, account);
      }
    }
    if (draw_below(30) == 0) {
      for (SlicedEngine* const replica : {&whole, &sliced}) {
        replica->engine.on_channel_closed(peer);
        replica->finish_command();
      }
    }
    ASSERT_EQ(whole.apply_command(peer, messages), 1U);
    sliced.apply_command(peer, messages);
    ASSERT_TRUE(sliced.outputs == whole.outputs) << "round " << round;
  }
  EXPECT_TRUE(serialize_state(sliced.engine) == serialize_state(whole.engine));
  EXPECT_GT(whole.harness.metrics.get_value("engine_matches_total"), 100U);
  // A unit is at most an accept and a match. Each may lead to one more that is not counted.
  const std::size_t max_unit_size = 4 * sizeof(OrderResponse) + sizeof(Trade);
  EXPECT_LE(sliced.max_slice_output_size, 2 * (slice_size + 1) * max_unit_size);
  EXPECT_GT(whole.max_slice_output_size, 2 * (slice_size + 1) * max_unit_size);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlicePropertyTest, testing::Range(1U, 13U));

TEST_F(EngineTest, MassCancelSkipsTheOrdersThatPrecedeItsFirstMatch) {
  SlicedEngine sliced{harness_, StepQueue::kDefaultSliceSize};
  const auto apply_message = [&](const auto& message) {
    return sliced.apply_command(kGatewayA, to_bytes(message));
  };
  const auto cancel_orders = [&](InstrumentId instrument_id, Side side) {
    return apply_message(
        MassCancelRequest{.instrument_id = instrument_id, .epoch = kFirstEpoch, .side = side});
  };
  apply_message(FenceRequest{.epoch = kFirstEpoch});
  for (std::uint32_t order_id = 1; order_id <= 10'000; ++order_id) {
    apply_message(make_order(0, order_id, Side::kSell, 1, 100));
  }
  EXPECT_GT(cancel_orders(InstrumentId{1}, {}), 1U);
  EXPECT_EQ(cancel_orders(InstrumentId{3}, {}), 1U);
  EXPECT_EQ(cancel_orders(kNoInstrument, Side::kSellShort), 1U);
  apply_message(make_order(0, 10'001, Side::kBuy, 1, 90));
  EXPECT_EQ(cancel_orders(InstrumentId{0}, Side::kBuy), 1U);
  EXPECT_EQ(sliced.engine.get_account_totals({}).open_order_count, 10'000U);

  apply_message(ModifyRequest{
      .side = Side::kSellShort, .epoch = kFirstEpoch, .order_id = OrderId{5}, .quantity = 1});
  cancel_orders(kNoInstrument, Side::kSellShort);
  EXPECT_EQ(sliced.engine.get_account_totals({}).open_order_count, 9'999U);
}

}  // namespace
}  // namespace kestrel
