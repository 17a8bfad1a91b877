#include <gtest/gtest.h>
#include <algorithm>

#include "core/cpu_affinity.h"
#include "simulation/gap_monitor.h"
#include "simulation/limit_checker.h"
#include "simulation/sweep.h"

namespace kestrel::simulation {
namespace {

/// Paths that only a fault or a race reaches. Every "fault_" counter is required as well.
constexpr const char* kRequiredCounters[] = {
    "channel_resent_messages_total",
    "channel_sessions_closed_total",
    "engine_stale_epoch_rejects_total",
    "feed_archive_errors_total",
    "feed_overflows_total",
    "feed_requests_total",
    "feed_snapshots_total",
    "gateway_accounts_killed_total",
    "gateway_accounts_moved_total",
    "gateway_channel_resets_total",
    "gateway_hold_expiries_total",
    "gateway_reacquires_total",
    "gateway_reconciliations_total",
    "gateway_restated_executions_total",
    "gateway_resumes_total",
    "gateway_slow_readers_total",
    "gateway_stream_gap_rejects_total",
    "gateway_withdrawals_refused_total",
    "history_balance_answers",
    "history_balance_rejects",
    "history_final_reserved_checks",
    "history_limited_orders",
    "history_logged_acks",
    "history_matched_executions",
    "ledger_transfers_total",
    "replay_history_events_total",
    "replay_refusals_total",
    "replication_append_stalls_total",
    "replication_checkpoint_failures_total",
    "replication_corruptions_total",
    "replication_digest_matches_total",
    "replication_failures_total",
    "replication_group_restarts_total",
    "replication_handovers_total",
    "replication_installed_checkpoints_total",
    "replication_leader_timeouts_total",
    "replication_recoveries_total",
    "replication_resignations_total",
    "replication_retransmits_total",
    "replication_skipped_checkpoints_total",
    "replication_truncations_total",
    "sim_abandoned_takeovers_refused",
    "sim_acceptances_after_control",
    "sim_admin_duplicates",
    "sim_admin_superseded",
    "sim_approvals_at_quantity_limit",
    "sim_approvals_under_rate_limit",
    "sim_balances_set_below_use",
    "sim_cancels_with_reason_K",
    "sim_credit_moves",
    "sim_credits_retained",
    "sim_datagrams_corrupted",
    "sim_day_rolls",
    "sim_early_orders_refused_after_conflict",
    "sim_early_orders_without_faults",
    "sim_engine_sets_narrowed",
    "sim_engine_sets_widened",
    "sim_expired_orders",
    "sim_fences_at_leaving_engines",
    "sim_grants_with_engine_sets",
    "sim_feed_compared_books",
    "sim_feed_compared_trades",
    "sim_feed_copied_chunks",
    "sim_feed_repeated_messages",
    "sim_feed_standby_packets",
    "sim_imports_applied",
    "sim_imports_refused",
    "sim_imports_resent",
    "engine_book_pages_total",
    "engine_orders_settled_early_total",
    "sim_kills_applied_by_fences",
    "sim_limit_rejects_checked",
    "sim_login_conflicts_after_close",
    "sim_login_conflicts_while_killed",
    "sim_logins_decided_after_failover",
    "sim_logins_granted_after_conflict",
    "sim_mass_cancels_without_id",
    "sim_moves_checked",
    "sim_net_orders_above_gross_limit",
    "sim_older_logins_refused_after_lost_close",
    "sim_order_ids_reused",
    "sim_orders_at_position_limit",
    "sim_orders_behind_controls",
    "sim_orders_canceled_by_bands",
    "sim_orders_canceled_by_channel_close",
    "sim_orders_canceled_by_firm_kills",
    "sim_overtaking_logins",
    "sim_racing_orders_accepted",
    "sim_racing_orders_declared_dead",
    "sim_rate_raises_with_used_tokens",
    "sim_reconnects_granted",
    "sim_reconnects_refused",
    "sim_rejects_engine_not_allowed",
    "sim_rejects_halted",
    "sim_rejects_message_rate_limit",
    "sim_rejects_open_order_limit",
    "sim_rejects_order_notional_limit",
    "sim_rejects_order_quantity_limit",
    "sim_rejects_restricted_symbol",
    "sim_rejects_stale_epoch",
    "sim_renewals_refused_after_killed_login",
    "sim_repeated_login_conflicts",
    "sim_requests_of_earlier_days",
    "sim_requests_resolved_without_reply",
    "sim_runs_with_blocked_group",
    "sim_auction_matches",
    "sim_auction_steps_for_controls",
    "sim_inputs_during_auctions",
    "sim_breaks",
    "sim_breaks_after_close",
    "sim_breaks_above_balance",
    "sim_breaks_while_killed",
    "sim_net_cancels_after_breaks",
    "sim_position_cancels_after_breaks",
    "sim_live_breaks",
    "sim_restated_breaks",
    "sim_auction_sells_above_limit",
    "sim_closing_auction_matches",
    "sim_uncovered_auction_sells",
    "sim_volatility_calls",
    "sim_orders_canceled_by_halts",
    "sim_trading_statuses",
    "sim_market_order_matches",
    "sim_post_only_cancels",
    "sim_sweeps_below_minimum",
    "sim_sells_above_limit",
    "sim_uncovered_replaces",
    "sim_withdrawals_while_killed",
    "snapshot_replayed_events_total",
    "snapshots_ahead_total",
    "snapshots_discarded_total",
    "stream_gaps_total",
    "stream_repair_retries_total",
    "stream_silences_total",
    "trade_journal_backfilled_events_total",
};

std::size_t get_job_count() { return std::min<std::size_t>(get_thread_affinity().size(), 8); }

SweepResult run_passing_sweep(SweepOptions options) {
  options.on_failure = [](std::uint64_t seed, const std::string& failure) {
    ADD_FAILURE() << "seed " << seed << ": " << failure;
  };
  return run_sweep(options);
}

TEST(SimulationTest, FixedSeedsPassAndReachTheRarePaths) {
  SweepResult result = run_passing_sweep({.last_seed = 1000, .job_count = get_job_count()});
  for (const char* name : kRequiredCounters) {
    EXPECT_GT(result.coverage[name], 0) << name;
  }
  for (const auto& [name, count] : result.coverage) {
    EXPECT_TRUE(count > 0 || !name.starts_with("fault_")) << name;
  }
}

TEST(SimulationTest, OldRulesAndTheirUpgradePass) {
  SweepResult result = run_passing_sweep(
      {.last_seed = 200, .job_count = get_job_count(), .run = {.starts_with_old_rules = true}});
  for (const char* name : {"sim_activations_under_faults", "sim_rollbacks", "sim_breaks"}) {
    EXPECT_GT(result.coverage[name], 0) << name;
  }
  EXPECT_LT(result.coverage["sim_old_releases_stopped"], result.seed_count);
}

TEST(SimulationTest, LargeTopologyPasses) {
  SweepResult result = run_passing_sweep({.run = {.is_large = true}});
  EXPECT_GT(result.coverage["engine_matches_total"], 0);
}

class LimitCheckerTest : public testing::Test {
 protected:
  void change_rate(std::uint32_t rate) {
    truth_.events.emplace_back();
    truth_.accounts.at(decision_.account_id)
        .ledgers.push_back(
            {.sequence = truth_.get_last_sequence(), .limits = {.max_messages_per_second = rate}});
    checker_.record_step(truth_.get_last_sequence(), decision_.time);
  }

