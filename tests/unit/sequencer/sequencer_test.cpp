#include "sequencer/sequencer.h"

#include <gmock/gmock.h>

#include "support/service_harness.h"

namespace kestrel {
namespace {

constexpr NodeId kAdmin{Role::kAdmin};
constexpr NodeId kGatewayA = make_gateway_node(GatewayId{0});
constexpr NodeId kGatewayB = make_gateway_node(GatewayId{1});
constexpr AccountId kAccount{7};

class SequencerTest : public testing::Test {
 protected:
  SequencerTest() {
    for (const NodeId peer : {kAdmin, kGatewayA, kGatewayB}) {
      harness_.open_channel(peer);
    }
  }

  /// Restarts from a checkpoint before each message, so that every test also covers checkpoints.
  void send_message(NodeId peer, const auto& message) {
    const ByteBuffer checkpoint = serialize_state(*sequencer_);
    Bytes bytes = checkpoint;
    sequencer_.emplace(harness_.context, harness_.channels, sink_).load_state(bytes);
    sequencer_->on_messages(peer, to_bytes(message), {});
  }

  AcquireReply acquire_account(NodeId gateway, Epoch expected_epoch = {}) {
    send_message(gateway, AcquireRequest{.account_id = kAccount, .expected_epoch = expected_epoch});
    return harness_.take_messages<AcquireReply>(gateway).at(0);
  }

  void send_request(std::uint64_t request_id, const StreamEvent& event) {
    send_message(kAdmin, AdminRequest{.request_id = RequestId{request_id}, .event = event});
  }

  void send_batch(std::uint64_t request_id, const std::vector<StreamEvent>& events) {
    for (const StreamEvent& event : events) {
      send_message(kAdmin, AdminRequest{.is_continued = &event != &events.back(),
                                        .request_id = RequestId{request_id},
                                        .event = event});
    }
  }

  void send_transfer(std::uint64_t request_id, EventType type, Money amount) {
    send_request(request_id, make_event(type, kAccount, Transfer{.amount = amount}));
  }

  WithdrawalDecision take_withdrawal(NodeId gateway) {
    const auto request = harness_.take_messages<WithdrawalRequest>(gateway).at(0);
    return {.account_id = request.account_id,
            .epoch = request.epoch,
            .request_id = request.request_id,
            .amount = request.amount};
  }

  void confirm_commands(std::uint8_t engine_index) {
    const NodeId engine = make_engine_node(EngineId{engine_index});
    for (const EngineCommand& command : harness_.take_messages<EngineCommand>(engine)) {
      send_message(engine, CommandApplied{.sequence = command.event.sequence});
    }
  }

  AdminReply take_reply(NodeId peer = kAdmin) {
    return harness_.take_messages<AdminReply>(peer).at(0);
  }

