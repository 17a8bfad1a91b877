#include <gtest/gtest.h>

#include "gateway/orders/label_table.h"
#include "gateway/session/reject_log.h"

namespace kestrel::gateway {
namespace {

/// A LabelTable only compares these addresses.
const OrderTracker* get_tracker(std::size_t index) {
  static const std::array<std::max_align_t, 4> trackers{};
  return reinterpret_cast<const OrderTracker*>(&trackers.at(index));
}

TEST(LabelTableTest, LabelIsTakenOnceAndOnlyByItsRequest) {
  LabelTable table;
  table.add_label(get_tracker(1), {.order_id = OrderId{5}}, {});
  EXPECT_FALSE(table.take_label(get_tracker(1), OrderId{5}, /*is_for_cancel=*/true));
  EXPECT_FALSE(table.take_label(get_tracker(2), OrderId{5}, /*is_for_cancel=*/false));
  EXPECT_TRUE(table.take_label(get_tracker(1), OrderId{5}, /*is_for_cancel=*/false));
  EXPECT_TRUE(table.is_empty());
}

TEST(LabelTableTest, LabelEndsWithItsLifetimeItsSessionOrTheCapacity) {
  LabelTable table;
  const auto add_label = [&](std::size_t index, std::uint32_t order_id, Duration time) {
    table.add_label(get_tracker(index), {.order_id = OrderId{order_id}}, MonotonicTime{time});
  };
  const auto take_label = [&](std::size_t index, std::uint32_t order_id) {
    return table.take_label(get_tracker(index), OrderId{order_id}, false).has_value();
  };
  add_label(1, 1, 0s);
  add_label(1, 2, 0s);
  add_label(1, 2, 1s);
  add_label(2, 1, 1s);
  table.expire_labels(MonotonicTime{LabelTable::kLifetime});
  table.erase_labels(get_tracker(2));
  EXPECT_TRUE(take_label(1, 2));
  EXPECT_TRUE(table.is_empty());

  for (std::uint32_t order_id = 0; order_id <= LabelTable::kMaxLabelCount; ++order_id) {
    add_label(3, order_id, 20s);
  }
  EXPECT_FALSE(take_label(3, 0));
  EXPECT_TRUE(take_label(3, 1));
}

TEST(LabelTableTest, LabelOutlastsItsLifetimeAndTheCapacityWhileItsAccountWaits) {
  bool is_waiting = true;
  LabelTable table{[&](AccountId, const OrderTracker* tracker) {
    return is_waiting && tracker == get_tracker(1);
  }};
  for (std::uint32_t order_id = 1; order_id <= 2; ++order_id) {
    table.add_label(get_tracker(1), {.order_id = OrderId{order_id}}, {});
  }
  for (std::uint32_t order_id = 1; order_id < LabelTable::kMaxLabelCount; ++order_id) {
    table.add_label(get_tracker(2), {.order_id = OrderId{order_id}}, {});
  }
  table.expire_labels(MonotonicTime{1h});
  EXPECT_TRUE(table.take_label(get_tracker(1), OrderId{1}, false));
  table.expire_labels(MonotonicTime{2h});
  EXPECT_FALSE(table.is_empty());
  is_waiting = false;
  table.expire_labels(MonotonicTime{3h});
  EXPECT_TRUE(table.is_empty());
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
