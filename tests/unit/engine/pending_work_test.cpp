// Sends every kind of command while auctions and book jobs are unfinished.

#include <map>
#include <random>
#include <set>

#include "engine_fixture.h"

namespace kestrel {
namespace {

using testing::IsEmpty;
using enum TradingAction::Kind;

constexpr NodeId kSequencer = make_sequencer_node();
constexpr std::uint32_t kAccountCount = 4;
constexpr std::uint32_t kUpperBand = 110;
constexpr std::array kFilterSides{Side{}, Side{}, Side::kBuy, Side::kSell, Side::kSellShort};

using OpenQuantities = std::map<OrderId, Quantity>;

/// An engine whose output is checked as its sessions and the sequencer would read it.
class CheckedEngine {
 public:
  struct StepSizes {
    std::int32_t slice_size = 0;
    std::uint32_t page_size = 0;
    int auction_unit_count = 0;
  };

  CheckedEngine(const ServiceHarness& model, StepSizes sizes)
      : harness_{model.context.node_id, model.genesis}, sizes_{sizes} {
    harness_.open_channel(kGatewayA);
    create_engine();
  }

  void apply_command(const std::function<void(Engine&)>& command) {
    command(*engine_);
    while (engine_->has_unfinished_command()) {
      engine_->resume_command();
    }
    read_output(kGatewayA, [this](Bytes message) { on_gateway_message(message); });
    read_output(kSequencer, [this](Bytes message) { on_sequencer_message(message); });
  }

  void restart_from_checkpoint() {
    const ByteBuffer checkpoint = serialize_state(*engine_);
    Bytes bytes = checkpoint;
    create_engine();
    engine_->load_state(bytes);
  }

  [[nodiscard]] bool is_timer_due(WallTime time) const {
    return harness_.channels.get_timer_time() <= time;
  }
  [[nodiscard]] bool is_crossing() const {
    return std::ranges::any_of(
        statuses_, [](const auto& entry) { return entry.second.phase == TradingPhase::kCrossing; });
  }
  [[nodiscard]] OpenQuantities list_open_quantities(AccountId account_id) const {
    OpenQuantities quantities;
    for (const OrderEvent& order : engine_->list_open_orders(account_id)) {
      quantities[order.order_id] = order.open_quantity;
    }
    return quantities;
  }

  /// Each order's changes: the type, quantity, price, match number and code.
  std::map<OrderId, std::vector<std::tuple<OrderEventType, Quantity, Price, MatchNumber, int>>>
      order_changes;
  std::map<Epoch, OpenQuantities> sessions;  // The test creates each at its fence.
  std::vector<std::int64_t> reported_usages;
  Sequence confirmed_sequence{};
  std::multiset<Sequence> unfinished_sequences;

 private:
  void create_engine() {
    engine_.emplace(harness_.context, harness_.channels);
    engine_->set_slice_size(sizes_.slice_size);
    engine_->set_page_size(sizes_.page_size);
    engine_->set_auction_units_per_entry(sizes_.auction_unit_count);
    engine_->set_event_sink(&sink_);
  }

  void read_output(NodeId peer, const auto& on_message) {
    const MessageQueue& queue = harness_.channels.get_channel(peer).state.outbound;
    const ByteBuffer buffer = queue.copy_messages(queue.get_begin_count());
    for (Bytes messages = buffer; !messages.empty();) {
      on_message(consume_message(messages));
    }
    harness_.confirm_messages(peer);
  }

  void on_gateway_message(Bytes message) {
    if (get_message_type(message) == MessageType::kOpenOrder) {
      const auto order = load_value<OpenOrder>(message);
      ASSERT_GT(Quantity{order.open_quantity}, 0U);
      ASSERT_TRUE(sessions.at(order.epoch).emplace(order.order_id, +order.open_quantity).second);
    } else if (get_message_type(message) == MessageType::kOrderResponse) {
      const auto response = load_value<OrderResponse>(message);
      if (const auto entry = sessions.find(response.epoch.expand({})); entry != sessions.end()) {
        apply_response(response, entry->second);
      }
    }
  }

  static void apply_response(const OrderResponse& response, OpenQuantities& session) {
    Quantity& open_quantity = session[response.order_id];
    if (response.outcome == Outcome::kExecuted || response.outcome == Outcome::kCanceled) {
      ASSERT_GE(open_quantity, Quantity{response.quantity}) << "the order was not restated";
      open_quantity -= response.quantity;
    } else if (response.outcome == Outcome::kAccepted || response.outcome == Outcome::kReplaced ||
               response.outcome == Outcome::kModified) {
      open_quantity = response.quantity;
    }
    if (open_quantity == 0) {
      session.erase(response.order_id);
    }
    if (response.outcome == Outcome::kReplaced) {
      ASSERT_EQ(session.erase(response.get_original_order_id()), 1U);
    }
  }

