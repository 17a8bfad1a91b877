#pragma once

#include <sys/types.h>

#include "bench/load_control.h"
#include "bench/load_plan.h"
#include "bench/load_result.h"
#include "core/file_descriptor.h"
#include "core/result.h"

namespace kestrel::bench {

struct LoadTask {
  const BenchOptions& options;
  const Deployment& deployment;
  const Genesis& genesis;
  const LoadControl& control;
  ReportTimes& report_times;
  std::span<ThreadPlan> plans;
  std::span<ThreadProgress> progress;  // Parallel to `plans`.
  std::filesystem::path history_directory;
  bool has_other_clients = false;
  std::size_t deferred_bytes = 0;  // This task's part of LoadPlan::deferred_bytes.
  std::size_t lag_bytes = 0;       // Likewise.
};

/// A child process that runs load threads and a checker of their accounts. It ends with its parent.
/// Separate processes keep each one within the descriptor limit, and keep the parent's fork calls,
/// which restart nodes, from stalling the load threads.
class LoadProcess {
 public:
  LoadProcess() = default;
  LoadProcess(const LoadProcess&) = delete;
  LoadProcess& operator=(const LoadProcess&) = delete;
  ~LoadProcess();

  /// Forks, so the caller must be the only thread of its process.
  [[nodiscard]] Result<> start_task(const LoadTask& task);
  [[nodiscard]] bool has_exited() const;
  /// Call after the process has exited.
  [[nodiscard]] Result<LoadResult> read_result() const;

 private:
  [[noreturn]] void run_child(const LoadTask& task) const noexcept;
  [[nodiscard]] std::string get_result_path() const;

  pid_t pid_ = -1;
  FileDescriptor result_file_;
};

}  // namespace kestrel::bench
