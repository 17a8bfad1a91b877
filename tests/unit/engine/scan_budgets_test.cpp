#include "engine_fixture.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

constexpr ExecutionPolicy kFillOrKill{{.lifetime = ExecutionPolicy::Lifetime::kFillOrKill}};
constexpr Quantity kMakerCount = 200'000;
constexpr Duration kScanCost = kMakerCount * ScanBudgets::kTimePerOrder;
constexpr std::size_t kMaxScanSliceCount = kMakerCount / 30;

/// Account 0 rests kMakerCount buys of one share, so one scan of them exhausts a budget.
class ScanBudgetsTest : public EngineTest {
 protected:
  ScanBudgetsTest() {
    for (std::uint32_t id = 1; id <= kMakerCount; ++id) {
      send_message(make_order(0, id, Side::kBuy, 1, 100));
    }
    harness_.confirm_messages(kGatewayA);
  }

  /// Returns the outcome of the sell's last response.
  std::string send_sell(std::uint32_t account, Quantity quantity, ExecutionPolicy policy) {
    EnterRequest request = make_order(account, ++last_order_id_, Side::kSell, quantity, 100);
    request.policy = policy;
    send_stamp(0);
    engine_->on_messages(kGatewayA, to_bytes(request), {.log = log_time_});
    for (++slice_count_; engine_->has_unfinished_command(); ++slice_count_) {
      engine_->resume_command();
    }
    const std::string response = take_responses().back();
    return response.substr(0, response.find(' '));
  }

  std::string send_unfillable_sell(std::uint32_t account) {
    return send_sell(account, kMakerCount + 1, kFillOrKill);
  }

  std::uint32_t last_order_id_ = kMakerCount;
  std::size_t slice_count_ = 0;
};

TEST_F(ScanBudgetsTest, FloodOfUnfillableOrdersScansTheBookOnce) {
  ASSERT_EQ(send_unfillable_sell(1), "canceled:I");
  restart_from_checkpoint();
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(send_unfillable_sell(1), "rejected:102");
  }
  EXPECT_LT(slice_count_, kMaxScanSliceCount + 100);

  EXPECT_EQ(send_sell(1, 1, {}), "executed@100");
  EXPECT_EQ(send_sell(2, 1, kFillOrKill), "executed@100");
  log_time_ += kScanCost - ScanBudgets::kBurstDuration;
  EXPECT_EQ(send_sell(1, 1, kFillOrKill), "executed@100");
}

TEST_F(ScanBudgetsTest, FloodingAccountsShareOneBudget) {
  for (const std::uint32_t account : {1, 2, 3}) {
    ASSERT_EQ(send_unfillable_sell(account), "canceled:I");
  }
  log_time_ += kScanCost;
  EXPECT_THAT(
      (std::array{send_unfillable_sell(1), send_unfillable_sell(2), send_unfillable_sell(3)}),
      ElementsAre("canceled:I", "rejected:102", "rejected:102"));
}

TEST_F(ScanBudgetsTest, FloodOfPostOnlyOrdersDuringAJobScansTheBookOnce) {
  constexpr ExecutionPolicy kPostOnly{{.is_post_only = true}};
  send_message(FenceRequest{.epoch = Epoch{3}}, kGatewayB);
  ASSERT_THAT(send_sell(1, kMakerCount, kPostOnly), testing::StartsWith("canceled"));
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(send_sell(1, kMakerCount, kPostOnly), "rejected:102");
  }
  EXPECT_LT(slice_count_, kMaxScanSliceCount + 100);
}

// A cancel is never refused, so it needs an index instead of a budget.
TEST_F(ScanBudgetsTest, FilteredMassCancelVisitsOnlyItsOwnOrders) {
  constexpr std::uint32_t kSellCount = 100'000;
  for (std::uint32_t id = 1; id <= kSellCount; ++id) {
    send_message(make_order(1, id, Side::kSell, 1, 101));
  }
  const MassCancelRequest request{
      .account_id = AccountId{1}, .epoch = kFirstEpoch, .side = Side::kSellShort};
  send_message(request);
  for (std::uint32_t id = 1; id <= 100; ++id) {
    send_message(ModifyRequest{.side = Side::kSellShort,
                               .epoch = kFirstEpoch,
                               .account_id = AccountId{1},
                               .order_id = OrderId{id},
                               .quantity = 1});
    engine_->on_messages(kGatewayA, to_bytes(request), {});
    ASSERT_FALSE(engine_->has_unfinished_command());
  }
  EXPECT_EQ(engine_->get_account_totals(AccountId{1}).open_order_count, kSellCount - 100);
}

TEST_F(ScanBudgetsTest, LogOfRelease040HasNoBudgets) {
  engine_->set_rule_version(RuleVersion::kRelease040);
  EXPECT_EQ(send_unfillable_sell(1), "canceled:I");
  EXPECT_EQ(send_unfillable_sell(1), "canceled:I");
}

}  // namespace
}  // namespace kestrel
