#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "core/time.h"
#include "storage/posix_file.h"

namespace kestrel {

/// Keeps a window of writable pages ahead of each file's append offset. Pre-faulted pages are
/// dirty, and the kernel eventually writes them even if they hold only zeros, so the window
/// follows the append rate.
class Prefaulter {
 public:
  static constexpr std::size_t kMinWindowSize = 1 << 20;
  static constexpr std::size_t kMaxWindowSize = 8 << 20;

  /// `file` has a writable mapping. Thread-safe.
  void add_file(const std::shared_ptr<PosixFile>& file);
  /// Extends every window. One thread calls this every few milliseconds.
  [[nodiscard]] Result<> extend_windows(MonotonicTime now);

 private:
  struct Window {
    std::weak_ptr<PosixFile> file;
    std::size_t begin = SIZE_MAX;  // The append offset when it was last read.
    std::size_t end = 0;
    MonotonicTime refresh_deadline;
  };

  Result<> extend_window(Window& window, PosixFile& file, MonotonicTime now);

  std::mutex mutex_;
  std::vector<Window> windows_;
  MonotonicTime period_deadline_;
  std::size_t period_bytes_ = 0;  // Appended to all files in the current period.
  std::size_t previous_period_bytes_ = 0;
};

}  // namespace kestrel
