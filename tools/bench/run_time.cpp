#include "bench/run_time.h"

#include <atomic>
#include <csignal>
#include <thread>

namespace kestrel::bench {
namespace {

std::atomic<bool> has_interrupt{false};

void on_interrupt(int /*signal_number*/) { has_interrupt = true; }

}  // namespace

void install_interrupt_handler() {
  std::signal(SIGINT, on_interrupt);
  std::signal(SIGTERM, on_interrupt);
}

bool is_interrupted() { return has_interrupt; }

bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration poll_interval) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  while (!condition()) {
    const Duration remaining_time = timeout - (std::chrono::steady_clock::now() - start_time);
    if (remaining_time <= 0s || is_interrupted()) {
      return false;
    }
    std::this_thread::sleep_for(std::min(remaining_time, poll_interval));
  }
  return true;
}

void sleep_unless_interrupted(Duration duration) {
  wait_until([] { return false; }, duration);
}

}  // namespace kestrel::bench
