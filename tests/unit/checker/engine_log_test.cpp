#include "checker/verify.h"
#include "scenario.h"
#include "wire/sequencer_messages.h"

namespace kestrel::history {
namespace {

TEST_P(Scenario, StaleOrderThatIsRejectedPasses) {
  log_in();
  send_order(1, {});
  log_in();
  log_order(1, Epoch{1});
  expect_findings({});
}

TEST_P(Scenario, DisplacedSessionMayResendAReplaceThatHasLeftTheTable) {
  log_in();
  const SessionId displaced_id = session_id_;
  accept_order(1, {});
  send_order(2, {.original_id = 1});
  log_order(2, epoch_);
  send_cancel(2);
  log_in(/*client_id=*/1);
  for (std::uint32_t id = 3; id < 40; ++id) {
    send_order(id, {});
  }
  session_id_ = displaced_id;
  send_order(2, {.original_id = 1});
  receive_ack(2);
  expect_findings({});
}

TEST_P(Scenario, AckUnderAFencedEpochIsCaught) {
  log_in();
  send_order(1, {});
  epoch_ = Epoch{2};
  log_fence(0);
  log_order(1, Epoch{1});
  receive_ack(1);
  expect_findings(
      {{Promise::kSingleOwner, "epoch 1 of gateway 1, but engine 0 was fenced at epoch 2"}});
}

TEST_P(Scenario, SpendingWithoutEveryFenceIsCaught) {
  log_in();
  fenced_engine_count_ = 1;
  log_in();
  accept_order(1, {});
  expect_findings(
      {{Promise::kSingleOwner, "epoch 2 has spent, but engine 1 is fenced only at epoch 1"}});
}

TEST_P(Scenario, MissingFirstFenceIsCaughtInALaterGeneration) {
  config_.start_sequence = Sequence{get_generation_base(1)};
  config_.engine_sets = {{.account_id = kCounterparty, .engines = 0b01}};
  reset_checker();
  fenced_engine_count_ = 1;
  log_in();
  accept_order(1, {});
  expect_findings({{Promise::kSingleOwner, "engine 1 is fenced only at epoch 0"}});
}

TEST_P(Scenario, EngineOutsideTheSetAtGenesisNeedsNoFence) {
  config_.start_sequence = Sequence{get_generation_base(1)};
  config_.engine_sets = {{.account_id = kAccount, .engines = 0b01}};
  reset_checker();
  ASSERT_TRUE(checker_->record_history(directory_));
  fenced_engine_count_ = 1;
  log_in();
  accept_order(1, {});
  const CheckResult result = expect_findings({});
  EXPECT_EQ(verify_history(directory_).value(), result);
}

TEST_P(Scenario, MissingFenceAtAnAddedEngineIsCaught) {
  publish_event(make_event(EventType::kEngineSetChanged, kNoAccount,
                           EngineSetChange{.account_id = kAccount, .engines = 0b01}));
  fenced_engine_count_ = 1;
  log_in();
  publish_event(make_event(EventType::kEngineSetChanged, kNoAccount,
                           EngineSetChange{.account_id = kAccount, .void_epoch = epoch_}));
  log_in();
  accept_order(1, {});
  expect_findings({{Promise::kSingleOwner, "engine 1 is fenced only at epoch 0"}});
}

TEST_P(Scenario, EarlierOwnerAtARemovedEngineIsCaught) {
  log_in();
  publish_event(
      make_event(EventType::kEngineSetChanged, kNoAccount,
                 EngineSetChange{.account_id = kAccount, .engines = 0b01, .void_epoch = epoch_}));
  fenced_engine_count_ = 1;
  log_in();
  accept_order(1, {});
  expect_findings({{Promise::kSingleOwner, "engine 1 is fenced only at epoch 1"}});
}

TEST_P(Scenario, OldEpochThatSpendsAfterTheNewOneIsCaught) {
  log_in();
  const SessionId old_session_id = session_id_;
  fenced_engine_count_ = 1;
  log_in(1);
  accept_order(1, {});
  checker_->drain_logs();
  session_id_ = old_session_id;
  send_order(2, {.engine_index = 1});
  log_order(2, Epoch{1});
  receive_ack(2);
  log_fence(1);
  expect_findings({{Promise::kSingleOwner, "epoch 2 had spent"}});
}

TEST_P(Scenario, AckAfterTheKillSwitchIsCaught) {
  log_in();
  const EngineCommand command{
      .event = make_event(EventType::kAccountKilled, kAccount, EpochChange{Epoch{2}})};
  log_message(0, Epoch{2}, to_bytes(command));
  accept_order(1, {});
  expect_findings({{Promise::kSingleOwner, "fenced at epoch 2"}});
}

TEST_P(Scenario, AckOfAnExpiredOrderIsCaught) {
  log_in();
  log_message(0, epoch_, to_bytes(Stamp{.log_time = log_time_}));
  log_time_ += kOrderDeadline;
  accept_order(1, {});
  log_time_ += 1ns;
  accept_order(2, {});
  expect_findings({{Promise::kProtocol, "logged it after its deadline"}});
}

TEST_P(Scenario, AckOfAnOrderStampedBeforeAControlIsCaught) {
  log_in();
  EngineCommand command{.event = make_event(EventType::kLimitsChanged, kAccount, AccountLimits{})};
  command.event.sequence = Sequence{5};
  log_message(0, epoch_, to_bytes(Stamp{.sequence = Sequence{4}}));
  log_message(0, epoch_, to_bytes(command));
  accept_order(1, {});
  log_message(0, epoch_, to_bytes(Stamp{.sequence = Sequence{5}}));
  accept_order(2, {});
  expect_findings({{Promise::kProtocol, "after a control"}});
}

TEST_P(Scenario, AckOfAnOrderUnderTheStampOfAReductionIsCaught) {
  log_in();
  log_message(0, epoch_, to_bytes(Stamp{.sequence = kMaxSequence}));
  accept_order(1, {});
  expect_findings({{Promise::kProtocol, "after a control"}});
}

TEST_P(Scenario, AckOutsideTheEnginesBandIsCaught) {
  log_in();
  const Instrument instrument{.lower_band = Price{2}, .upper_band = Price{3}};
  log_message(0, epoch_,
              to_bytes(EngineCommand{
                  .event = make_event(EventType::kInstrumentChanged, kNoAccount, instrument)}));
  accept_order(1, {.price = 3});
  accept_order(2, {.price = 4});
  expect_findings({{Promise::kProtocol, "outside the price band"}});
}

TEST_P(Scenario, EpochGrantedTwiceIsCaught) {
  log_in();
  publish_event(make_event(EventType::kEpochGranted, kAccount, EpochChange{epoch_}));
  expect_findings({{Promise::kSingleOwner, "epoch 1 is granted"}});
}

TEST_P(Scenario, AckMissingFromTheLogIsCaughtLongAfterItsCancel) {
  log_in();
  send_order(1, {});
  receive_ack(1);
  receive_cancel(1, 1);
  for (std::uint32_t id = 2; id < 100; ++id) {
    accept_order(id, {});
    receive_cancel(id, 1);
  }
  checker_->drain_logs();
  EXPECT_TRUE(checker_->is_awaiting_logs());
  expect_findings({{Promise::kDurableAck, "order 1: acked"}});
}

TEST_P(Scenario, LoggedOrderWithOtherTermsIsCaught) {
  log_in();
  send_order(1, {5, 10});
  receive_ack(1);
  orders_[1].price = 11;
  log_order(1, epoch_);
  expect_findings({{Promise::kDurableAck, "in no engine's committed log"}});
}

TEST_P(Scenario, LoggedOrderThatWasRefusedForAGapIsCaught) {
  log_in();
  send_order(1, {});
  log_order(1, epoch_);
  receive_reject(1, RejectReason::kStreamGap);
  expect_findings({{Promise::kGapRefusal, "order 1"}});
}

TEST_P(Scenario, ResendThatEntersTheLogTwiceIsCaught) {
  log_in();
  accept_order(1, {});
  send_order(1, {});
  log_order(1, epoch_);
  expect_findings({{Promise::kProtocol, "entered a second time"}});
}

TEST_P(Scenario, LoggedReplaceThatWasRefusedForAGapIsCaught) {
  log_in();
  accept_order(1, {});
  send_order(2, {.original_id = 1});
  log_order(2, epoch_);
  receive_reject(2, RejectReason::kStreamGap);
  expect_findings({{Promise::kGapRefusal, "order 2"}});
}

TEST_P(Scenario, ResendOfAnIgnoredReplaceMayBeRefusedForAGap) {
  log_in();
  accept_order(1, {});
  send_order(2, {.original_id = 1});
  execute_trade(make_trade(1, 1, 1));
  log_order(2, epoch_);
  send_order(2, {.original_id = 1});
  receive_reject(2, RejectReason::kStreamGap);
  expect_findings({});
}

TEST_P(Scenario, IgnoredReplaceResentAfterALostEnterMayBeRefusedForAGap) {
  log_in();
  accept_order(1, {});
  send_order(2, {.original_id = 1});
  send_order(3, {});
  execute_trade(make_trade(1, 1, 1));
  log_order(2, epoch_);
  send_order(2, {.original_id = 1});
  receive_reject(2, RejectReason::kStreamGap);
  receive_reject(3, RejectReason::kStreamGap);
  expect_findings({});
}

TEST_P(Scenario, LateAckDoesNotApplyToAnotherSessionsRequest) {
  log_in();
  send_order(1, {9, 100});
  log_order(1, epoch_);
  const SessionId first_session_id = session_id_;
  log_in(1);
  send_order(1, {2, 50});
  session_id_ = first_session_id;
  orders_[1] = {9, 100};
  receive_ack(1);
  expect_findings({});
}

TEST_P(Scenario, FailedSourceIsAnErrorButNoViolation) {
  log_in();
  send_order(1, {});
  receive_ack(1);
  checker_->get_router().on_source_error(LogSource::kEngineLogs, "entry 5 was trimmed");
  const CheckResult result = expect_findings({});
  EXPECT_FALSE(result.are_engine_logs_checked);
  EXPECT_TRUE(result.is_stream_checked);
  EXPECT_EQ(result.source_errors, std::vector<std::string>{"entry 5 was trimmed"});
}

}  // namespace
}  // namespace kestrel::history
