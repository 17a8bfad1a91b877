#include "storage/disk_stall.h"

#include <atomic>
#include <thread>

namespace kestrel {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;

std::atomic<Clock::time_point> stall_end_time;
std::atomic<Duration> sync_delay;

}  // namespace

void inject_disk_stall(Duration duration) { stall_end_time = Clock::now() + duration; }

void wait_for_injected_stall() {
  while (Clock::now() < stall_end_time.load()) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

void inject_sync_delay(Duration delay) { sync_delay = delay; }

void wait_for_injected_sync_delay() { std::this_thread::sleep_for(sync_delay.load()); }

}  // namespace kestrel
