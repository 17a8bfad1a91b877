#pragma once

#include <memory>

#include "cluster/process.h"

namespace kestrel {

/// A process whose standard input reaches its end when this object is destroyed or this process
/// dies. PR_SET_PDEATHSIG is no substitute: it fires when the spawning thread exits, and it removes
/// no files.
class Watchdog {
 public:
  [[nodiscard]] static Result<std::shared_ptr<Watchdog>> start(SpawnOptions options);

  Watchdog(int pipe_descriptor, std::optional<Process> process)
      : pipe_descriptor_{pipe_descriptor}, process_{std::move(process)} {}
  /// Waits until the watchdog process has finished its cleanup.
  ~Watchdog();

 private:
  FileDescriptor pipe_descriptor_;
  std::optional<Process> process_;
};

}  // namespace kestrel
