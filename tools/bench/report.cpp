#include "bench/report.h"

#include <fmt/format.h>

#include "bench/report_checks.h"
#include "bench/stage_report.h"
#include "cluster/host_addresses.h"
#include "wire/ouch.h"

namespace kestrel::bench {
namespace {

constexpr Duration kPeriod = LoadStatistics::kPeriod;

struct Trend {
  const char* name;
  SampleSeries NodeRecord::* series;
  std::uint64_t tolerance;
};

constexpr std::array<Trend, 4> kTrends{{
    {"stream_lag_events", &NodeRecord::stream_lag_events, 10'000},
    {"journal_lag_bytes", &NodeRecord::journal_lag_bytes, 64 << 20},
    {"memory_bytes", &NodeRecord::memory_bytes, 8 << 20},
    {"disk_bytes", &NodeRecord::disk_bytes, 256 << 20},
}};

double to_milliseconds(Duration duration) { return static_cast<double>(duration / 1us) / 1e3; }

double compute_ratio(std::uint64_t count, std::uint64_t total_count) {
  return total_count == 0 ? 0 : static_cast<double>(count) / static_cast<double>(total_count);
}

double compute_rate(std::uint64_t count, Duration duration) {
  return std::round(static_cast<double>(count) / to_seconds(duration));
}

Report describe_histogram(const LatencyHistogram& histogram) {
  return {{"p50", to_microseconds(histogram.compute_quantile(0.5))},
          {"p90", to_microseconds(histogram.compute_quantile(0.9))},
          {"p99", to_microseconds(histogram.compute_quantile(0.99))},
          {"p999", to_microseconds(histogram.compute_quantile(0.999))},
          {"max", to_microseconds(histogram.get_max())}};
}

class ReportBuilder {
 public:
  explicit ReportBuilder(const RunRecord& run)
      : run_{run},
        statistics_{run.load.statistics},
        start_time_{run.options.warmup},
        end_time_{run.plan.end_time},
        total_{statistics_.sum_periods(start_time_, kNever)},
        is_single_machine_{std::ranges::all_of(run.deployment.hosts, [](const HostConfig& host) {
          return is_local_address(host.address);
        })} {}

  Report assemble_report() {
    add_setup();
    add_rates_and_latencies();
    add_counts();
    if (run_.options.has_stress()) {
      report_["stress_accounts"] = describe_group(statistics_.stress_accounts);
      report_["bystanders"] = describe_group(statistics_.bystanders);
    }
    add_faults();
    add_surge();
    add_seconds();
    add_gateways();
    add_nodes();
    add_sustained(report_, get_round_trip_limit());
    add_failures(report_, run_);
    return std::move(report_);
  }

 private:
  /// Accept latency compares two clocks, so it is null across hosts.
  [[nodiscard]] Report describe_latencies(const Latencies& latencies) const {
    return {
        {"accept_latency_us", is_single_machine_ ? describe_histogram(latencies.accept) : Report{}},
        {"round_trip_us", describe_histogram(latencies.round_trip)}};
  }

  [[nodiscard]] Report describe_group(const GroupStatistics& group) const {
    Report report = describe_latencies(group.latencies);
    report["accepted_count"] = group.latencies.round_trip.count_samples();
    report["unavailable_count"] = group.unavailable_count;
    report["disconnect_count"] = group.disconnect_count;
    return report;
  }

  [[nodiscard]] Duration get_round_trip_limit() const { return is_single_machine_ ? 2ms : 20ms; }

  [[nodiscard]] Report find_worst_entry(const Report& entries) const {
    const char* key = is_single_machine_ ? "accept_latency_us" : "round_trip_us";
    return *std::max_element(entries.begin(), entries.end(),
                             [&](const Report& left, const Report& right) {
                               return left[key]["p99"] < right[key]["p99"];
                             });
  }

  void add_setup() {
    const BenchOptions& options = run_.options;
    report_["transport"] = get_transport_name(run_.deployment.transport);
    const bool is_stream_on_rings =
        run_.deployment.transport == TransportKind::kSharedMemory &&
        run_.deployment.cluster.stream.fanout == StreamFanout::kPartitioned &&
        run_.deployment.hosts.size() == 1;
    report_["stream_transport"] = is_stream_on_rings ? "shm" : "udp";
    report_["client_transport"] = options.cluster.has_ring_clients ? "shm" : "tcp";
    const Durability durability = run_.deployment.cluster.replication.durability;
    report_["durability"] = durability == Durability::kFsync ? "fsync" : "replicated";
    report_["gateway_count"] = run_.deployment.count_nodes(Role::kGateway);
    report_["engine_count"] = run_.deployment.cluster.engine_count;
    report_["session_count"] = run_.plan.session_count;
    report_["account_count"] = run_.plan.account_count;
    report_["thread_count"] = run_.plan.threads.size();
    report_["workload"] = options.trace_directory.empty() ? options.workload.shape.name : "trace";
    if (run_.plan.top_account_share) {
      report_["top_account_share"] = *run_.plan.top_account_share;
    }
    report_["seed"] = options.workload.seed;
    report_["batch_delay_us"] = to_microseconds(options.batch_delay);
    report_["check_time"] = run_.plan.deferred_bytes > 0 ? "after" : "during";
    report_["duration_seconds"] = to_seconds(end_time_ - start_time_);
    report_["login_ms"] = to_milliseconds(run_.login_duration);
  }

  void add_rates_and_latencies() {
    // A generator or cluster that falls behind the schedule lowers the rates.
    const Duration duration = std::max(end_time_, statistics_.last_activity_time) - start_time_;
    const Latencies latencies = total_.combine_latencies();
    report_["orders_per_second"] = compute_rate(total_.count_sent_requests(), duration);
    report_["trade_reports_per_second"] = compute_rate(total_.execution_count, duration);
    report_.update(describe_latencies(latencies));
    report_["send_delay_us"] = describe_histogram(statistics_.send_delay);
    report_["execution_delay_ms"] = {{"last", to_milliseconds(statistics_.last_execution_delay)},
                                     {"max", to_milliseconds(statistics_.max_execution_delay)}};
    report_["scheduled_to_accept_us"] =
        is_single_machine_ ? describe_histogram(statistics_.scheduled_to_accept) : Report{};
    if (const auto& feed = run_.feed) {
      report_["feed"] = {{"delay_us", describe_histogram(feed->delay)},
                         {"age_us", describe_histogram(feed->age)},
                         {"sample_count", feed->delay.count_samples()},
                         {"message_count", feed->message_count},
                         {"lost_count", feed->lost_count},
                         {"dropped_packet_count", feed->dropped_packet_count},
                         {"compared_message_count", feed->compared_message_count},
                         {"compared_order_count", feed->compared_order_count}};
    }
    report_["stage_ns_per_request"] = describe_stage_costs(run_.nodes);
    report_["stage_latency_us"] = is_single_machine_ ? describe_stages(run_.nodes) : Report{};
    const double share = compute_ratio(latencies.accept.count_samples_below(kLatencyGoal),
                                       latencies.accept.count_samples());
    report_["share_under_20us"] = is_single_machine_ ? Report(share) : Report{};
    const LatencyBudget& budget = statistics_.budget;
    report_["excess_share"] = budget.has_stall_floor
                                  ? Report((1 - share) * budget.compute_unexplained_fraction())
                                  : Report{};
    report_["latency_budget"] = is_single_machine_ ? budget.describe_budget() : Report{};
  }

  void add_counts() {
    const std::uint64_t new_count = total_.get_sent_count(Action::kNew);
    const std::uint64_t accepted_count = total_.combine_latencies().accept.count_samples();
    report_["sent_count"] = total_.count_sent_requests();
    report_["sent_by_action"] = {{"new", new_count},
                                 {"cancel", total_.get_sent_count(Action::kCancel)},
                                 {"replace", total_.get_sent_count(Action::kReplace)}};
    report_["accepted_count"] = accepted_count;
    report_["accepted_share"] = compute_ratio(accepted_count, new_count);
    report_["trade_report_count"] = total_.execution_count;
    report_["unanswered_count"] = statistics_.unanswered_count;
    report_["unavailable_count"] = total_.count_unavailable_requests();
    report_["unsent_count"] = total_.unsent_count;
    report_["resolved_count"] = total_.resolved_count;
    report_["rejected_by_reason"] = Report::object();
    for (const auto& [reason, count] : total_.reject_counts) {
      report_["rejected_by_reason"][ouch::get_reject_reason_name(reason)] = count;
    }
    report_["disconnects_by_cause"] = statistics_.disconnect_counts;
    report_["orders_per_send_call"] = compute_ratio(
        statistics_.sum_periods({}, kNever).count_sent_requests(), statistics_.send_call_count);
    report_["violation_count"] = run_.load.check.violation_count;
    report_["wrong_refusal_count"] = run_.load.check.wrong_refusal_count;
    report_["check"] = nlohmann::json(run_.load.check);
  }

  void add_faults() {
    report_["faults"] = Report::array();
    for (const FaultOutcome& fault : run_.faults) {
      const PeriodStatistics sum = statistics_.sum_periods(fault.start_time, fault.end_time);
      report_["faults"].push_back({
          {"name", fault.name},
          {"fired", fault.has_fired()},
          {"recovered", fault.is_recovered},
          {"recovery_ms",
           to_milliseconds(statistics_.compute_recovery_time(fault.start_time, fault.end_time))},
          {"start_second", to_seconds(fault.start_time - start_time_)},
          {"end_second", to_seconds(fault.end_time - start_time_)},
          {"unaffected", describe_latencies(sum.uninterrupted)},
          {"evidence", fault.evidence},
      });
    }
  }

  /// Returns the time from the end of `surge` to the first 500 ms of normal service, or null.
  [[nodiscard]] Report measure_surge_recovery(const Surge& surge, Duration round_trip_limit) const {
    constexpr Duration kNormalDuration = 500ms;
    RunTime normal_time = surge.end_time;
    for (RunTime time = surge.end_time; time < end_time_; time += kPeriod) {
      const PeriodStatistics period = statistics_.sum_periods(time, time + kPeriod);
      if (period.count_unavailable_requests() > 0 ||
          period.combine_latencies().round_trip.compute_quantile(0.99) > round_trip_limit) {
        normal_time = time + kPeriod;
      } else if (time + kPeriod - normal_time >= kNormalDuration) {
        return to_milliseconds(normal_time - surge.end_time);
      }
    }
    return nullptr;
  }

  void add_surge() {
    const auto& surge = run_.options.workload.rates.surge;
    if (!surge) {
      return;
    }
    const PeriodStatistics before = statistics_.sum_periods(start_time_, surge->start_time);
    const PeriodStatistics during = statistics_.sum_periods(surge->start_time, surge->end_time);
    const Duration duration = surge->end_time - surge->start_time;
    const Duration base_round_trip = before.combine_latencies().round_trip.compute_quantile(0.99);
    const double orders_per_accept = compute_ratio(
        before.count_sent_requests(), before.combine_latencies().accept.count_samples());
    const double accept_rate = compute_rate(during.received_accept_count, duration);
    report_["surge"] = {
        {"offered_per_second",
         compute_rate(during.count_sent_requests() + during.unsent_count, duration)},
        {"accepted_per_second", accept_rate},
        {"goodput_per_second", std::round(accept_rate * orders_per_accept)},
        {"unavailable_count", during.count_unavailable_requests()},
        {"recovery_ms",
         measure_surge_recovery(*surge, std::max(2 * base_round_trip, get_round_trip_limit()))},
    };
    report_["surge"].update(describe_latencies(during.combine_latencies()));
  }

  void add_seconds() {
    Report seconds;
    for (RunTime time = start_time_; time < end_time_; time += 1s) {
      const PeriodStatistics sum = statistics_.sum_periods(time, time + 1s);
      const Latencies latencies = sum.combine_latencies();
      seconds.push_back({{"second", seconds.size()},
                         {"sent_count", sum.count_sent_requests()},
                         {"accepted_count", latencies.accept.count_samples()},
                         {"trade_report_count", sum.execution_count},
                         {"unavailable_count", sum.count_unavailable_requests()},
                         {"outage_ms", to_milliseconds(sum.get_outage_span())}});
      seconds.back().update(describe_latencies(latencies));
    }
    report_["worst_second"] = find_worst_entry(seconds);
    report_["seconds"] = std::move(seconds);
  }

  void add_gateways() {
    Report gateways;
    for (const Latencies& latencies : statistics_.gateways) {
      gateways.push_back(
          {{"gateway", gateways.size()}, {"accepted_count", latencies.accept.count_samples()}});
      gateways.back().update(describe_latencies(latencies));
    }
    report_["worst_gateway"] = find_worst_entry(gateways);
    report_["gateways"] = std::move(gateways);
  }

  void add_nodes() {
    std::uint64_t view_change_count = 0;
    std::uint64_t checkpoint_count = 0;
    Report nodes;
    for (std::size_t index = 0; index < run_.nodes.size(); ++index) {
      const NodeRecord& record = run_.nodes[index];
      const NodeId node_id = run_.deployment.nodes[index].id;
      view_change_count += record.view_change_count;
      checkpoint_count += record.checkpoint_count;
      Report node{{"name", format_node_name(node_id)},
                  {"role", get_role_name(node_id.role)},
                  {"state", record.last_status.state},
                  {"peak_resident_bytes", record.peak_resident_bytes}};
      for (const Trend& trend : kTrends) {
        const SampleSeries& series = record.*trend.series;
        node[trend.name] = {{"start", series.compute_start_median()},
                            {"end", series.compute_end_median()},
                            {"growing", series.has_growth(trend.tolerance)}};
      }
      node["metrics"] = record.last_status.metrics;
      nodes.push_back(std::move(node));
    }
    report_["view_change_count"] = view_change_count;
    report_["checkpoint_count"] = checkpoint_count;
    report_["nodes"] = std::move(nodes);
  }

  const RunRecord& run_;
  const LoadStatistics& statistics_;
  RunTime start_time_;
  RunTime end_time_;
  PeriodStatistics total_;
  bool is_single_machine_;
  Report report_;
};

}  // namespace

Report build_report(const RunRecord& run) { return ReportBuilder{run}.assemble_report(); }

}  // namespace kestrel::bench
