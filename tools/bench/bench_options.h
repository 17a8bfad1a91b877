#pragma once

#include <filesystem>
#include <string>

#include "bench/workload_shape.h"
#include "cluster/cluster_options.h"

namespace kestrel::bench {

inline constexpr std::size_t kMaxThreadCount = 256;

enum class SessionMode : std::uint8_t { kBroker, kPerAccount };

/// When the checker runs, relative to the load.
enum class CheckTime : std::uint8_t { kAuto, kDuring, kAfter };

/// One of `count` generators that divide the logins and the rate equally.
struct Shard {
  std::size_t index = 0;
  std::size_t count = 1;
};

/// Validated options of one run. README.md describes them.
struct BenchOptions {
  ClusterOptions cluster;
  std::filesystem::path config_path;        // Selects a running cluster instead of `cluster`.
  std::filesystem::path cluster_directory;  // Kept after the run. If empty, a temporary one.
  std::filesystem::path trace_directory;
  std::filesystem::path history_directory;
  WorkloadConfig workload;  // Its rates are those of this shard.
  RunTime warmup{};         // A multiple of LoadStatistics::kPeriod.
  Duration batch_delay{};
  std::optional<std::size_t> thread_count;
  SessionMode session_mode = SessionMode::kBroker;
  CheckTime check_time = CheckTime::kAuto;
  bool allows_real_accounts = false;
  bool has_noisy_client = false;
  bool skips_feed = false;
  Shard shard;
  std::vector<std::string> faults;

  [[nodiscard]] bool has_stress() const {
    return has_noisy_client || workload.shape.stress.kind != StressKind::kNone;
  }
};

}  // namespace kestrel::bench
