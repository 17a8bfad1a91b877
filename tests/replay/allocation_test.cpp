#include <gtest/gtest.h>

#include "replay/allocation_counter.h"
#include "replay/recorded_load.h"

namespace kestrel {
namespace {

constexpr Duration kStep = 100us;

std::uint64_t count_disk_jobs(const MemoryDisk& disk) {
  return disk.get_sync_count() + disk.get_last_operation(DiskQueue::kSync).number +
         disk.get_last_operation(DiskQueue::kJournal).number;
}

/// Omits the few steps that start a journal's background sync or its next segment, or that hand
/// the trade journal's thread a batch. These allocate.
std::size_t count_allocations(NodeReplay& replay, MonotonicTime start_time,
                              MonotonicTime end_time) {
  replay.run_until(start_time);
  std::size_t allocation_count = 0;
  Duration omitted_duration{};
  for (MonotonicTime time = start_time + kStep; time <= end_time; time += kStep) {
    const std::uint64_t initial_job_count = count_disk_jobs(replay.get_disk());
    const std::size_t initial_allocation_count = get_allocation_count();
    replay.run_until(time);
    if (count_disk_jobs(replay.get_disk()) == initial_job_count) {
      allocation_count += get_allocation_count() - initial_allocation_count;
    } else {
      omitted_duration += kStep;
    }
  }
  EXPECT_LT(omitted_duration, (end_time - start_time) / 10);
  return allocation_count;
}

// Tables and buffers allocate only to exceed their previous peak size, so the warm-up has more
// open orders and a higher rate. Reconciliation and checkpoints are periodic and do allocate.
TEST(AllocationTest, NoRoleAllocatesOnTheOrderPathInSteadyState) {
  RecordedLoadConfig config{.cluster = {.engine_count = 1},
                            .account_count = 16,
                            .accounts_per_login = 4,
                            .instrument_count = 4,
                            .gateway_count = 2};
  config.cluster.gateway.resume_window_bytes = 256 << 10;
  config.cluster.gateway.reconcile_interval = 1h;
  RecordedLoad load{config};
  const MonotonicTime login_end_time = load.get_time();
  load.enter_and_cancel_orders(256);
  load.send_requests(100'000, 600);
  load.send_requests(5'000, 100);  // An engine's leader applies the end of the warm-up late.
  const MonotonicTime warmup_end_time = load.get_time();
  load.send_requests(30'000, 100);

  const std::pair<NodeId, const char*> work_metrics[] = {
      {make_gateway_node(GatewayId{0}), "gateway_orders_approved_total"},
      {make_engine_node(EngineId{0}, 0), "engine_matches_total"},
      {make_engine_node(EngineId{0}, 1), "engine_matches_total"},
      {make_sequencer_node(0), "sequencer_trade_reports_total"},
      {make_sequencer_node(1), "sequencer_trade_reports_total"}};
  for (const auto& [node_id, metric_name] : work_metrics) {
    SCOPED_TRACE(format_node_name(node_id));
    NodeReplay replay = load.start_replay(node_id);
    replay.run_until(login_end_time);
    const std::size_t login_allocation_count = get_allocation_count();
    replay.run_until(warmup_end_time);
    EXPECT_GT(get_allocation_count(), login_allocation_count);
    const std::uint64_t warmup_value = replay.get_metrics().get_value(metric_name);
    EXPECT_EQ(count_allocations(replay, warmup_end_time, load.get_time()), 0);
    EXPECT_GT(replay.get_metrics().get_value(metric_name), warmup_value + 1'000);
  }
}

}  // namespace
}  // namespace kestrel
