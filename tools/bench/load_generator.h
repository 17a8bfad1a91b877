#pragma once

#include <list>

#include "bench/load_process.h"

namespace kestrel::bench {

/// Runs the load processes through the phases of a run.
class LoadGenerator {
 public:
  /// Returns when the processes have their memory. The caller must be the only thread of its
  /// process.
  [[nodiscard]] Result<> start_processes(LoadPlan& plan, const BenchOptions& options,
                                         const Deployment& deployment, const Genesis& genesis);
  /// Returns when every account has logged in.
  [[nodiscard]] Result<> log_in();
  /// Sends the requests that are scheduled before `end_time`, which may be kNever for now.
  void start_load(RunTime end_time);
  /// Waits until the requests that are scheduled before `end_time` have been generated.
  void finish_load(RunTime end_time);
  /// Waits for all replies, audits the balances, stops the processes and merges their results.
  [[nodiscard]] Result<LoadResult> collect_result();

  // Any thread may call these after start_load.

  [[nodiscard]] const ReportTimes& get_report_times() const { return state_->report_times; }
  [[nodiscard]] RunTime get_run_time() const;
  /// Makes every `stride`th session log in at its next gateway.
  void move_sessions(std::size_t stride);
  /// Returns the latest scheduled time of an order that the gateway has acked.
  [[nodiscard]] RunTime get_accepted_time(std::size_t gateway_index) const;
  [[nodiscard]] bool are_accounts_ready() const;
  [[nodiscard]] bool is_phase_complete(Phase phase) const;

 private:
  [[nodiscard]] Result<> map_shared_state(std::size_t thread_count);
  /// Returns false if `phase` is not complete after `timeout`, or if a process has exited.
  bool wait_for_phase(Phase phase, Duration timeout);
  /// Starts `phase`, and waits for it.
  bool run_phase(Phase phase, Duration timeout);

  std::shared_ptr<SharedLoadState> state_;
  std::span<ThreadProgress> progress_;
  std::list<LoadProcess> processes_;
};

}  // namespace kestrel::bench
