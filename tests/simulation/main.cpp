#include <CLI/CLI.hpp>

#include "simulation/sweep.h"

namespace {

using namespace kestrel::simulation;

void add_options(CLI::App& app, SweepOptions& options) {
  using SeedRange = std::pair<std::uint64_t, std::uint64_t>;
  const auto set_seeds = [&options](const SeedRange& range) {
    if (range.first > range.second) {
      throw CLI::ValidationError{"--seeds", "FIRST must not exceed LAST"};
    }
    std::tie(options.first_seed, options.last_seed) = range;
  };
  const auto set_seed = [set_seeds](std::uint64_t seed) { set_seeds({seed, seed}); };
  const auto set_check = [&options](const std::string& name) {
    options.run.only_check =
        static_cast<Check>(std::ranges::find(kCheckNames, name) - kCheckNames.begin());
  };

  CLI::App& seeds = *app.add_option_group("Seeds")->require_option(1);
  CLI::Option* const seed =
      seeds.add_option_function<std::uint64_t>("--seed", set_seed, "Run one seed");
  seeds.add_option_function<SeedRange>("--seeds", set_seeds, "Run an inclusive range of seeds")
      ->delimiter(':')
      ->type_name("FIRST:LAST");
  app.add_option("--jobs", options.job_count, "Number of threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failing seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--large", options.run.is_large, "Run 100 gateways and 32 engines");
  app.add_flag("--fix", options.run.is_fix, "Run FIX clients through the adapter");
  app.add_flag("--old-rules", options.run.starts_with_old_rules,
               "Start with the previous release's rules, and upgrade in half of the runs");
  app.add_flag("--trace", options.run.is_tracing, "Print each event")->needs(seed);
  app.add_option_function<std::string>("--only", set_check,
                                       "Ignore the failures of all other checks")
      ->check(CLI::IsMember(std::vector<std::string>{kCheckNames.begin(), kCheckNames.end()}));
}

void print_failure(std::uint64_t seed, const std::string& failure) {
  fmt::print("seed {}: {}\n", seed, failure);
  std::fflush(stdout);
}

void print_result(const SweepResult& result) {
  if (result.seed_count > 1) {
    for (const auto& [name, count] : result.coverage) {
      fmt::print("{:>14} {}\n", count, name);
    }
  }

  fmt::print("{} of {} seeds failed; traffic digest {:016x}\n", result.failed_seeds.size(),
             result.seed_count, result.traffic_digest);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app{"Deterministic simulation of a Kestrel cluster under faults"};
  SweepOptions options{.on_failure = print_failure};
  add_options(app, options);
  CLI11_PARSE(app, argc, argv);

  const SweepResult result = run_sweep(options);
  print_result(result);
  if (result.failed_seeds.empty()) {
    return 0;
  }
  fmt::print("Replay: scripts/simulate --seed {}{}{}{} --trace\n", *result.failed_seeds.begin(),
             options.run.is_large ? " --large" : "", options.run.is_fix ? " --fix" : "",
             options.run.starts_with_old_rules ? " --old-rules" : "");
  return 1;
}
