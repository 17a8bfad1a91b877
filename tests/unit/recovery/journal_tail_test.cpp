#include "recovery/journal_tail.h"

#include <gtest/gtest.h>

#include "wire/setting_link.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

TEST(JournalTailTest, KeepsAnIdBeyondTheChosenCapacity) {
  constexpr std::uint64_t kCapacity = 4;
  const Genesis genesis{.accounts = {{AccountId{1}}}};
  RequestLog requests{genesis, kCapacity};
  for (std::uint64_t id = 1; id <= 2 * kCapacity; ++id) {
    requests.add_request({.request_id = RequestId{id}});
  }
  ExchangeState state{genesis, [](EventSpan /*events*/) {}};
  const StreamEvent kill{.sequence = state.get_last_sequence() + 1,
                         .account_id = AccountId{1},
                         .type = EventType::kAccountKilled};
  const AuditedRequests audited_requests{{kill.sequence, {.id = RequestId{100}}}};

  JournalTail{state, requests, audited_requests}.add_event(kill);

  const CompletedRequest* const request = requests.find_request({.request_id = RequestId{100}});
  ASSERT_NE(request, nullptr);
  EXPECT_EQ(request->sequence, kill.sequence);
}

TEST(JournalTailTest, AppliesACreditMoveWholeOrNotAtAll) {
  const Genesis genesis{.accounts = {{AccountId{1}, Money{50}}, {AccountId{2}}}};
  RequestLog requests{genesis};
  ExchangeState state{genesis, [](EventSpan /*events*/) {}};
  const AuditedRequests audited_requests;
  JournalTail tail{state, requests, audited_requests};
  const Transfer transfer{RequestId{100}, Money{20}};
  StreamEvent withdrawal =
      make_event(EventType::kWithdrawal, AccountId{1}, CreditMove{transfer, AccountId{2}, true});
  StreamEvent deposit = make_event(EventType::kDeposit, AccountId{2}, transfer);
  withdrawal.sequence = Sequence{1};
  deposit.sequence = Sequence{2};

  tail.add_event(withdrawal);
  EXPECT_EQ(state.find_ledger(AccountId{1})->balance, Money{50});
  tail.add_event(deposit);

  EXPECT_EQ(state.find_ledger(AccountId{1})->balance, Money{30});
  EXPECT_EQ(state.find_ledger(AccountId{2})->balance, Money{20});
  const CompletedRequest* const request = requests.find_request({.request_id = RequestId{100}});
  ASSERT_NE(request, nullptr);
  EXPECT_EQ(request->sequence, deposit.sequence);
}

TEST(JournalTailTest, NarrowsAnEngineSetOnlyWithItsMarketOpen) {
  const Genesis genesis{.accounts = {{AccountId{1}}}, .market = {.phase = MarketPhase::kClosed}};
  RequestLog requests{genesis};
  ExchangeState state{genesis, [](EventSpan /*events*/) {}};
  const AuditedRequests audited_requests;
  JournalTail tail{state, requests, audited_requests};
  const StreamEvent change = make_event(
      EventType::kEngineSetChanged, kNoAccount,
      EngineSetChange{
          .account_id = AccountId{1}, .is_batched = true, .engines = 1, .next_engines = 1});

  tail.add_event(make_setting_link<EngineSetChange>(change));
  tail.add_event(change);
  EXPECT_EQ(state.get_risk_settings().get_engine_set(AccountId{1}).engines, kAllEngines);
  tail.add_event(make_event(EventType::kMarketChanged, kNoAccount, MarketState{.day_number = 2}));
  EXPECT_EQ(state.get_risk_settings().get_engine_set(AccountId{1}).engines, 1U);
}

}  // namespace
}  // namespace kestrel
