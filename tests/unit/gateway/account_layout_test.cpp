#include <gtest/gtest.h>

#include "gateway/account/account.h"

namespace kestrel::gateway {
namespace {

TEST(AccountLayoutTest, HooksOwnershipAndExposureFillTheFirstCacheLine) {
  const RiskCheck risk;
  const auto ledger_offset = reinterpret_cast<const std::byte*>(&risk.get_ledger()) -
                             reinterpret_cast<const std::byte*>(&risk);
  EXPECT_EQ(sizeof(ListHook<ChangedTag>) + sizeof(ListHook<HoldingTag>) + sizeof(OwnershipState) +
                ledger_offset,
            64);
}

}  // namespace
}  // namespace kestrel::gateway
