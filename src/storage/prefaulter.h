#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "core/time.h"
#include "storage/page_reserve.h"
#include "storage/posix_disk.h"
#include "storage/posix_file.h"

namespace kestrel {

/// Keeps a window of writable pages ahead of each file's append offset. Pre-faulted pages are
/// dirty, and the kernel eventually writes them even if they hold only zeros, so the window
/// follows the append rate. So does the page size: huge pages cost far less CPU time per byte, but
/// each sync of a partly filled one writes all of it.
///
/// With `is_commit_synced` it only evicts old pages and selects base pages.
class Prefaulter {
 public:
  explicit Prefaulter(const PosixDiskOptions& options)
      : is_commit_synced_{options.is_commit_synced},
        reserve_{is_commit_synced_ ? 0 : options.reserved_bytes} {}

  /// Pre-faults the smallest window of a new `file`, before add_file. Thread-safe.
  [[nodiscard]] Result<> prefault_start(PosixFile& file);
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

  Result<> prefault_range(PosixFile& file, std::size_t begin, std::size_t end);
  Result<> release_block();
  Result<> extend_window(Window& window, PosixFile& file, MonotonicTime now);

  bool is_commit_synced_;
  PageReserve reserve_;
  std::mutex mutex_;
  std::vector<Window> windows_;
  MonotonicTime period_deadline_;
  std::size_t period_bytes_ = 0;  // Appended to all files.
  std::size_t previous_period_bytes_ = 0;
  std::atomic<bool> prefers_huge_pages_{false};
};

}  // namespace kestrel
