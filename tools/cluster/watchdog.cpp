#include "cluster/watchdog.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

namespace kestrel {

Result<std::shared_ptr<Watchdog>> Watchdog::start(SpawnOptions options) {
  if (const auto process = Process::find(options.pid_path)) {
    return make_error("the cluster already has a watchdog, pid {}", process->get_pid());
  }
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_errno_error("cannot create the pipe of the watchdog");
  }
  const auto [read_descriptor, write_descriptor] = descriptors;
  options.input_descriptor = read_descriptor;
  const auto result = spawn_process(options);
  close(read_descriptor);
  auto watchdog = std::make_shared<Watchdog>(write_descriptor, Process::find(options.pid_path));
  KESTREL_RETURN_IF_ERROR(result);
  return watchdog;
}

Watchdog::~Watchdog() {
  pipe_descriptor_ = FileDescriptor{};
  if (process_) {
    std::ignore = process_->wait_for_exit(read_clocks().monotonic + 60s);
  }
}

}  // namespace kestrel
