#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/file_descriptor.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel {

struct SpawnOptions {
  std::vector<std::string> arguments;  // The first is the path of the executable.
  std::filesystem::path pid_path;
  std::filesystem::path log_path;  // Standard output and standard error are appended to it.
  std::vector<int> cpus;           // The affinity mask. If empty, that of the calling thread.
  int input_descriptor = -1;       // Standard input; /dev/null if negative.
  /// Linux schedules each session as a group (autogroup), and sched_yield hands over a CPU at once
  /// only within a group. Nodes that take turns on CPUs must therefore share a session.
  /// No other node may: a group's weight is divided among its CPUs, which then look idle.
  bool keep_session = false;
};

/// Starts a process in a new process group. It holds a POSIX lock on its pid file from before exec
/// until it exits. Starts nothing if another process holds that lock.
[[nodiscard]] Result<> spawn_process(const SpawnOptions& options);

/// A handle (pidfd) that never refers to another process, even if the pid is reused.
class Process {
 public:
  /// Returns the process that holds the lock on `pid_path`. The text of the file is not trusted.
  [[nodiscard]] static std::optional<Process> find(const std::filesystem::path& pid_path);

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  /// Returns whether it has got SIGKILL or has begun to exit. It keeps its lock until the kernel
  /// has freed its memory, which takes a large process seconds.
  [[nodiscard]] bool is_exiting() const;
  /// Succeeds also if the process has already exited.
  [[nodiscard]] Result<> send_signal(int signal_number) const;
  /// Returns false on timeout. Reaps the process if it is a child of the caller.
  [[nodiscard]] bool wait_for_exit(MonotonicTime deadline) const;

 private:
  Process(pid_t pid, int descriptor) : pid_{pid}, descriptor_{descriptor} {}

  pid_t pid_;
  FileDescriptor descriptor_;
};

}  // namespace kestrel
