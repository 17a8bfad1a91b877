#pragma once

#include <functional>
#include <utility>

#include "simulation/environment.h"

namespace kestrel::simulation {

/// The event loop of one simulated process: runs a step soon after input, and on a timer.
class Poller {
 public:
  Poller(Environment& environment, Duration idle_interval, std::function<void()> step)
      : environment_{environment}, idle_interval_{idle_interval}, step_{std::move(step)} {
    schedule_timer(environment.random.draw_duration(idle_interval));
  }
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;

  /// Input that arrives during the random wake-up latency joins the same batch.
  void request_step() {
    constexpr Duration kMaxWakeLatency = 60us;
    if (is_paused_ || std::exchange(is_step_requested_, true)) {
      return;
    }
    const Duration latency = 1us + environment_.random.draw_duration(kMaxWakeLatency);
    environment_.scheduler.schedule_task(latency, [this] {
      is_step_requested_ = false;
      run_step();
    });
  }

  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    request_step();
  }
  [[nodiscard]] bool is_paused() const { return is_paused_; }

 private:
  void schedule_timer(Duration delay) {
    environment_.scheduler.schedule_task(delay, [this] {
      const Duration now = environment_.scheduler.get_time();
      if (now >= idle_deadline_) {
        run_step();
      }
      schedule_timer(idle_deadline_ - now);
    });
  }

  void run_step() {
    idle_deadline_ = environment_.scheduler.get_time() + idle_interval_;
    if (!is_paused_) {
      step_();
    }
  }

  Environment& environment_;
  Duration idle_interval_;
  std::function<void()> step_;
  Duration idle_deadline_{};
  bool is_step_requested_ = false;
  bool is_paused_ = false;
};

}  // namespace kestrel::simulation