  ServiceHarness harness_{make_sequencer_node(), {.accounts = {{kAccount, Money{1'000}}}}};
  std::vector<StreamEvent> events_;
  EventSink sink_{
      [this](EventSpan events) { events_.insert(events_.end(), events.begin(), events.end()); }};
  std::optional<Sequencer> sequencer_{std::in_place, harness_.context, harness_.channels, sink_};
};

TEST_F(SequencerTest, ConditionalAcquireNeverTakesAnAccountBack) {
  const AcquireReply first = acquire_account(kGatewayA);
  const AcquireReply second = acquire_account(kGatewayB);
  EXPECT_GT(second.epoch, first.epoch);
  EXPECT_EQ(acquire_account(kGatewayA, first.epoch).status, RequestStatus::kStaleEpoch);
  ASSERT_EQ(events_.size(), 2U);
  EXPECT_EQ(events_[1].previous_sequence, first.grant_sequence);
  EXPECT_EQ(events_[1].owner, GatewayId{1});
  EXPECT_EQ(events_[1].get_body<EpochChange>().previous_owner, GatewayId{0});
}

TEST_F(SequencerTest, DepositAppliesOnceAndItsIdCannotBeReused) {
  send_transfer(1, EventType::kDeposit, Money{5});
  const AdminReply original = take_reply();
  send_transfer(1, EventType::kDeposit, Money{5});
  const AdminReply duplicate = take_reply();
  EXPECT_TRUE(duplicate.is_duplicate);
  EXPECT_EQ(duplicate.sequence, original.sequence);
  send_transfer(1, EventType::kDeposit, Money{6});
  EXPECT_EQ(take_reply().status, RequestStatus::kRequestIdConflict);
  EXPECT_EQ(events_.size(), 1U);
}

TEST_F(SequencerTest, StateStopsGrowingAndEvictedTransfersAreRefused) {
  acquire_account(kGatewayA);
  send_transfer(1, EventType::kDeposit, Money{5});
  send_transfer(2, EventType::kWithdrawal, Money{5});
  send_message(kGatewayA, take_withdrawal(kGatewayA));
  AdminRequest deposit{
      .request_id = RequestId{2},
      .event = make_event(EventType::kDeposit, kAccount, Transfer{.amount = Money{1}})};
  const auto fill_request_log = [&] {
    for (std::size_t index = 0; index < RequestLog::kCapacity; ++index) {
      deposit.request_id = RequestId{to_underlying(deposit.request_id) + 1};
      sequencer_->on_messages(kAdmin, to_bytes(deposit), {});
    }
    harness_.take_messages<AdminReply>(kAdmin);
    return serialize_state(*sequencer_).size();
  };
  const std::size_t state_size = fill_request_log();
  EXPECT_EQ(fill_request_log(), state_size);
  ASSERT_EQ(events_.size(), 3 + 2 * RequestLog::kCapacity);

  const auto expect_repeats_change_nothing = [&] {
    events_.clear();
    send_transfer(1, EventType::kDeposit, Money{5});
    EXPECT_EQ(take_reply().status, RequestStatus::kRequestIdExpired);
    send_transfer(2, EventType::kWithdrawal, Money{5});
    EXPECT_EQ(take_reply().status, RequestStatus::kRequestIdExpired);
    send_message(kAdmin, deposit);
    EXPECT_TRUE(take_reply().is_duplicate);
    EXPECT_TRUE(events_.empty());
  };
  expect_repeats_change_nothing();
  sequencer_->get_request_log().copy_to_genesis(harness_.genesis);
  sequencer_.emplace(harness_.context, harness_.channels, sink_);
  expect_repeats_change_nothing();
}

TEST_F(SequencerTest, RefusesAmountsOutOfRange) {
  for (const std::int64_t units : {std::int64_t{0}, std::int64_t{-1}, INT64_MAX}) {
    send_transfer(units, EventType::kDeposit, Money{units});
    EXPECT_EQ(take_reply().status, RequestStatus::kInvalidArgument) << units;
  }
  send_transfer(1, EventType::kDeposit, kMaxBalance);
  EXPECT_EQ(take_reply().status, RequestStatus::kBalanceTooLarge);
  EXPECT_TRUE(events_.empty());
}

TEST_F(SequencerTest, WithdrawalCommitsOnlyUnderTheCurrentEpoch) {
  acquire_account(kGatewayA);
  send_transfer(1, EventType::kWithdrawal, Money{600});
  const WithdrawalDecision stale_decision = take_withdrawal(kGatewayA);
  acquire_account(kGatewayB);
  send_message(kGatewayA, stale_decision);
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  EXPECT_EQ(take_reply(kGatewayA).status, RequestStatus::kStaleEpoch);
  EXPECT_EQ(events_.back().type, EventType::kEpochGranted);

  send_transfer(1, EventType::kWithdrawal, Money{600});
  send_message(kGatewayB, take_withdrawal(kGatewayB));
  EXPECT_EQ(events_.back().type, EventType::kWithdrawal);
  EXPECT_EQ(take_reply().sequence, events_.back().sequence);
}

TEST_F(SequencerTest, KillSwitchRepliesAfterEveryEngineAndBlocksGrants) {
  send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
  confirm_commands(0);
  EXPECT_TRUE(harness_.take_messages<AdminReply>(kAdmin).empty());
  confirm_commands(1);
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kAccountKilled);
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kOk);
}

TEST_F(SequencerTest, ReinstatementIsUnavailableUntilEveryEngineHasTheKill) {
  send_request(1, {.account_id = kAccount, .type = EventType::kAccountKilled});
  confirm_commands(0);
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(take_reply().status, RequestStatus::kUnavailable);
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kAccountKilled);
  confirm_commands(1);
  send_request(2, {.account_id = kAccount, .type = EventType::kAccountReinstated});
  EXPECT_EQ(acquire_account(kGatewayA).status, RequestStatus::kOk);
}

TEST_F(SequencerTest, DayRollResetsFilledOnlyAfterEveryEnginesLastTrade) {
  const StreamEvent start_day = make_event(EventType::kMarketChanged, kNoAccount, MarketState{});
  send_request(1, make_event(EventType::kMarketChanged, kNoAccount,
                             MarketState{.phase = MarketPhase::kClosing}));
  confirm_commands(0);
  send_request(2, start_day);
  EXPECT_EQ(take_reply().status, RequestStatus::kWrongMarketPhase);
  send_message(make_engine_node(EngineId{1}),
               Trade{.quantity = 1, .price = Price{5}, .maker = {kAccount}, .taker = {kAccount}});
  confirm_commands(1);
  send_request(3, start_day);

  std::vector<EventType> types(events_.size());
  std::ranges::transform(events_, types.begin(), &StreamEvent::type);
  using enum EventType;
  EXPECT_THAT(types, testing::ElementsAre(kMarketChanged, kTradeReport, kTradeReport,
                                          kMarketChanged, kFilledReset, kMarketChanged));
  EXPECT_EQ(events_.back().get_body<MarketState>().day_number, 2U);
}

StreamEvent make_creation(std::uint32_t account_id) {
  return make_event(EventType::kAccountCreated, AccountId{account_id}, Transfer{});
}

TEST_F(SequencerTest, DelayedCopyOfARefusedWithdrawalStaysRefused) {
  acquire_account(kGatewayA);
  send_transfer(1, EventType::kWithdrawal, Money{2'000});
  WithdrawalDecision decision = take_withdrawal(kGatewayA);
  decision.status = RequestStatus::kInsufficientBalance;
  send_message(kGatewayA, decision);
  EXPECT_EQ(take_reply().status, RequestStatus::kInsufficientBalance);
  send_transfer(2, EventType::kDeposit, Money{2'000});
  EXPECT_EQ(take_reply().status, RequestStatus::kOk);
  send_transfer(1, EventType::kWithdrawal, Money{2'000});
  EXPECT_EQ(take_reply().status, RequestStatus::kInsufficientBalance);
}

TEST_F(SequencerTest, BatchAppliesEntirelyOrNotAtAll) {
  send_batch(1, {make_creation(8), make_creation(9), make_creation(7)});
  const AdminReply refusal = take_reply();
  EXPECT_EQ(refusal.status, RequestStatus::kAccountExists);
  EXPECT_EQ(refusal.refused_index, 2U);
  send_batch(2, {make_creation(8), make_creation(8)});
  EXPECT_EQ(take_reply().refused_index, 1U);
  EXPECT_TRUE(events_.empty());

  for (const bool is_duplicate : {false, true}) {
    send_batch(3, {make_creation(8), make_creation(9)});
    EXPECT_EQ(take_reply().is_duplicate, is_duplicate);
    EXPECT_EQ(events_.size(), 2U);
  }
}

TEST_F(SequencerTest, ClosedChannelDiscardsItsPartialBatch) {
  send_message(kAdmin, AdminRequest{.is_continued = true, .event = make_creation(8)});
  sequencer_->on_channel_closed(kAdmin);
  send_batch(1, {make_creation(9)});
  ASSERT_EQ(events_.size(), 1U);
  EXPECT_EQ(events_[0].account_id, AccountId{9});
}

TEST_F(SequencerTest, LimitChangeLeavesTheKeptFields) {
  send_request(1, make_event(EventType::kLimitsChanged, kAccount, AccountLimits{Money{1}, 2, 3}));
  send_message(kAdmin, AdminRequest{.kept_fields = {KeptFields::kMaxOrderQuantity},
                                    .request_id = RequestId{2},
                                    .event = make_event(EventType::kLimitsChanged, kAccount,
                                                        AccountLimits{Money{5}})});
  EXPECT_EQ(events_.back().get_body<AccountLimits>(), (AccountLimits{Money{5}, 2, 0}));
}

}  // namespace
}  // namespace kestrel
