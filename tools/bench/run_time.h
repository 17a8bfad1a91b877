#pragma once

#include <functional>

#include "core/time.h"

namespace kestrel::bench {

/// The time since the load started, warm-up included.
using RunTime = Duration;

inline constexpr RunTime kNever = RunTime::max();

/// Makes SIGINT and SIGTERM end the waits below, so that faults are undone before exit.
void install_interrupt_handler();
[[nodiscard]] bool is_interrupted();

/// Polls `condition`. Returns false after `timeout` or an interrupt.
bool wait_until(const std::function<bool()>& condition, Duration timeout,
                Duration poll_interval = 10ms);

/// Sleeps for `duration` or until an interrupt.
void sleep_unless_interrupted(Duration duration);

}  // namespace kestrel::bench
