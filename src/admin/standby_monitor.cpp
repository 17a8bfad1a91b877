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
      timeout_{deployment.standby.timeout},
      client_{deployment, kPollTimeout},
      failure_gauge_{failure_gauge},
      thread_{std::bind_front(&StandbyMonitor::poll_standby, this)} {}

std::optional<Result<>> StandbyMonitor::check_is_current(MonotonicTime start_time) {
  return check_progress(
      start_time, [&](const StandbyProgress& progress) { return progress.check_lag(timeout_); });
}

std::optional<Result<>> StandbyMonitor::check_has_synced(Sequence sequence,
                                                         MonotonicTime start_time) {
  return check_progress(start_time, [&](const StandbyProgress& progress) -> Result<> {
    if (progress.synced_sequence < sequence) {
      return make_error("the standby has synced sequence {}, not {}", progress.synced_sequence,
                        sequence);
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
  while (!stop_token.stop_requested()) {
    const MonotonicTime poll_time = read_clocks().monotonic;
    auto progress = client_.fetch_progress().and_then([&](const StandbyProgress& answer) {
      return answer.check_genesis(genesis_).map([&] { return answer; });
    });
    failure_gauge_.set(progress && progress->check_lag(timeout_) ? 0 : 1);
    std::unique_lock lock{mutex_};
    poll_time_ = poll_time;
    progress_ = std::move(progress);
    condition_.wait_for(lock, stop_token, kMinInterval, [] { return false; });
    condition_.wait_for(lock, stop_token, kIdleInterval,
                        [&] { return std::exchange(is_poll_requested_, false); });
  }
}

}  // namespace kestrel::admin
