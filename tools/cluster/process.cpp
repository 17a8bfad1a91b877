#include "cluster/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <mutex>
#include <system_error>

#include "config/whole_file.h"

/// glibc's alias of clone. ThreadSanitizer intercepts clone as if it were fork, which with CLONE_VM
/// corrupts its state in the parent.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace kestrel {
namespace {

constexpr int kFirstInheritedDescriptor = 3;

/// Shared between the parent and the child, which runs in the parent's memory until exec.
struct ChildState {
  std::vector<const char*> arguments;
  const char* pid_path = nullptr;
  int input_descriptor = -1;
  int log_descriptor = -1;
  cpu_set_t cpus{};
  bool keep_session = false;
  bool is_already_running = false;  // Set by the child.
  int error_number = 0;             // Set by the child.
};

/// Returns only on failure. Makes system calls only: other threads of the parent may hold locks.
void execute_child(ChildState& state) {
  if ((state.keep_session ? setpgid(0, 0) : setsid()) < 0 ||
      dup2(state.input_descriptor, STDIN_FILENO) < 0 ||
      dup2(state.log_descriptor, STDOUT_FILENO) < 0 ||
      dup2(state.log_descriptor, STDERR_FILENO) < 0 ||
      close_range(kFirstInheritedDescriptor, ~0U, CLOSE_RANGE_CLOEXEC) != 0) {
    return;
  }
  const int pid_descriptor = open(state.pid_path, O_WRONLY | O_CREAT, 0644);
  if (pid_descriptor < 0) {
    return;
  }
  const struct flock lock{.l_type = F_WRLCK};
  if (fcntl(pid_descriptor, F_SETLK, &lock) != 0) {
    state.is_already_running = errno == EAGAIN || errno == EACCES;
    return;
  }
  if (CPU_COUNT(&state.cpus) > 0 && sched_setaffinity(0, sizeof(state.cpus), &state.cpus) != 0) {
    return;
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execv(state.arguments[0], const_cast<char* const*>(state.arguments.data()));
}

int run_child(void* context) {
  auto& state = *static_cast<ChildState*>(context);
  execute_child(state);
  state.error_number = errno;
  return EXIT_FAILURE;
}

/// Returns after the child's exec or exit. posix_spawn cannot take a lock in the child, and fork
/// would stall a load generator's threads while it copies their page tables.
pid_t clone_child(ChildState& state) {
  std::vector<std::byte> stack(256 << 10);
  const pid_t pid =
      __clone(run_child, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &state);
  if (pid < 0) {
    state.error_number = errno;
  } else if (state.error_number != 0) {
    waitpid(pid, nullptr, 0);
  }
  return pid;
}

/// Closing any descriptor of a file releases a process's POSIX lock on it. A child must therefore
/// not inherit one that another thread has open, because exec would close it.
std::mutex pid_file_mutex;

std::optional<pid_t> find_lock_owner(const std::filesystem::path& pid_path) {
  const std::scoped_lock guard{pid_file_mutex};
  const auto stream = open_stream(pid_path, "re");
  struct flock lock{.l_type = F_WRLCK};
  if (!stream || fcntl(fileno(stream->get()), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  return lock.l_pid;
}

}  // namespace

Result<> spawn_process(const SpawnOptions& options) {
  std::error_code ignored_error;  // Opening the files reports the cause.
  std::filesystem::create_directories(options.pid_path.parent_path(), ignored_error);
  std::filesystem::create_directories(options.log_path.parent_path(), ignored_error);
  const auto log = open_stream(options.log_path, "ae");
  KESTREL_RETURN_IF_ERROR(log);
  const auto null_device = open_stream("/dev/null", "re");
  KESTREL_RETURN_IF_ERROR(null_device);

  ChildState state{.pid_path = options.pid_path.c_str(), .log_descriptor = fileno(log->get())};
  state.input_descriptor =
      options.input_descriptor < 0 ? fileno(null_device->get()) : options.input_descriptor;
  for (const std::string& argument : options.arguments) {
    state.arguments.push_back(argument.c_str());
  }
  state.arguments.push_back(nullptr);
  state.keep_session = options.keep_session;
  for (const int cpu : options.cpus) {
    CPU_SET(cpu, &state.cpus);
  }

  const std::scoped_lock guard{pid_file_mutex};
  const pid_t pid = clone_child(state);
  if (state.error_number == 0) {
    std::ofstream{options.pid_path} << pid << '\n';  // For operators only.
  } else if (!state.is_already_running) {
    return make_error("cannot start {} with pid file {}: {}", options.arguments[0],
                      options.pid_path.string(),
                      std::generic_category().message(state.error_number));
  }
  return {};
}

std::optional<Process> Process::find(const std::filesystem::path& pid_path) {
  const auto pid = find_lock_owner(pid_path);
  if (!pid) {
    return std::nullopt;
  }
  Process process{*pid, static_cast<int>(syscall(SYS_pidfd_open, *pid, 0))};
  // If the pid still owns the lock, it was not reused before pidfd_open.
  if (find_lock_owner(pid_path) != pid) {
    return std::nullopt;
  }
  return process;
}

bool Process::is_exiting() const {
  const std::filesystem::path directory = fmt::format("/proc/{}", pid_);
  constexpr std::string_view kPendingField = "\nShdPnd:";
  const std::string status = read_whole_file(directory / "status").value_or("");
  const std::size_t offset = status.find(kPendingField);
  const std::uint64_t pending_mask =
      offset == std::string::npos
          ? 0
          : std::strtoull(&status[offset + kPendingField.size()], nullptr, 16);
  // The link disappears when the main thread releases its address space.
  std::error_code error;
  std::ignore = std::filesystem::read_symlink(directory / "exe", error);
  return (pending_mask >> (SIGKILL - 1) & 1) != 0 || error == std::errc::no_such_file_or_directory;
}

Result<> Process::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    return make_errno_error("cannot send signal {} to pid {}", signal_number, pid_);
  }
  return {};
}

bool Process::wait_for_exit(MonotonicTime deadline) const {
  pollfd entry{.fd = descriptor_.get(), .events = POLLIN};
  int ready_count = 0;
  do {
    const Duration timeout = std::max(deadline - read_clocks().monotonic, Duration{});
    ready_count = poll(&entry, 1, static_cast<int>(timeout / 1ms));
  } while (ready_count < 0 && errno == EINTR);
  siginfo_t exit_info{};
  waitid(P_PIDFD, descriptor_.get(), &exit_info, WEXITED | WNOHANG);
  return ready_count > 0;
}

}  // namespace kestrel
