#include "admin/standby_monitor.h"

#include <utility>

#include "config/setting.h"

namespace kestrel::admin {
namespace {

constexpr Duration kIdleInterval = 1s;
constexpr Duration kMinInterval = 2ms;
constexpr Duration kPollTimeout = 2s;

}  // namespace

StandbyMonitor::StandbyMonitor(const Deployment& deployment, const Genesis& genesis,
                               Metric& failure_gauge)
    : genesis_{genesis},
      files_{summarize_files(deployment)},
      timeout_{deployment.standby.timeout},
      client_{deployment, kPollTimeout},
      failure_gauge_{failure_gauge},
      thread_{std::bind_front(&StandbyMonitor::poll_standby, this)} {}

std::optional<Result<>> StandbyMonitor::check_is_current(MonotonicTime start_time) {
  return check_progress(
      start_time, [&](const StandbyProgress& progress) { return progress.check_lag(timeout_); });
}

std::optional<Result<>> StandbyMonitor::check_has_synced(const ActionPosition& position,
                                                         MonotonicTime start_time) {
  return check_progress(start_time, [&](const StandbyProgress& progress) -> Result<> {
    if (progress.synced_sequence < position.sequence) {
      return make_error("the standby has synced sequence {}, not {}", progress.synced_sequence,
                        position.sequence);
    }
    const auto file = progress.audit_file_sizes.find(position.audit_file_name);
    if (file == progress.audit_file_sizes.end() || file->second < position.audit_file_size) {
      return make_error("the standby has not copied the audit file {} through byte {}",
                        position.audit_file_name, position.audit_file_size);
    }
    return {};
  });
}

std::optional<Result<>> StandbyMonitor::check_progress(
    MonotonicTime start_time, const std::function<Result<>(const StandbyProgress&)>& check) {
  const std::scoped_lock lock{mutex_};
  Result<> result = poll_time_ < start_time ? make_error("the standby has not answered within {}",
                                                         format_config_duration(timeout_))
                                            : progress_.and_then(check);
  if (result || read_clocks().monotonic >= start_time + timeout_) {
    return result;
  }
  is_poll_requested_ = true;
  condition_.notify_one();
  return std::nullopt;
}

void StandbyMonitor::poll_standby(const std::stop_token& stop_token) {
  for (bool is_awaited = false; !stop_token.stop_requested();) {
    const MonotonicTime poll_time = read_clocks().monotonic;
    auto progress = client_.fetch_progress(is_awaited).and_then([&](const StandbyProgress& answer) {
      return answer.check_genesis(genesis_)
          .and_then([&] { return answer.files.check_supports(files_); })
          .map([&] { return answer; });
    });
    failure_gauge_.set(
        progress && progress->check_lag(timeout_) && progress->files.check_is_current(files_) ? 0
                                                                                              : 1);
    std::unique_lock lock{mutex_};
    poll_time_ = poll_time;
    progress_ = std::move(progress);
    condition_.wait_for(lock, stop_token, kMinInterval, [] { return false; });
    is_awaited = condition_.wait_for(lock, stop_token, kIdleInterval,
                                     [&] { return std::exchange(is_poll_requested_, false); });
  }
}

}  // namespace kestrel::admin
