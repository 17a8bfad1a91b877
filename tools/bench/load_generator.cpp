#include "bench/load_generator.h"

#include <sys/mman.h>

#include "io/socket.h"

namespace kestrel::bench {
namespace {

constexpr Duration kLoginTimeout = 60s;
constexpr Duration kReplyTimeout = 20s;
constexpr Duration kStartDelay = 20ms;  // Lets every thread see the start time before it arrives.
/// A resting order's execution answers no request, so it may arrive after the last reply. In this
/// time its trade report reaches the journal, and Phase::kDelivery then waits for it.
constexpr Duration kExecutionDelay = 300ms;

Result<std::size_t> count_threads_per_process(std::span<const ThreadPlan> plans) {
  constexpr std::size_t kReservedDescriptorCount = 512;  // For journals, traces and histories.
  const std::size_t limit = raise_descriptor_limit();
  std::size_t login_count = 1;
  for (const ThreadPlan& plan : plans) {
    login_count = std::max(login_count, plan.logins.size());
  }
  if (login_count + kReservedDescriptorCount > limit) {
    return make_error(
        "a load thread has {} sessions, but a process may open only {} descriptors; "
        "raise --threads",
        login_count, limit);
  }
  return (limit - kReservedDescriptorCount) / login_count;
}

}  // namespace

Result<> LoadGenerator::start_processes(LoadPlan& plan, const BenchOptions& options,
                                        const Deployment& deployment, const Genesis& genesis) {
  const std::span<ThreadPlan> plans = plan.threads;
  KESTREL_RETURN_IF_ERROR(map_shared_state(plans.size()));
  const auto max_thread_count = count_threads_per_process(plans);
  KESTREL_RETURN_IF_ERROR(max_thread_count);
  const bool has_several_processes = plans.size() > *max_thread_count;
  for (std::size_t offset = 0; offset < plans.size(); offset += *max_thread_count) {
    const std::size_t thread_count = std::min(*max_thread_count, plans.size() - offset);
    LoadTask task{.options = options,
                  .deployment = deployment,
                  .genesis = genesis,
                  .control = state_->control,
                  .report_times = state_->report_times,
                  .plans = plans.subspan(offset, thread_count),
                  .progress = progress_.subspan(offset, thread_count),
                  .history_directory = options.history_directory,
                  .has_other_clients = has_several_processes || !options.config_path.empty(),
                  .deferred_bytes = plan.deferred_bytes * thread_count / plans.size(),
                  .lag_bytes = plan.lag_bytes * thread_count / plans.size()};
    if (has_several_processes && !task.history_directory.empty()) {
      task.history_directory /= fmt::format("process-{}", processes_.size());
    }
    KESTREL_RETURN_IF_ERROR(processes_.emplace_back().start_task(task));
  }
  if (!wait_for_phase(Phase::kPrepare, kNever)) {
    return make_error("{}", is_interrupted() ? "interrupted" : "a load process has exited");
  }
  return {};
}

Result<> LoadGenerator::log_in() {
  if (!run_phase(Phase::kLogin, kLoginTimeout)) {
    return is_interrupted()
               ? make_error("interrupted")
               : make_error("not every account logged in (timeout: {} s)", kLoginTimeout / 1s);
  }
  return {};
}

void LoadGenerator::start_load(RunTime end_time) {
  const ClockReading now = read_clocks();
  state_->control.start_time = {now.monotonic + kStartDelay, now.wall + kStartDelay};
  state_->control.end_time = end_time;
  state_->control.phase = Phase::kLoad;
}

void LoadGenerator::finish_load(RunTime end_time) {
  state_->control.end_time = end_time;
  run_phase(Phase::kLoad, kNever);
}

Result<LoadResult> LoadGenerator::collect_result() {
  const bool is_drained = run_phase(Phase::kDrain, kReplyTimeout);
  sleep_unless_interrupted(kExecutionDelay);
  run_phase(Phase::kCheck, kNever);
  if (is_drained) {
    run_phase(Phase::kDelivery, kReplyTimeout);
  }
  run_phase(Phase::kAudit, kReplyTimeout);
  state_->control.phase = Phase::kStop;
  wait_until([&] { return std::ranges::all_of(processes_, &LoadProcess::has_exited); }, kNever);
  if (is_interrupted()) {
    return make_error("interrupted");
  }

  auto total = processes_.front().read_result();
  for (processes_.pop_front(); total && !processes_.empty(); processes_.pop_front()) {
    const auto result = processes_.front().read_result();
    KESTREL_RETURN_IF_ERROR(result);
    total->statistics.merge_statistics(result->statistics);
    total->check.merge_result(result->check);
    total->unrecovered_account_count += result->unrecovered_account_count;
  }
  return total;
}

RunTime LoadGenerator::get_run_time() const {
  return std::chrono::steady_clock::now() - state_->control.start_time.monotonic;
}

void LoadGenerator::move_sessions(std::size_t stride) {
  state_->control.move_stride = stride;
  ++state_->control.move_count;
}

RunTime LoadGenerator::get_accepted_time(std::size_t gateway_index) const {
  RunTime time{};
  for (const ThreadProgress& progress : progress_) {
    time = std::max(time, progress.accepted_times.at(gateway_index).load());
  }
  return time;
}

bool LoadGenerator::are_accounts_ready() const {
  return std::ranges::all_of(progress_, [&](const ThreadProgress& progress) {
    return progress.ready_move_count == state_->control.move_count;
  });
}

bool LoadGenerator::is_phase_complete(Phase phase) const {
  return std::ranges::all_of(
      progress_, [&](const ThreadProgress& progress) { return progress.completed_phase >= phase; });
}

Result<> LoadGenerator::map_shared_state(std::size_t thread_count) {
  void* address = ::mmap(nullptr, sizeof(SharedLoadState), PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map {} bytes of shared memory", sizeof(SharedLoadState));
  }
  state_.reset(new (address) SharedLoadState,
               [](SharedLoadState* state) { ::munmap(state, sizeof(*state)); });
  progress_ = std::span{state_->threads}.first(thread_count);
  return {};
}

bool LoadGenerator::run_phase(Phase phase, Duration timeout) {
  state_->control.phase = phase;
  return wait_for_phase(phase, timeout);
}

bool LoadGenerator::wait_for_phase(Phase phase, Duration timeout) {
  const auto has_ended = [&] {
    return is_phase_complete(phase) || std::ranges::any_of(processes_, &LoadProcess::has_exited);
  };
  return wait_until(has_ended, timeout) && is_phase_complete(phase);
}

}  // namespace kestrel::bench