  void on_sequencer_message(Bytes message) {
    const MessageType type = get_message_type(message);
    if (type == MessageType::kTrade) {
      const auto trade = load_value<Trade>(message);
      auction_quantities_[trade.instrument_id] +=
          trade.cross == CrossType::kNone ? 0 : trade.quantity;
    } else if (type == MessageType::kStatusReport) {
      const InstrumentStatus status = load_value<StatusReport>(message).status;
      if (std::exchange(statuses_[status.instrument_id], status).auction_count !=
          status.auction_count) {
        ASSERT_EQ(std::exchange(auction_quantities_[status.instrument_id], 0),
                  status.auction_quantity);
      }
    } else if (type == MessageType::kUsageReport) {
      reported_usages.push_back(load_value<UsageReport>(message).get_open_amount().units);
    } else if (type == MessageType::kCommandApplied) {
      const auto confirmation = load_value<CommandApplied>(message);
      if (confirmation.progress == CommandProgress::kApplied) {
        confirmed_sequence = confirmation.sequence;
      } else if (confirmation.progress == CommandProgress::kStarted) {
        ASSERT_GT(confirmation.sequence, confirmed_sequence);
        unfinished_sequences.insert(confirmation.sequence);
      } else {
        ASSERT_TRUE(unfinished_sequences.extract(confirmation.sequence));
      }
    }
  }

  ServiceHarness harness_;
  StepSizes sizes_;
  std::optional<Engine> engine_;
  OrderEventSink sink_ = [this](const OrderEvent& event) {
    if (event.type != OrderEventType::kCancelRejected) {
      order_changes[event.order_id].emplace_back(event.type, event.quantity, event.price,
                                                 event.match_number, event.code);
    }
  };
  std::map<InstrumentId, InstrumentStatus> statuses_;
  std::map<InstrumentId, std::uint64_t> auction_quantities_;  // Since the last completed auction.
};

/// `whole_` has no jobs, so each of its commands takes effect in one entry. It is the model of
/// `paged_`. The auctions of both span many entries.
class PendingWorkTest : public EngineTest, public testing::WithParamInterface<unsigned> {
 protected:
  PendingWorkTest() {
    for (std::size_t index = 0; index < instruments_.size(); ++index) {
      instruments_[index] = {*pad_text<Symbol>(fmt::format("SYM{}", index)),
                             static_cast<InstrumentId>(4 + index),
                             EngineId{1},
                             false,
                             Price{1},
                             Price{90},
                             Price{kUpperBand}};
      apply_event(EventType::kInstrumentChanged, instruments_[index]);
    }
    for (std::uint32_t account = 0; account < kAccountCount; ++account) {
      apply_fence({.account_id = AccountId{account}});
    }
  }

  std::uint32_t draw_below(std::size_t limit) { return random_() % limit; }
  Instrument& draw_instrument() { return instruments_[draw_below(instruments_.size())]; }

  void apply_command(const std::function<void(Engine&)>& command) {
    whole_.apply_command(command);
    paged_.apply_command(command);
  }

  void apply_message(const auto& message, NodeId peer = kGatewayA) {
    apply_command([&](Engine& engine) { engine.on_messages(peer, to_bytes(message), time_); });
  }

  [[nodiscard]] bool is_timer_due() const {
    return whole_.is_timer_due(time_.wall) || paged_.is_timer_due(time_.wall);
  }

  void apply_timer() {
    apply_command([&](Engine& engine) { engine.on_timer(time_); });
  }

  void apply_event(EventType type, const auto& body, AccountId account_id = kNoAccount) {
    EngineCommand command{.event = make_event(type, account_id, body)};
    command.event.sequence = sequence_ = sequence_ + 1;
    apply_message(command, kSequencer);
    apply_message(Stamp{.sequence = sequence_});
  }

  Epoch allocate_epoch(AccountId account_id) { return epochs_[account_id] = Epoch{++last_epoch_}; }

  void apply_fence(FenceRequest request) {
    request.epoch = allocate_epoch(request.account_id);
    if (!request.is_kill && !request.is_sessionless) {
      whole_.sessions[request.epoch];
      paged_.sessions[request.epoch];
    }
    apply_message(request);
  }

  void apply_action(TradingAction action) {
    if (draw_below(2) == 0) {
      const Instrument& instrument = draw_instrument();
      action.scope = {instrument.symbol, instrument.id, instrument.engine_id};
    }
    apply_event(EventType::kTradingAction, action);
  }

