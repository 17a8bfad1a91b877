#include "io/send_scheduler.h"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr Duration kMinInterval = 4us;  // About one send. A shorter interval batches nothing.
constexpr Duration kMaxInterval = 1ms;
/// A longer send was preempted, or carried so many bytes that batching cannot help.
constexpr Duration kMaxSendDuration = 25us;

struct ClassSettings {
  double time_share;
  const char* gauge_name;
};

constexpr std::array<ClassSettings, 3> kClassSettings{{{0.35, "send_interval_critical"},
                                                       {0.35, "send_interval_response"},
                                                       {0.04, "send_interval_background"}}};

}  // namespace

SendScheduler::SendScheduler(std::size_t nodes_per_cpu, Metrics& metrics)
    : is_cpu_shared_{nodes_per_cpu > 1} {
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    const auto& [time_share, gauge_name] = kClassSettings[index];
    classes_[index] = {
        time_share / static_cast<double>(nodes_per_cpu),
        &metrics.add_gauge(gauge_name, "Least nanoseconds between sends on one socket")};
  }
}

void SendScheduler::record_send(Urgency urgency, Duration duration) {
  classes_[to_underlying(urgency)].send_time += std::min(duration, kMaxSendDuration);
  has_sent_[to_underlying(urgency)] = true;
}

// A busy link's send rate is inversely proportional to the interval, so the excess gives the
// factor.
void SendScheduler::adjust_intervals() {
  const Duration window = now_ - std::exchange(window_start_time_, now_);
  for (auto& [time_share, interval_gauge, interval, send_time] : classes_) {
    const double excess =
        to_seconds(std::exchange(send_time, {})) / to_seconds(window) / time_share;
    const Duration base = excess > 1 ? std::max(interval, kMinInterval) : interval;
    const Duration target = from_seconds(to_seconds(base) * std::clamp(excess, 0.5, 2.0));
    interval = target < kMinInterval ? Duration{} : std::min(target, kMaxInterval);
    interval_gauge->set(interval.count());
  }
}

}  // namespace kestrel
