#pragma once

#include <array>
#include <atomic>

#include "bench/bench_options.h"
#include "bench/report_times.h"

namespace kestrel::bench {

enum class Phase : std::uint8_t {
  kNone,
  kPrepare,   // Complete when the load process has its memory. The parent never sets it.
  kLogin,     // Complete when every account has logged in and reported its balance.
  kLoad,      // Complete when every request has been generated.
  kDrain,     // Complete when every request has its outcome.
  kCheck,     // Complete when the checker has caught up with the clients and the logs.
  kDelivery,  // Complete when the earlier trades' executions have arrived. Follows only a drain.
  kAudit,     // Complete when every account has reported its final balance.
  kStop,
};

/// Written by the parent process and read by all load threads.
struct LoadControl {
  std::atomic<Phase> phase{Phase::kLogin};
  ClockReading start_time;  // Set before Phase::kLoad.
  std::atomic<RunTime> end_time{kNever};
  /// Each increment of `move_count` moves every `move_stride`th session to its next gateway.
  std::atomic<std::size_t> move_stride{1};
  std::atomic<std::size_t> move_count{0};
};

/// Written by one load thread and read by the parent process.
struct alignas(64) ThreadProgress {
  std::atomic<Phase> completed_phase{Phase::kNone};
  /// The LoadControl::move_count that has been applied, or SIZE_MAX while an account is not ready.
  std::atomic<std::size_t> ready_move_count{SIZE_MAX};
  /// For each gateway, the latest scheduled time of an order that it has acked.
  std::array<std::atomic<RunTime>, kMaxGatewayCount> accepted_times{};
};

/// Mapped by the parent process and by every load process.
struct SharedLoadState {
  LoadControl control;
  ReportTimes report_times;
  std::array<ThreadProgress, kMaxThreadCount> threads;
};

}  // namespace kestrel::bench
