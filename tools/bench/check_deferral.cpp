#include "bench/check_deferral.h"

#include <fstream>

#include "checker/log_feeder.h"

namespace kestrel::bench {
namespace {

namespace fs = std::filesystem;

/// Below this rate the checker takes less than 0.6 CPUs.
constexpr double kMinDeferredRate = 1e6;
constexpr double kBacklogBytesPerRequest = 150;
/// The engines' logs stay on disk until they are checked, beside the journals and the feed.
constexpr double kDiskBytesPerRequest = 110;
/// After `disk-stall`, the nodes' backlogs take the checker's CPUs for about as long as the stall.
constexpr double kMaxLagSeconds = 10;
constexpr double kMaxMemoryShare = 0.6;

/// Returns MemAvailable, or the lowest limit of this process's control groups if that is less.
std::uint64_t measure_available_memory() {
  std::uint64_t kibibytes = 0;
  std::ifstream memory_file{"/proc/meminfo"};
  for (std::string key;
       memory_file >> key && !(key == "MemAvailable:" && memory_file >> kibibytes);) {
  }
  std::uint64_t byte_count = kibibytes << 10;
  const auto apply_limit = [&](const fs::path& path) {
    if (std::uint64_t limit = 0; std::ifstream{path} >> limit) {
      byte_count = std::min(byte_count, limit);
    }
  };
  apply_limit("/sys/fs/cgroup/memory/memory.limit_in_bytes");
  std::ifstream group_file{"/proc/self/cgroup"};
  for (std::string line; std::getline(group_file, line);) {
    if (line.starts_with("0::")) {
      fs::path directory = "/sys/fs/cgroup";
      for (const fs::path& name : fs::path{line.substr(3)}) {
        directory /= name.relative_path();
        apply_limit(directory / "memory.max");
      }
    }
  }
  return byte_count;
}

Result<> check_capacity(const fs::path& directory, double request_count) {
  const double memory_bytes = request_count * kBacklogBytesPerRequest / kMaxMemoryShare;
  const double disk_bytes = request_count * kDiskBytesPerRequest;
  std::error_code error;
  const fs::path parent = fs::absolute(directory, error).parent_path();
  if (memory_bytes > static_cast<double>(measure_available_memory()) ||
      disk_bytes > static_cast<double>(fs::space(parent, error).available)) {
    return make_error("{:.0f} requests need {:.1f} GB of free memory and {:.1f} GB on disk",
                      request_count, memory_bytes / 1e9, disk_bytes / 1e9);
  }
  return {};
}

/// A fault can delete unread logs and extend the load, and a stress workload's volume is unknown.
bool supports_deferral(const BenchOptions& options) {
  return options.faults.empty() && !options.has_stress();
}

/// A trace's duration is unknown when the CPUs are placed, so it counts as 1 s.
bool prefers_deferral(const BenchOptions& options, double request_count) {
  const Duration duration = options.trace_directory.empty() ? options.workload.end_time : 1s;
  return options.check_time == CheckTime::kAfter ||
         (options.check_time == CheckTime::kAuto && supports_deferral(options) &&
          request_count >= kMinDeferredRate * to_seconds(duration));
}

/// Returns 0 unless `path` is a regular file. A pipe can be read only once.
double count_lines(const fs::path& path) {
  double line_count = 0;
  if (std::error_code error; fs::is_regular_file(path, error)) {
    for (std::ifstream file{path};
         file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');) {
      ++line_count;
    }
  }
  return line_count;
}

}  // namespace

bool will_defer_check(const BenchOptions& options, const fs::path& directory) {
  const WorkloadConfig& workload = options.workload;
  const double request_count = options.trace_directory.empty()
                                   ? workload.rates.estimate_request_count(workload.end_time)
                                   : count_lines(options.trace_directory / "orders.csv");
  return prefers_deferral(options, request_count) && check_capacity(directory, request_count);
}

Result<std::size_t> choose_deferred_bytes(const BenchOptions& options, const Deployment& deployment,
                                          const LoadPlan& plan) {
  const bool is_required = options.check_time == CheckTime::kAfter;
  const bool has_local_logs = options.config_path.empty() || history::are_logs_local(deployment);
  if (is_required && !(has_local_logs && supports_deferral(options))) {
    return make_error(
        "--check after excludes --fault, --noisy-client, --workload with stress accounts, and "
        "--config with logs on another host");
  }
  if (!has_local_logs || !prefers_deferral(options, plan.request_count) ||
      (!is_required && !plan.threads.front().cpu)) {
    return 0;
  }
  if (const Result<> capacity = check_capacity(deployment.get_directory(), plan.request_count);
      !capacity) {
    if (is_required) {
      return make_error("--check after: {}", capacity.error().message);
    }
    fmt::print(stderr, "checking during the load, because otherwise {}\n",
               capacity.error().message);
    return 0;
  }
  // Each account also has a login, a restatement and a balance query.
  constexpr double kRequestsPerLogin = 2;
  const double login_count = kRequestsPerLogin * static_cast<double>(plan.account_count);
  return static_cast<std::size_t>((plan.request_count + login_count) * kBacklogBytesPerRequest);
}

std::size_t choose_lag_bytes(const BenchOptions& options, const LoadPlan& plan) {
  const double rate = plan.request_count / to_seconds(std::max<Duration>(plan.end_time, 1s));
  if (rate < kMinDeferredRate || !plan.threads.front().cpu || !options.config_path.empty()) {
    return 0;
  }
  return std::min(static_cast<std::size_t>(rate * kMaxLagSeconds * kBacklogBytesPerRequest),
                  measure_available_memory() / 4);
}

}  // namespace kestrel::bench
