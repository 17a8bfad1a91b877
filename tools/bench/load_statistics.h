#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/latency_budget.h"
#include "bench/latency_histogram.h"
#include "bench/request_source.h"

namespace kestrel::bench {

/// Returns true if `reason` describes the state of the exchange, not that of the order or account.
[[nodiscard]] bool is_unavailability(RejectReason reason);

/// Of accepted new orders.
struct Latencies {
  LatencyHistogram accept;
  LatencyHistogram round_trip;

  void merge_latencies(const Latencies& other);
};

/// Of the accounts that cause a workload's particular load, or of all others.
struct GroupStatistics {
  Latencies latencies;  // Excludes the warm-up.
  std::uint64_t unavailable_count = 0;
  std::uint64_t disconnect_count = 0;

  void merge_group(const GroupStatistics& other);
};

/// What happened in one period of a run.
struct PeriodStatistics {
  // Of the requests that were scheduled in the period.
  std::array<std::uint64_t, 3> sent_counts{};  // Indexed by Action.
  std::uint64_t unsent_count = 0;              // Discarded because a client's backlog was full.
  std::map<RejectReason, std::uint64_t> reject_counts;
  Latencies uninterrupted;  // The account stayed logged in from the scheduled time to the reply.
  Latencies interrupted;

  // Of the events that clients received in the period.
  std::uint64_t received_accept_count = 0;
  std::uint64_t execution_count = 0;
  std::uint64_t resolved_count = 0;    // Requests whose outcome is known without a reply.
  RunTime outage_start_time = kNever;  // The outages that ended in the period lie between these.
  RunTime outage_end_time{};

  void merge_period(const PeriodStatistics& other);

  [[nodiscard]] std::uint64_t get_sent_count(Action action) const {
    return sent_counts[kestrel::to_underlying(action)];
  }
  [[nodiscard]] Duration get_outage_span() const {
    return outage_end_time > outage_start_time ? outage_end_time - outage_start_time : Duration{};
  }
  [[nodiscard]] std::uint64_t count_sent_requests() const;
  [[nodiscard]] std::uint64_t count_unavailable_requests() const;
  [[nodiscard]] Latencies combine_latencies() const;
};

/// The measurements of one load thread, or of several after merging.
struct LoadStatistics {
  static constexpr Duration kPeriod = 100ms;

  std::vector<PeriodStatistics> periods;
  std::vector<Latencies> gateways;       // Indexed by gateway; excludes the warm-up.
  LatencyHistogram send_delay;           // From scheduled time to send call; excludes the warm-up.
  LatencyHistogram scheduled_to_accept;  // Excludes the warm-up.
  GroupStatistics stress_accounts;
  GroupStatistics bystanders;
  RunTime last_activity_time{};  // Of the last request or ack.
  // From an execution's timestamp to its receipt: of the last one received, and the maximum.
  RunTime last_execution_time{};
  Duration last_execution_delay{};
  Duration max_execution_delay{};
  LatencyBudget budget;
  std::uint64_t unanswered_count = 0;
  std::uint64_t reused_order_id_count = 0;
  std::uint64_t send_call_count = 0;
  std::map<std::string, std::uint64_t> disconnect_counts;  // By cause.

  [[nodiscard]] PeriodStatistics& get_period(RunTime time) {
    const std::size_t index = std::max(time, RunTime{}) / kPeriod;
    if (index >= periods.size()) [[unlikely]] {
      periods.resize(index + 1);
    }
    return periods[index];
  }

  /// Records that an account could not trade from `start_time` to `end_time`.
  void record_outage(RunTime start_time, RunTime end_time);
  void merge_statistics(const LoadStatistics& other);

  /// Merges the periods that overlap [`start_time`, `end_time`).
  [[nodiscard]] PeriodStatistics sum_periods(RunTime start_time, RunTime end_time) const;

  /// Returns an upper bound of the time for which any account could not trade in the range: the
  /// longest round trip, or the span of all outages if that is longer.
  [[nodiscard]] Duration compute_recovery_time(RunTime start_time, RunTime end_time) const;
};

}  // namespace kestrel::bench
