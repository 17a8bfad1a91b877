#pragma once

#include <spdlog/spdlog.h>

#include <utility>

#include "core/metrics.h"
#include "core/time.h"

namespace kestrel {

/// Counts every occurrence of a problem and logs at most one a second.
class WarningCounter {
 public:
  WarningCounter(Metrics& metrics, const char* name, const char* help)
      : counter_{metrics.add_counter(name, help)} {}

  template <typename... Arguments>
  void report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    counter_.add();
    if (const MonotonicTime now = std::chrono::steady_clock::now(); now >= next_log_time_) {
      next_log_time_ = now + 1s;
      spdlog::warn(format, std::forward<Arguments>(arguments)...);
    }
  }

 private:
  Metric& counter_;
  MonotonicTime next_log_time_;
};

}  // namespace kestrel
