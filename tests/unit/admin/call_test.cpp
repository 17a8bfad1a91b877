#include "admin/api/call.h"

#include <gmock/gmock.h>

#include "sequencer/trade_breaks.h"

namespace kestrel::admin {
namespace {

TEST(DescribeRefusalCauseTest, NamesTheLimitOfBreaks) {
  static_assert(TradeBreaks::kMaxBreakCount == 30'000);
  EXPECT_THAT(describe_refusal_cause(RequestStatus::kCapacityExceeded,
                                     {.event = {.type = EventType::kBreakOrdered}}),
              testing::HasSubstr("30,000 trade breaks"));
}

}  // namespace
}  // namespace kestrel::admin
