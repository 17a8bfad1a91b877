#include <gtest/gtest-spi.h>

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

/// The FIX adapter takes the day's age from the difference of an answer's timestamp and its
/// DayStartTime, and refuses a resend that is older.
class DayAgeTest : public GatewayTest {
 protected:
  void SetUp() override {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
    open_request_time_ = get_cluster().get_time().monotonic;
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
    get_cluster().run_for(1s);
  }

  void restart_gateway(Duration wall_clock_offset) {
    get_cluster().get_gateway(0).wall_clock_offset = wall_clock_offset;
    get_cluster().restart_gateway(0);
    get_cluster().run_for(200ms);
  }

  /// Expects an age that is at most the true one, and less by at most `tolerance`.
  void expect_true_age(TestClient& client, Duration tolerance = 20ms) {
    const Duration max_age = get_cluster().get_time().monotonic - open_request_time_ + 1ms;
    client.execute_requests(kBalanceQuery);
    const ouch::AccountQueryResponse answer = client.get_query_answers().back();
    const Duration age{answer.timestamp - answer.day_start_time};  // The test's first UTC day.
    EXPECT_LE(age / 1us, max_age / 1us);
    EXPECT_GE(age / 1us, (max_age - tolerance) / 1us);
  }

 private:
  MonotonicTime open_request_time_;
};

TEST_F(DayAgeTest, ClockOffsetOfAGatewayThatStartedAfterTheOpenHasNoEffect) {
  for (const Duration offset : {60s, -60s}) {
    restart_gateway(offset);
    TestClient client = start_session();
    expect_true_age(client);
  }
}

TEST_F(DayAgeTest, ClockStepAfterTheOpenHasNoEffect) {
  TestClient client = start_session();
  for (const Duration step : {60s, -120s}) {
    get_cluster().step_wall_clock(step);
    expect_true_age(client);
  }
}

TEST_F(DayAgeTest, ClockStepOfTheSequencerHasNoEffectOnAGatewayThatStartsLater) {
  get_cluster().step_wall_clock(60s);
  restart_gateway(0s);
  TestClient client = start_session();
  expect_true_age(client);
}

TEST_F(DayAgeTest, AgeIncludesAnOutageOfAllSequencerReplicas) {
  get_cluster().restart_sequencers(2s);
  get_cluster().run_for(2s);
  restart_gateway(60s);
  TestClient client = start_session();
  expect_true_age(client);
}

TEST_F(DayAgeTest, CloseDurationCountsFromWhenTheGatewaySawTheMarketClosed) {
  const auto query_close_duration = [&] {
    TestClient client = start_session();
    client.execute_requests(kBalanceQuery);
    return Duration{client.get_query_answers().back().close_duration};
  };
  const auto change_phase = [&](MarketPhase phase) {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = phase});
  };
  for (const bool is_restarted : {false, true}) {
    change_phase(MarketPhase::kClosing);
    get_cluster().run_for(1s);
    if (is_restarted) {
      restart_gateway(60s);
    }
    get_cluster().run_for(2s);
    change_phase(MarketPhase::kOpen);
    get_cluster().run_for(1s);
    EXPECT_EQ(std::chrono::round<std::chrono::seconds>(query_close_duration()) / 1s,
              is_restarted ? 2 : 3);
  }
  restart_gateway(0s);
  EXPECT_EQ(query_close_duration() / 1ns, 0);
}

TEST_F(DayAgeTest, KnownBugClockStepHasNoEffectAfterAnOutageOfAllSequencerReplicas) {
  get_cluster().step_wall_clock(60s);
  get_cluster().restart_sequencers(2s);
  get_cluster().run_for(2s);
  restart_gateway(0s);
  TestClient client = start_session();
  EXPECT_NONFATAL_FAILURE(expect_true_age(client), "(age / 1us) <= (max_age / 1us)");
}

}  // namespace
}  // namespace kestrel::gateway
