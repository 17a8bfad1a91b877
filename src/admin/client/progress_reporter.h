#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include "core/time.h"

namespace kestrel::admin {

/// Shows progress on standard error after 1.5 s: one updated line on a terminal,
/// and otherwise a line every 10 s.
class ProgressReporter {
 public:
  ~ProgressReporter() {
    if (is_terminal_ && has_output_) {
      std::fputs(kClearLine, stderr);
    }
  }

  void report_progress(std::string_view text) {
    const MonotonicTime now = read_clocks().monotonic;
    if (now >= report_time_) {
      report_time_ = now + (is_terminal_ ? 250ms : 10s);
      has_output_ = true;
      fmt::print(stderr, "{}{} ({} s){}", is_terminal_ ? kClearLine : "", text,
                 (now - start_time_) / 1s, is_terminal_ ? "" : "\n");
    }
  }

 private:
  static constexpr const char* kClearLine = "\r\033[K";

  MonotonicTime start_time_ = read_clocks().monotonic;
  MonotonicTime report_time_ = start_time_ + 1500ms;
  bool is_terminal_ = ::isatty(STDERR_FILENO) != 0;
  bool has_output_ = false;
};

}  // namespace kestrel::admin
