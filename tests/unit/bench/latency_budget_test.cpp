#include "bench/latency_budget.h"

#include <gmock/gmock.h>

namespace kestrel::bench {
namespace {

using testing::ElementsAre;
using testing::Pair;

OrderSample make_order(Duration send_time, Duration to_leader, Duration to_accept) {
  return {.send_time = WallTime{send_time}, .phases = {1us, to_leader, to_accept, 4us}};
}

TEST(LatencyBudgetTest, SumsThePhasesOfTypicalAndOfTheSlowestOrders) {
  std::vector<OrderSample> samples(100, make_order(1ms, 2us, 3us));
  samples[7] = make_order(1ms, 5us, 90us);
  const LatencyBudget budget = compute_latency_budget(samples, {}, [](WallTime) { return false; });
  EXPECT_THAT(budget.typical.durations, ElementsAre(20us, 40us, 60us, 80us));
  EXPECT_THAT(budget.slowest.durations, ElementsAre(1us, 5us, 90us, 4us));
  EXPECT_EQ(budget.describe_budget()["slow_share_by_cause"]["other_after_leader"], 0.01);
}

TEST(LatencyBudgetTest, NamesTheCauseOfEachSlowOrder) {
  const Stall tick{WallTime{1ms}, 40'000, true};
  const StallFloor floor{{
      {make_gateway_node(GatewayId{0}),
       {tick, {WallTime{2ms}, 300'000, false, ThreadEvent::kPreemption}}},
      {make_engine_node(EngineId{0}, 0), {tick}},
      {make_engine_node(EngineId{0}, 1), {{WallTime{5ms}, 50'000, true}}},
  }};
  std::vector samples{make_order(1005us, 36us, 2us),  make_order(1041us, 15us, 10us),
                      make_order(2100us, 210us, 2us), make_order(5010us, 2us, 40us),
                      make_order(5010us, 40us, 2us),  make_order(9ms, 2us, 30us),
                      make_order(9ms, 2us, 2us)};
  const LatencyBudget budget =
      compute_latency_budget(samples, floor, [](WallTime time) { return time > WallTime{8ms}; });
  EXPECT_THAT(budget.slow_counts,
              ElementsAre(Pair("burst_after_leader", 1), Pair("gateway_preemption", 1),
                          Pair("other_before_leader", 1), Pair("responder_idle_stall", 1),
                          Pair("tick", 1), Pair("tick_backlog", 1)));
}

}  // namespace
}  // namespace kestrel::bench
