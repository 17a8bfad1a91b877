#include "stream_fixture.h"

namespace kestrel {
namespace {

constexpr std::uint16_t kInstrumentCount = 100;  // A snapshot takes three datagrams.

/// Loads the positions of kAccount at gateway 0.
class PositionTest : public StreamFixture {
 protected:
  void SetUp() override { start_nodes(); }

  void commit_executions(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      const TradeReport report{
          .match_number = MatchNumber{events_.size() + 1},
          .quantity = static_cast<Quantity>(1 + random_() % 1000),
          .price = Price{7},
          .instrument_id = static_cast<InstrumentId>(random_() % kInstrumentCount),
          .side = random_() % 2 == 0 ? Side::kBuy : Side::kSell};
      commit_account_event(make_event(EventType::kTradeReport, kAccount, report));
      if (index % 100 == 99) {
        run_for(1ms);
      }
    }
  }

  void commit_account_event(const StreamEvent& event) {
    expected_positions_.apply_event(get_event(commit_event(event)));
  }

  /// Leaves both services with the positions after `count` executions.
  void subscribe_and_trade(std::size_t count) {
    log_in(kAccount);
    gateways_[0]->subscriber.subscribe_positions(kAccount);
    commit_executions(count);
    ASSERT_TRUE(run_until_current());
    ASSERT_TRUE(run_until([&] { return has_positions(0) && has_positions(1); }));
  }

  [[nodiscard]] bool has_positions(std::uint16_t service_index) const {
    return get_metric(make_account_service_node(service_index), "position_accounts") == 1;
  }

  /// Returns the number of events that the sequencer's replicas have sent for accounts' histories.
  [[nodiscard]] std::uint64_t count_history_events() const {
    std::uint64_t count = 0;
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      count += get_metric(make_sequencer_node(index), "replay_history_events_total");
    }
    return count;
  }

  /// Calls `on_tick` during the load, and expects the exact positions after it.
  void load_positions(const std::function<void()>& on_tick = [] {}) {
    RecordingGateway& gateway = *gateways_[0];
    PositionTracker tracker;
    std::size_t event_count = gateway.events.size();
    const auto forward_events = [&] {
      for (; event_count < gateway.events.size(); ++event_count) {
        if (gateway.events[event_count].account_id == kAccount) {
          tracker.on_live_event(gateway.events[event_count]);
        }
      }
    };
    tracker.start_load(gateway.subscriber.request_position_sources(), gateway.ledgers.at(kAccount),
                       Sequence{}, /*may_have_snapshot=*/true, [] {});
    ASSERT_TRUE(run_until([&] {
      on_tick();
      forward_events();
      static_cast<void>(gateway.subscriber.request_position_sources());
      return tracker.get_state() != PositionTracker::State::kLoading;
    }));
    ASSERT_EQ(tracker.get_state(), PositionTracker::State::kLoaded);
    should_drop_ = {};
    get_extra_delay_ = {};
    ASSERT_TRUE(run_until_current());
    forward_events();
    for (std::uint16_t index = 0; index < kInstrumentCount; ++index) {
      ASSERT_EQ(tracker.get_totals().get_position(InstrumentId{index}),
                expected_positions_.get_position(InstrumentId{index}));
    }
  }

  void delay_stream(Role role, Duration delay) {
    get_extra_delay_ = [=](const Packet& packet) {
      const bool has_events =
          packet.kind == MessageKind::kStream || packet.kind == MessageKind::kRetransmitReply;
      return has_events && packet.destination.role == role ? delay : Duration{};
    };
  }

  void restart_service(std::uint16_t index) {
    services_[index]->on_stop();
    services_[index].reset();
    Metrics& metrics = endpoints_[make_account_service_node(index)].metrics;
    metrics.set_state("starting", false);
    start_service(index);
    ASSERT_TRUE(run_until([&] { return metrics.is_healthy(); }));
  }

 private:
  PositionTable expected_positions_;
};

TEST_F(PositionTest, SnapshotReplacesTheDaysEvents) {
  subscribe_and_trade(2000);
  const std::uint64_t history_count = count_history_events();
  load_positions();
  EXPECT_EQ(count_history_events(), history_count);
}

TEST_F(PositionTest, RollingRestartKeepsTheSnapshots) {
  subscribe_and_trade(2000);
  const std::uint64_t history_count = count_history_events();
  restart_service(0);
  restart_service(1);
  load_positions();
  EXPECT_EQ(count_history_events(), history_count);
}

TEST_F(PositionTest, ServicesThatLostThemRebuildThemAtTheNextSubscription) {
  subscribe_and_trade(10'000);
  services_[1].reset();
  restart_service(0);
  ASSERT_FALSE(has_positions(0));
  load_positions();  // It takes the chain and the journal's index.
  gateways_[0]->subscriber.subscribe_positions(kAccount);
  ASSERT_TRUE(run_until([&] {
    commit_executions(1);
    return has_positions(0);
  }));
  ASSERT_TRUE(run_until_current());
  const std::uint64_t history_count = count_history_events();
  load_positions();
  EXPECT_EQ(count_history_events(), history_count);
}

TEST_F(PositionTest, SnapshotMayBeAheadOfTheGatewayOrBehindIt) {
  subscribe_and_trade(200);
  for (const Role role : {Role::kGateway, Role::kAccountService}) {
    delay_stream(role, 20ms);
    commit_executions(300);
    load_positions();
  }
}

TEST_F(PositionTest, SnapshotOfThePreviousDayIsDiscarded) {
  subscribe_and_trade(200);
  delay_stream(Role::kAccountService, 20ms);
  commit_account_event(make_event(EventType::kFilledReset, kAccount, FilledReset{}));
  commit_executions(100);
  load_positions();
}

TEST_F(PositionTest, NoMessageOfTheNewReleasePrecedesItsActivation) {
  genesis_.rule_version = RuleVersion::kRelease040;
  should_drop_ = [](const Packet& packet) {
    EXPECT_LT(packet.kind, MessageKind::kPositionRequest);
    return false;
  };
  start_gateway(0);
  restart_service(0);
  ASSERT_TRUE(run_until_current());
  log_in(kAccount);
  gateways_[0]->subscriber.subscribe_positions(kAccount);
  commit_executions(200);
  load_positions();
}

TEST_F(PositionTest, IsExactUnderRandomFaultsTradesAndDayRolls) {
  subscribe_and_trade(100);
  loss_rate_ = 0.1;
  duplicate_rate_ = 0.05;
  jitter_ = 2ms;
  for (int round = 0; round < 60; ++round) {
    SCOPED_TRACE(round);
    if (random_() % 4 == 0) {
      drop_packets(MessageKind::kPositionReply, kGatewayNode);
    }
    delay_stream(random_() % 2 == 0 ? Role::kGateway : Role::kAccountService, random_() % 5 * 1ms);
    commit_executions(random_() % 300);
    load_positions([&] {
      commit_executions(random_() % 8 == 0 ? 1 : 0);
      if (random_() % 1000 == 0) {
        commit_account_event(make_event(EventType::kFilledReset, kAccount, FilledReset{}));
      }
    });
  }
}

}  // namespace
}  // namespace kestrel
