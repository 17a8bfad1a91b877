#include <gtest/gtest.h>

#include "gateway/orders/label_table.h"
#include "gateway/session/reject_log.h"

namespace kestrel::gateway {
namespace {

OrderLabel make_label(std::uint32_t account_id, std::uint32_t order_id) {
  return {.account_id = AccountId{account_id}, .order_id = OrderId{order_id}};
}

TEST(LabelTableTest, LabelIsTakenOnceAndOnlyByItsRequest) {
  LabelTable table;
  table.add_label(make_label(1, 5), {});
  EXPECT_FALSE(table.take_label(AccountId{1}, OrderId{5}, /*is_for_cancel=*/true));
  EXPECT_FALSE(table.take_label(AccountId{2}, OrderId{5}, /*is_for_cancel=*/false));
  EXPECT_TRUE(table.take_label(AccountId{1}, OrderId{5}, /*is_for_cancel=*/false));
  EXPECT_TRUE(table.is_empty());
}

TEST(LabelTableTest, LabelEndsWithItsLifetimeItsSessionOrTheCapacity) {
  LabelTable table;
  const auto take_label = [&](std::uint32_t account_id, std::uint32_t order_id) {
    return table.take_label(AccountId{account_id}, OrderId{order_id}, false).has_value();
  };
  table.add_label(make_label(1, 1), {});
  table.add_label(make_label(1, 2), {});
  table.add_label(make_label(1, 2), MonotonicTime{1s});
  table.add_label(make_label(2, 1), MonotonicTime{1s});
  table.expire_labels(MonotonicTime{LabelTable::kLifetime});
  table.erase_labels(AccountId{2});
  EXPECT_TRUE(take_label(1, 2));
  EXPECT_TRUE(table.is_empty());

  for (std::uint32_t order_id = 0; order_id <= LabelTable::kMaxLabelCount; ++order_id) {
    table.add_label(make_label(3, order_id), MonotonicTime{20s});
  }
  EXPECT_FALSE(take_label(3, 0));
  EXPECT_TRUE(take_label(3, 1));
}

TEST(RejectLogTest, RemovedAccountIsCompleteOnlyAfterItsLastReject) {
  RejectLog log;
  log.set_start_time(WallTime{1s});
  for (std::uint32_t index = 0; index <= RejectLog::kMaxAccountCount; ++index) {
    log.add_reject(AccountId{index}, {.time = WallTime{2s + index * 1s}});
  }
  EXPECT_TRUE(log.list_rejects(AccountId{0}).rows.empty());
  EXPECT_EQ(log.list_rejects(AccountId{0}).header.complete_time, WallTime{2s});
  EXPECT_EQ(log.list_rejects(AccountId{1}).header.complete_time, WallTime{1s});
  log.add_reject(AccountId{0}, {.time = WallTime{24h}});
  EXPECT_EQ(log.list_rejects(AccountId{0}).header.complete_time, WallTime{2s});
}

}  // namespace
}  // namespace kestrel::gateway