  /// Few prices, so that many orders are at an auction's marginal limit.
  void send_order_request(AccountId account_id) {
    const bool is_bid = draw_below(2) == 0;
    const std::uint32_t price = (is_bid ? 98 : 100) + draw_below(3);
    EnterRequest order =
        make_order(to_underlying(account_id), ++last_order_id_, is_bid ? Side::kBuy : Side::kSell,
                   1 + draw_below(6), price, is_bid ? 0 : kUpperBand);
    order.epoch = epochs_[account_id];
    order.instrument_id = draw_instrument().id;
    if (draw_below(10) == 0) {
      order.policy = ExecutionPolicy{{.cross = static_cast<CrossType>(1 + draw_below(3))}};
    }
    order.self_trade_prevention = static_cast<SelfTradePrevention>(draw_below(3));
    const OrderId earlier_id{last_order_id_ - std::min(last_order_id_, draw_below(60))};
    switch (draw_below(12)) {
      case 0:
        return apply_message(CancelRequest{.epoch = order.epoch,
                                           .account_id = account_id,
                                           .order_id = earlier_id,
                                           .quantity = draw_below(3)});
      case 1:
        return apply_message(
            ModifyRequest{.side = draw_below(2) == 0 ? Side::kSell : Side::kSellShort,
                          .epoch = order.epoch,
                          .account_id = account_id,
                          .order_id = earlier_id,
                          .quantity = draw_below(6)});
      case 2:
        return apply_message(ReplaceRequest{.epoch = order.epoch,
                                            .account_id = account_id,
                                            .order_id = order.order_id,
                                            .original_order_id = earlier_id,
                                            .quantity = order.quantity,
                                            .price = order.price,
                                            .reserve_price = Price{kUpperBand},
                                            .additional_reserved = Money{2000}});
      default:
        return apply_message(order);
    }
  }

  void send_break_cancel(AccountId account_id, InstrumentId instrument_id) {
    whole_.unfinished_sequences.insert(sequence_);
    paged_.unfinished_sequences.insert(sequence_);
    const BreakCancel cancel{
        .instrument_id = instrument_id, .is_buy = draw_below(2) == 0, .sequence = sequence_};
    apply_message(
        EngineCommand{.event = make_event(EventType::kMassCancelOrdered, account_id, cancel)},
        kSequencer);
  }

  void send_account_control(AccountId account_id) {
    const InstrumentId filter_id = draw_below(3) == 0 ? draw_instrument().id : kNoInstrument;
    switch (draw_below(12)) {
      case 10:
        return send_break_cancel(account_id, filter_id);
      case 0:
        apply_event(EventType::kAccountKilled, EpochChange{allocate_epoch(account_id)}, account_id);
        ASSERT_THAT(whole_.list_open_quantities(account_id), IsEmpty());
        return;
      case 1:
        apply_message(FirmControl{.cancels_orders = true,
                                  .account_count = 1,
                                  .sequence = sequence_ + 1,
                                  .account_ids = {account_id}},
                      kSequencer);
        ASSERT_THAT(whole_.list_open_quantities(account_id), IsEmpty());
        return apply_event(EventType::kFirmChanged, EpochChange{});
      case 2:
        return apply_event(EventType::kMassCancelOrdered, MassCancelOrder{filter_id}, account_id);
      case 3:
      case 11:
        return apply_message(
            MassCancelRequest{.instrument_id = filter_id,
                              .account_id = account_id,
                              .epoch = epochs_[account_id],
                              .side = kFilterSides[draw_below(kFilterSides.size())]});
      case 4:
        return apply_event(draw_below(2) == 0 ? EventType::kBalanceSet : EventType::kTradeBroken,
                           EpochChange{}, account_id);
      case 5:
        return apply_command([](Engine& engine) { engine.on_peer_silent(kGatewayA); });
      default:
        return apply_fence({.cancel_on_disconnect = draw_below(4) == 0,
                            .is_sessionless = draw_below(6) == 0,
                            .is_kill = draw_below(12) == 0,
                            .account_id = account_id});
    }
  }

