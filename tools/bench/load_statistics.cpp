#include "bench/load_statistics.h"

#include <numeric>

namespace kestrel::bench {
namespace {

template <typename Key>
void merge_counts(std::map<Key, std::uint64_t>& totals,
                  const std::map<Key, std::uint64_t>& counts) {
  for (const auto& [key, count] : counts) {
    totals[key] += count;
  }
}

}  // namespace

bool is_unavailability(RejectReason reason) {
  using enum RejectReason;
  return reason == kUnavailable || reason == kStreamGap || reason == kOverloaded ||
         reason == kStaleEpoch || reason == kExpired || reason == kStaleControl;
}

void Latencies::merge_latencies(const Latencies& other) {
  accept.merge_histogram(other.accept);
  round_trip.merge_histogram(other.round_trip);
}

void GroupStatistics::merge_group(const GroupStatistics& other) {
  latencies.merge_latencies(other.latencies);
  unavailable_count += other.unavailable_count;
  disconnect_count += other.disconnect_count;
}

void PeriodStatistics::merge_period(const PeriodStatistics& other) {
  std::ranges::transform(sent_counts, other.sent_counts, sent_counts.begin(), std::plus{});
  unsent_count += other.unsent_count;
  resolved_count += other.resolved_count;
  merge_counts(reject_counts, other.reject_counts);
  uninterrupted.merge_latencies(other.uninterrupted);
  interrupted.merge_latencies(other.interrupted);
  received_accept_count += other.received_accept_count;
  execution_count += other.execution_count;
  outage_start_time = std::min(outage_start_time, other.outage_start_time);
  outage_end_time = std::max(outage_end_time, other.outage_end_time);
}

std::uint64_t PeriodStatistics::count_sent_requests() const {
  return std::accumulate(sent_counts.begin(), sent_counts.end(), std::uint64_t{0});
}

std::uint64_t PeriodStatistics::count_unavailable_requests() const {
  std::uint64_t total_count = unsent_count;
  for (const auto& [reason, count] : reject_counts) {
    total_count += is_unavailability(reason) ? count : 0;
  }
  return total_count;
}

Latencies PeriodStatistics::combine_latencies() const {
  Latencies latencies = uninterrupted;
  latencies.merge_latencies(interrupted);
  return latencies;
}

void LoadStatistics::record_outage(RunTime start_time, RunTime end_time) {
  PeriodStatistics& period = get_period(end_time);
  period.outage_start_time = std::min(period.outage_start_time, start_time);
  period.outage_end_time = std::max(period.outage_end_time, end_time);
}

void LoadStatistics::merge_statistics(const LoadStatistics& other) {
  periods.resize(std::max(periods.size(), other.periods.size()));
  for (std::size_t index = 0; index < other.periods.size(); ++index) {
    periods[index].merge_period(other.periods[index]);
  }
  gateways.resize(std::max(gateways.size(), other.gateways.size()));
  for (std::size_t index = 0; index < other.gateways.size(); ++index) {
    gateways[index].merge_latencies(other.gateways[index]);
  }
  send_delay.merge_histogram(other.send_delay);
  scheduled_to_accept.merge_histogram(other.scheduled_to_accept);
  stress_accounts.merge_group(other.stress_accounts);
  bystanders.merge_group(other.bystanders);
  last_activity_time = std::max(last_activity_time, other.last_activity_time);
  if (other.last_execution_time > last_execution_time) {
    last_execution_time = other.last_execution_time;
    last_execution_delay = other.last_execution_delay;
  }
  max_execution_delay = std::max(max_execution_delay, other.max_execution_delay);
  budget.merge_budget(other.budget);
  unanswered_count += other.unanswered_count;
  reused_order_id_count += other.reused_order_id_count;
  send_call_count += other.send_call_count;
  merge_counts(disconnect_counts, other.disconnect_counts);
}

PeriodStatistics LoadStatistics::sum_periods(RunTime start_time, RunTime end_time) const {
  PeriodStatistics sum;
  for (std::int64_t index = start_time / kPeriod;
       index < std::ssize(periods) && index * kPeriod < end_time; ++index) {
    sum.merge_period(periods[index]);
  }
  return sum;
}

Duration LoadStatistics::compute_recovery_time(RunTime start_time, RunTime end_time) const {
  const PeriodStatistics sum = sum_periods(start_time, end_time);
  const Duration outage_span = sum.outage_end_time - std::max(sum.outage_start_time, start_time);
  return std::max(sum.combine_latencies().round_trip.get_max(), outage_span);
}

}  // namespace kestrel::bench
