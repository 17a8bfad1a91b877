#include "bench/stall_floor.h"

#include <gtest/gtest.h>

namespace kestrel::bench {
namespace {

TEST(StallFloorTest, ExplainsOnlyWhatTheHostCausedOnTheOrdersOwnPath) {
  const auto make_stall = [](Duration start, bool was_idle) {
    return Stall{WallTime{start}, 40'000, was_idle};
  };
  const StallFloor floor{{
      {make_gateway_node(GatewayId{0}), {make_stall(1ms, true), make_stall(2ms, false)}},
      {make_gateway_node(GatewayId{1}), {make_stall(3ms, true)}},
      {make_engine_node(EngineId{0}, 0), {}},
      {make_engine_node(EngineId{0}, 1), {make_stall(3010us, false)}},
  }};
  const std::pair<Duration, bool> test_cases[] = {
      {1010us, true},   // The gateway was stalled while idle.
      {1030us, false},  // For only 10 us more.
      {2010us, false},  // The gateway was busy, and no other node was stalled.
      {3005us, false},  // Only another gateway was stalled yet.
      {3015us, true},   // The responder was busy, but another node was stalled too.
  };
  for (const auto& [send_time, is_explained] : test_cases) {
    EXPECT_EQ(floor.is_explained({WallTime{send_time}}), is_explained) << send_time.count();
  }
}

}  // namespace
}  // namespace kestrel::bench
