#include "sequencer/pending_withdrawals.h"

#include <gtest/gtest.h>

#include "support/service_harness.h"

namespace kestrel {
namespace {

constexpr NodeId kAdmin{Role::kAdmin};
constexpr NodeId kFirstGateway = make_gateway_node(GatewayId{0});
constexpr NodeId kSecondGateway = make_gateway_node(GatewayId{1});
constexpr AccountId kAccount{7};

/// Returns whether a withdrawal goes on to the second gateway after its account has changed firms.
bool is_forwarded_after_firm_change(RuleVersion version) {
  ServiceHarness harness{make_sequencer_node(),
                         {.accounts = {{kAccount, Money{10}}}, .rule_version = version}};
  for (const NodeId peer : {kAdmin, kFirstGateway, kSecondGateway}) {
    harness.open_channel(peer);
  }
  ExchangeState state{harness.context.genesis, [](EventSpan) {}};
  PendingWithdrawals withdrawals{state, harness.channels};
  withdrawals.begin_withdrawal(
      {.event = make_event(EventType::kWithdrawal, kAccount, Transfer{.amount = Money{5}}),
       .peer = kAdmin},
      GatewayId{0});
  const auto request = harness.take_messages<WithdrawalRequest>(kFirstGateway).at(0);

  StreamEvent assignment = make_event(EventType::kFirmAssigned, kAccount, FirmAssignment{});
  state.publish_events({&assignment, 1});
  withdrawals.on_event_published(assignment);
  EXPECT_FALSE(withdrawals.on_decision(kFirstGateway, {.status = RequestStatus::kUnavailable,
                                                       .should_forward = true,
                                                       .account_id = kAccount,
                                                       .epoch = request.epoch,
                                                       .amount = request.amount,
                                                       .sequence = request.sequence}));
  const bool is_forwarded = !harness.take_messages<WithdrawalRequest>(kSecondGateway).empty();
  EXPECT_EQ(harness.take_messages<AdminReply>(kAdmin).size(), is_forwarded ? 0 : 1);
  return is_forwarded;
}

TEST(PendingWithdrawalsTest, ChangeOfFirmPreventsAForwardFromRuleVersion4) {
  EXPECT_TRUE(is_forwarded_after_firm_change(RuleVersion::kRelease040));
  EXPECT_FALSE(is_forwarded_after_firm_change(RuleVersion::kRelease041));
}

}  // namespace
}  // namespace kestrel
