#include "simulation/sweep.h"

#include <unistd.h>
#include <csignal>
#include <mutex>
#include <thread>
#include <vector>

namespace kestrel::simulation {
namespace {

thread_local std::string crash_message;

void report_crash(int signal_number) {
  std::ignore = ::write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

class Sweep {
 public:
  explicit Sweep(const SweepOptions& options) : options_{options} {}

  void run_seeds() {
    while (const auto seed = take_next_seed()) {
      crash_message = fmt::format("seed {}: crashed\n", *seed);
      add_result(*seed, run_simulation(*seed, options_.run));
    }
  }

  [[nodiscard]] const SweepResult& get_result() const { return result_; }

 private:
  std::optional<std::uint64_t> take_next_seed() {
    const std::lock_guard lock{mutex_};
    if (result_.seed_count > options_.last_seed - options_.first_seed ||
        result_.failed_seeds.size() >= options_.max_failure_count) {
      return std::nullopt;
    }
    return options_.first_seed + result_.seed_count++;
  }

  void add_result(std::uint64_t seed, const RunResult& run) {
    const std::lock_guard lock{mutex_};
    if (run.failure) {
      result_.failed_seeds.insert(seed);
      options_.on_failure(seed, *run.failure);
    }
    result_.traffic_digest += run.traffic_digest;
    for (const auto& [name, count] : run.coverage) {
      result_.coverage[name] += count;
    }
  }

  const SweepOptions& options_;
  std::mutex mutex_;
  SweepResult result_;
};

}  // namespace

SweepResult run_sweep(const SweepOptions& options) {
  std::signal(SIGABRT, report_crash);
  std::signal(SIGSEGV, report_crash);
  Sweep sweep{options};
  std::vector<std::jthread> threads(options.job_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread{&Sweep::run_seeds, &sweep};
  }
  threads.clear();
  return sweep.get_result();
}

}  // namespace kestrel::simulation