  void send_market_control() {
    Instrument& instrument = draw_instrument();
    switch (draw_below(12)) {
      case 0:
      case 7:
        instrument.upper_band = Price{draw_below(2) == 0 ? 98 + draw_below(2) : kUpperBand};
        return apply_event(EventType::kInstrumentChanged, instrument);
      case 1:
        return apply_event(EventType::kTradingAction,
                           TradingAction{.kind = kHalt, .cancels_orders = true});
      case 8:
        return apply_event(EventType::kTradingAction, TradingAction{.kind = kResume});
      case 2:
        apply_event(EventType::kMarketChanged, MarketState{day_number_, MarketPhase::kClosing});
        return apply_event(EventType::kMarketChanged,
                           MarketState{++day_number_, MarketPhase::kOpen});
      case 3:
        return apply_action({.kind = kCall, .cross = static_cast<CrossType>(draw_below(4))});
      case 4:
      case 5:
      case 6:
        instrument.is_halted = true;
        return apply_event(EventType::kInstrumentChanged, instrument);
      default:
        return apply_event(EventType::kTradingAction, TradingAction{.kind = kHalt});
    }
  }

  void resume_trading() {
    for (Instrument& instrument : instruments_) {
      instrument.is_halted = false;
      instrument.upper_band = Price{kUpperBand};
      apply_event(EventType::kInstrumentChanged, instrument);
    }
    apply_event(EventType::kTradingAction, TradingAction{.kind = kResume});
    for (const auto& [account_id, epoch] : epochs_) {
      if (!whole_.sessions.contains(epoch)) {
        apply_fence({.account_id = account_id});
      }
    }
    // A call counts the orders that await a paged cancel, so a halt stops the two counts at
    // different orders.
    while (is_timer_due()) {
      apply_timer();
    }
  }

  void send_order_requests(std::uint32_t count) {
    for (; count > 0; --count) {
      send_order_request(AccountId{draw_below(kAccountCount)});
    }
  }

  /// Applies the timer entries that are due, with bursts of other commands between them.
  void finish_pending_work() {
    for (int burst_count = 0; is_timer_due() && !HasFailure();) {
      if (burst_count < 4 && draw_below(3) == 0) {
        ++burst_count;
        for (std::uint32_t count = 1 + draw_below(6); count > 0; --count) {
          crossing_control_count_ += paged_.is_crossing() ? 1 : 0;
          draw_below(4) == 0 ? send_market_control()
                             : send_account_control(AccountId{draw_below(kAccountCount)});
          send_order_requests(draw_below(3));
        }
      }
      if (draw_below(20) == 0) {
        paged_.restart_from_checkpoint();
      }
      apply_timer();
    }
  }

  std::mt19937 random_{GetParam()};
  int auction_unit_count_ = 1 + static_cast<int>(draw_below(8));
  CheckedEngine whole_{harness_, {INT32_MAX, UINT32_MAX, auction_unit_count_}};
  CheckedEngine paged_{
      harness_,
      {1 + static_cast<std::int32_t>(draw_below(8)), 1 + draw_below(6), auction_unit_count_}};
  std::array<Instrument, 2> instruments_;
  std::map<AccountId, Epoch> epochs_;
  EntryTime time_{.wall = WallTime{1h}};
  Sequence sequence_{};
  std::uint32_t day_number_ = 1;
  std::uint32_t last_order_id_ = 0;
  int crossing_control_count_ = 0;
};

TEST_P(PendingWorkTest, CommandsHaveTheResultsOfAnEngineWithoutJobs) {
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    resume_trading();
    send_order_requests(draw_below(60));
    if (draw_below(2) == 0) {  // Jobs during continuous trading.
      send_market_control();
      finish_pending_work();
      resume_trading();
    }
    const bool is_timed = draw_below(4) == 0;
    apply_action({.kind = kCall, .duration_ms = is_timed ? 100U : 0U});
    send_order_requests(draw_below(80));
    if (is_timed) {
      time_.wall += 1s;
    } else {
      apply_event(EventType::kTradingAction, TradingAction{.kind = kUncross});
    }
    finish_pending_work();

    ASSERT_EQ(paged_.confirmed_sequence, sequence_) << "round " << round;
    ASSERT_THAT(paged_.unfinished_sequences, IsEmpty()) << "round " << round;
    for (const auto& [account_id, epoch] : epochs_) {
      const OpenQuantities expected_quantities = whole_.list_open_quantities(account_id);
      ASSERT_EQ(paged_.list_open_quantities(account_id), expected_quantities) << "round " << round;
      if (paged_.sessions.contains(epoch)) {
        ASSERT_EQ(paged_.sessions.at(epoch), expected_quantities) << "round " << round;
      }
    }
  }
  EXPECT_TRUE(paged_.order_changes == whole_.order_changes);
  EXPECT_EQ(paged_.reported_usages, whole_.reported_usages);
  EXPECT_GT(crossing_control_count_, 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PendingWorkTest, testing::Range(0U, 40U));

}  // namespace
}  // namespace kestrel
