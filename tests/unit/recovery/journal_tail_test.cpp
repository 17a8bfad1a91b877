#include "recovery/journal_tail.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace kestrel
