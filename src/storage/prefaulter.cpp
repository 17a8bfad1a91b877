#include "storage/prefaulter.h"

#include <algorithm>
#include <utility>

#include "storage/segment_format.h"

namespace kestrel {
namespace {

/// The window holds the appends of one to two periods.
constexpr Duration kRatePeriod = 250ms;
/// The kernel's periodic writeback write-protects a window, so one in use is pre-faulted again.
constexpr Duration kRefreshInterval = 1s;
/// Bounds the time for which one system call holds the process's memory map lock.
constexpr std::size_t kChunkSize = 128 << 10;
constexpr std::size_t kMinWindowSize = 1 << 20;
constexpr std::size_t kMaxWindowSize = 16 << 20;  // About 200 ms of a log at 6M orders/s.

}  // namespace

Result<> Prefaulter::prefault_start(PosixFile& file) {
  const std::lock_guard lock{mutex_};
  const std::size_t size = file.get_bytes().size();
  KESTREL_RETURN_IF_ERROR(prefault_range(file, 0, std::min(size, kMinWindowSize)));
  // Readers poll a segment's footer. If it were not cached, their readahead would fill the
  // preceding megabytes with base pages.
  const std::size_t footer_offset = get_footer_offset(size);
  const std::size_t offset =
      footer_offset - (prefers_huge_pages_ ? footer_offset % kHugePageSize : 0);
  return prefault_range(file, offset, offset + 1);
}

void Prefaulter::add_file(const std::shared_ptr<PosixFile>& file) {
  const std::lock_guard lock{mutex_};
  windows_.push_back({file});
}

Result<> Prefaulter::extend_windows(MonotonicTime now) {
  const std::lock_guard lock{mutex_};
  if (now >= period_deadline_) {
    previous_period_bytes_ = std::exchange(period_bytes_, 0);
    period_deadline_ = now + kRatePeriod;
  }
  std::erase_if(windows_, [](const Window& window) { return window.file.expired(); });
  for (Window& window : windows_) {
    if (const auto file = window.file.lock()) {
      KESTREL_RETURN_IF_ERROR(extend_window(window, *file, now));
    }
  }
  return {};
}

/// The kernel keeps freed pages in per-CPU lists. Freeing exactly one block on this thread,
/// directly before each allocation, makes that allocation reuse it.
Result<> Prefaulter::release_block() {
  for (const Window& window : windows_) {
    const auto file = window.file.lock();
    const Result<bool> has_evicted = file ? file->evict_next_block() : false;
    KESTREL_RETURN_IF_ERROR(has_evicted);
    if (*has_evicted) {
      return {};
    }
  }
  if (prefers_huge_pages_) {
    reserve_.release_page();
  }
  return {};
}

Result<> Prefaulter::prefault_range(PosixFile& file, std::size_t begin, std::size_t end) {
  if (file.is_in_new_block(begin)) {
    KESTREL_RETURN_IF_ERROR(release_block());
  }
  KESTREL_RETURN_IF_ERROR(file.select_page_size(begin, prefers_huge_pages_));
  return is_commit_synced_ ? Result<>{} : file.prefault_range(begin, end);
}

Result<> Prefaulter::extend_window(Window& window, PosixFile& file, MonotonicTime now) {
  const std::size_t file_size = file.get_bytes().size();
  const std::size_t offset = file.get_append_offset();
  const std::size_t previous_offset = std::exchange(window.begin, offset);
  if (offset >= file_size) {
    return {};
  }
  const bool has_advanced = offset > previous_offset;
  period_bytes_ += has_advanced ? offset - previous_offset : 0;
  if (offset < previous_offset || offset > window.end ||
      (has_advanced && now >= window.refresh_deadline)) {
    window.end = offset;
    window.refresh_deadline = now + kRefreshInterval;
  }
  const std::size_t recent_bytes = period_bytes_ + previous_period_bytes_;
  prefers_huge_pages_ = !is_commit_synced_ && recent_bytes >= kMinWindowSize;
  const std::size_t window_size = std::clamp(recent_bytes, kMinWindowSize, kMaxWindowSize);
  while (window.end < std::min(offset + window_size, file_size)) {
    const std::size_t chunk_end = std::min((window.end / kChunkSize + 1) * kChunkSize, file_size);
    KESTREL_RETURN_IF_ERROR(prefault_range(file, window.end, chunk_end));
    window.end = chunk_end;
  }
  return {};
}

}  // namespace kestrel
