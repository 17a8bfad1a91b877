#include "cli/bench_command.h"

#include <fmt/format.h>

#include <random>

#include "bench/bench.h"
#include "cli/cluster_command.h"

namespace kestrel {
namespace {

constexpr double kMaxRate = 1e9;
constexpr double kMaxSeconds = 86'400;

/// The command line before defaults that depend on other options are applied.
struct BenchArguments {
  bench::BenchOptions options;
  std::optional<double> rate;
  double duration_seconds = 10;
  std::optional<double> warmup_seconds;
  std::optional<std::uint64_t> seed;
  std::string workload_name = "standard";
  std::string session_mode = "broker";
  std::string check_time;
  std::vector<double> surge;
  std::vector<std::size_t> shard{0, 1};
  std::optional<std::uint16_t> batch_delay_us;
  std::filesystem::path init_directory;
  bool is_json = false;
};

/// Unlike CLI::Range, also rejects NaN.
Result<> check_range(const char* name, double value, double min, double max) {
  if (value >= min && value <= max) {
    return {};
  }
  return make_error("{} must be from {} to {}, not {}", name, min, max, value);
}

/// Rounds to the period of the statistics, so that no period lies on both sides of the result.
Duration round_to_period(double seconds) {
  constexpr Duration kPeriod = bench::LoadStatistics::kPeriod;
  return (from_seconds(seconds) + kPeriod / 2) / kPeriod * kPeriod;
}

Result<> add_surge(const BenchArguments& arguments, bench::BenchOptions& options) {
  if (arguments.surge.size() != 3) {
    return make_error("--surge must have the form RATE:START:SECONDS");
  }
  const double rate = arguments.surge[0];
  const double start_seconds = arguments.surge[1];
  const double length_seconds = arguments.surge[2];
  KESTREL_RETURN_IF_ERROR(check_range("RATE of --surge", rate, 1, kMaxRate));
  KESTREL_RETURN_IF_ERROR(
      check_range("START of --surge", start_seconds, 0.1, arguments.duration_seconds));
  KESTREL_RETURN_IF_ERROR(check_range("SECONDS of --surge", length_seconds, 0.1,
                                      arguments.duration_seconds - start_seconds));
  const Duration start_time = options.warmup + round_to_period(start_seconds);
  options.workload.rates.surge = {rate / static_cast<double>(options.shard.count), start_time,
                                  start_time + round_to_period(length_seconds)};
  return {};
}

Result<bench::BenchOptions> resolve_options(const BenchArguments& arguments) {
  bench::BenchOptions options = arguments.options;
  const double rate = arguments.rate.value_or(options.cluster.profile == "small" ? 5'000 : 300'000);
  const double warmup_seconds =
      arguments.warmup_seconds.value_or(options.trace_directory.empty() ? 2 : 0);
  KESTREL_RETURN_IF_ERROR(check_range("--rate", rate, 1, kMaxRate));
  KESTREL_RETURN_IF_ERROR(check_range("--duration", arguments.duration_seconds, 0.1, kMaxSeconds));
  KESTREL_RETURN_IF_ERROR(check_range("--warmup", warmup_seconds, 0, kMaxSeconds));
  const auto shape = bench::find_workload_shape(arguments.workload_name);
  KESTREL_RETURN_IF_ERROR(shape);
  options.shard = {arguments.shard.front(), arguments.shard.back()};
  if (arguments.shard.size() != 2 || options.shard.index >= options.shard.count ||
      options.shard.count > UINT16_MAX) {
    return make_error("--shard {}: expected I/N with 0 <= I < N <= {}",
                      fmt::join(arguments.shard, "/"), UINT16_MAX);
  }

  options.warmup = round_to_period(warmup_seconds);
  options.session_mode = arguments.session_mode == "broker" ? bench::SessionMode::kBroker
                                                            : bench::SessionMode::kPerAccount;
  if (!arguments.check_time.empty()) {
    options.check_time =
        arguments.check_time == "after" ? bench::CheckTime::kAfter : bench::CheckTime::kDuring;
  }
  options.workload = {.shape = *shape,
                      .rates = {rate / static_cast<double>(options.shard.count)},
                      .end_time = options.warmup + from_seconds(arguments.duration_seconds),
                      .seed = arguments.seed.value_or(std::random_device{}())};
  options.cluster.expected_rate = rate;
  // One send for each request would take more CPU than the cluster has; see journal/pacing.md.
  constexpr double kRatePerDelayMicrosecond = 15'000;
  const double default_delay_us =
      options.cluster.has_ring_clients ? 0 : options.workload.rates.rate / kRatePerDelayMicrosecond;
  options.batch_delay = 1us * arguments.batch_delay_us.value_or(default_delay_us);
  if (!arguments.surge.empty()) {
    KESTREL_RETURN_IF_ERROR(add_surge(arguments, options));
  }
  return options;
}

Result<> run_command(const BenchArguments& arguments) {
  const auto options = resolve_options(arguments);
  KESTREL_RETURN_IF_ERROR(options);
  if (!arguments.init_directory.empty()) {
    const auto deployment = bench::init_bench_cluster(*options, arguments.init_directory);
    KESTREL_RETURN_IF_ERROR(deployment);
    fmt::print("wrote {} for --seed {}\n", deployment->config_path.string(),
               options->workload.seed);
    return {};
  }

  const auto run = bench::run_bench(*options);
  KESTREL_RETURN_IF_ERROR(run);
  const bench::Report report = bench::build_report(*run);
  if (arguments.is_json) {
    fmt::print("{}\n", report.dump(-1, ' ', false, bench::Report::error_handler_t::replace));
  } else {
    fmt::print("{}\n{}", bench::format_report(report), history::format_result(run->load.check));
  }
  std::fflush(stdout);
  if (const std::vector<std::string> failures = report["failures"]; !failures.empty()) {
    return make_error("{}", fmt::join(failures, "\nerror: "));
  }
  return {};
}

void add_load_options(CLI::App& command, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  auto* trace =
      command.add_option("--trace", options.trace_directory, "Trace directory to replay")
          ->excludes("--accounts", "--account-count", "--instruments", "--instrument-count");
  command
      .add_option("--rate", arguments.rate,
                  "Orders per second; default: 5000 for small and --config, else 300000")
      ->excludes(trace);
  command.add_option("--duration", arguments.duration_seconds, "Measured seconds")
      ->capture_default_str()
      ->excludes(trace);
  command.add_option("--warmup", arguments.warmup_seconds,
                     "Unmeasured seconds at the start; default: 2, or 0 for a trace");
  command.add_option("--seed", arguments.seed, "Seed of data and faults; default: random");
  command
      .add_option("--workload", arguments.workload_name,
                  "standard, hot-account, hot-instrument, cancel-heavy, deep-book, net, at-limit, "
                  "large-books, huge-books or sweeps")
      ->excludes(trace);
  command.add_flag("--skip-feed", options.skips_feed,
                   "Neither receive nor check the market data feed");
  command
      .add_flag("--noisy-client", options.has_noisy_client,
                "Add a session that sends as fast as its gateway reads")
      ->excludes(trace);
  command
      .add_option("--surge", arguments.surge, "Send RATE orders/s for SECONDS from second START")
      ->option_text("RATE:START:SECONDS")
      ->delimiter(':')
      ->allow_extra_args(false)
      ->excludes(trace);
  command.add_option("--sessions", arguments.session_mode, "Which logins to use")
      ->check(CLI::IsMember({"broker", "per-account"}))
      ->capture_default_str();
  command
      .add_option("--check", arguments.check_time,
                  "Whether the checker runs during or after the load; default: after it from "
                  "1000000 orders/s, if the messages fit in memory")
      ->check(CLI::IsMember({"during", "after"}));
  command.add_option("--threads", options.thread_count, "Load threads; default: by free CPUs")
      ->check(CLI::Range(std::size_t{1}, bench::kMaxThreadCount));
  command.add_option("--batch-delay-us", arguments.batch_delay_us,
                     "Time for which a session collects requests for one send call; default: 1 for "
                     "each 15000 orders/s over TCP, and 0 on rings");
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  bench::BenchOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("bench", "Load a cluster, inject faults and check every answer");
  add_cluster_options(command, options.cluster);
  command.add_option("--directory", options.cluster_directory,
                     "Create the cluster here and keep its logs and journals");
  command
      .add_option("--init", arguments->init_directory,
                  "Only write a cluster directory for this load, for use with --config")
      ->excludes("--directory");
  const std::vector<CLI::Option*> cluster_options = command.get_options();
  auto* config = command.add_option("--config", options.config_path, "Use this running cluster");
  for (CLI::Option* option : cluster_options) {
    if (option != command.get_help_ptr() && !option->check_lname("profile") &&
        !option->check_lname("client-transport")) {
      config->excludes(option);
    }
  }
  command.add_option("--shard", arguments->shard, "Use part I, from 0, of the logins and the rate")
      ->option_text("I/N")
      ->delimiter('/')
      ->allow_extra_args(false)
      ->needs(config);
  command
      .add_flag("--yes", options.allows_real_accounts,
                "Trade also on accounts that are not test data")
      ->needs(config);
  add_load_options(command, *arguments);
  command.add_option("--fault", options.faults, "NAME, NAME+NAME or random; repeatable")
      ->allow_extra_args(false);
  command.add_option("--history", options.history_directory,
                     "Record a history for `kestrel verify`");
  command.add_flag("--json", arguments->is_json, "Print one JSON object");
  set_action(command, [arguments] { return run_command(*arguments); });
}

}  // namespace kestrel
