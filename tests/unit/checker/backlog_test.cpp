#include "checker/verify.h"
#include "scenario.h"

namespace kestrel::history {
namespace {

// An engine record that overtook its request would leave an ack without a logged order.
TEST_P(Scenario, ThreadKeepsEveryInputInOrder) {
  constexpr std::uint32_t kOrderCount = 40'000;
  constexpr std::uint32_t kOrdersPerNote = 5'000;
  ASSERT_TRUE(checker_->record_history(directory_));
  log_in();
  get_shard().start_thread();
  for (std::uint32_t id = 1; id <= kOrderCount; ++id) {
    accept_order(id, {});
    receive_cancel(id, 1);
    if (id == kOrderCount / 2) {
      receive_cancel(id, 1);
    }
    if (id % kOrdersPerNote == 0) {
      get_shard().note_log_batches();
    }
  }
  get_shard().stop_thread();
  const CheckResult result = expect_findings({{Promise::kProtocol, "canceled 1 with 0 open"}});

  EXPECT_EQ(result.counts.logged_ack_count, kOrderCount);
  EXPECT_EQ(verify_history(directory_).value(), result);
}

}  // namespace
}  // namespace kestrel::history