  /// Later decisions know every change so far.
  void deliver_changes() {
    decision_.min_sequence = decision_.max_sequence = truth_.get_last_sequence();
  }

  void advance_time(Duration duration) { decision_.arrival_time = decision_.time += duration; }

  void check_approvals(int approval_count) {
    for (int index = 0; index < approval_count; ++index) {
      checker_.check_approval(decision_, Epoch{1});
    }
  }

  void expect_max_burst(int approval_count) {
    deliver_changes();
    EXPECT_NO_THROW(check_approvals(approval_count));
    EXPECT_THROW(check_approvals(1), CheckFailure);
  }

 private:
  Environment environment_{1, false, Check::kAccountLimit};
  GroundTruth truth_{environment_};
  LimitChecker checker_{truth_};
  LimitChecker::Decision decision_{.account_id = truth_.accounts.begin()->first};
};

TEST_F(LimitCheckerTest, BucketRefillsAtTheOldRateUntilARaise) {
  change_rate(10);
  deliver_changes();
  check_approvals(10);
  advance_time(500ms);
  change_rate(20);
  expect_max_burst(15);
}

TEST_F(LimitCheckerTest, ApprovalsAfterAnUndeliveredRaiseKeepTheirArrivalTimes) {
  change_rate(10);
  deliver_changes();
  change_rate(20);
  advance_time(500ms);
  check_approvals(10);
  expect_max_burst(10);
}

TEST_F(LimitCheckerTest, ReductionAndRaiseKeepTheCountOfUsedTokens) {
  change_rate(20);
  deliver_changes();
  check_approvals(18);
  change_rate(3);
  change_rate(20);
  expect_max_burst(2);
}

TEST(GapMonitorTest, RequestRequiresTheStreamThatWasKnownAtItsArrival) {
  GapMonitor monitor{1s};
  MonotonicTime now;
  const auto receive_range = [&](MessageKind kind, std::uint64_t after, std::uint64_t last) {
    const RangeHeader header{.range = {Sequence{after}, Sequence{last}}};
    monitor.on_datagram({make_sequencer_node(0), kind, to_bytes(header)}, now);
  };
  receive_range(MessageKind::kStream, 2, 3);
  const GapMonitor::Arrival during_first_gap = monitor.make_arrival(now);
  receive_range(MessageKind::kStream, 7, 8);
  const GapMonitor::Arrival during_both_gaps = monitor.make_arrival(now);
  receive_range(MessageKind::kRetransmitReply, 0, 2);
  EXPECT_EQ(monitor.get_complete_sequence(), Sequence{3});

  now += 1s;
  receive_range(MessageKind::kStream, 3, 4);
  EXPECT_TRUE(monitor.is_silent(now));
  const GapMonitor::Arrival during_silence = monitor.make_arrival(now);
  receive_range(MessageKind::kStream, 9, 10);
  receive_range(MessageKind::kStream, 10, 11);
  EXPECT_EQ(monitor.get_required_sequence(during_first_gap), Sequence{3});
  EXPECT_EQ(monitor.get_required_sequence(during_both_gaps), Sequence{8});
  EXPECT_EQ(monitor.get_required_sequence(during_silence), Sequence{10});

  now += 1s;
  const GapMonitor::Arrival before_relay = monitor.make_arrival(now);
  StatusReply reply{.request_time = now, .last_sequence = Sequence{20}};
  reply.is_current_backup = true;
  monitor.on_datagram({make_sequencer_node(1), MessageKind::kStatusReply, to_bytes(reply)}, now);
  EXPECT_EQ(monitor.get_required_sequence(before_relay), Sequence{20});
}

TEST(SimulationTest, ResultDependsOnlyOnTheSeed) {
  // The second sweep has other heap addresses, threads and interleavings.
  const SweepResult serial = run_passing_sweep({.last_seed = 20});
  const SweepResult parallel = run_passing_sweep({.last_seed = 20, .job_count = 4});
  EXPECT_EQ(serial.traffic_digest, parallel.traffic_digest);
  EXPECT_EQ(serial.coverage, parallel.coverage);
  EXPECT_NE(run_simulation(1).traffic_digest, run_simulation(2).traffic_digest);
}

}  // namespace

}  // namespace kestrel::simulation
