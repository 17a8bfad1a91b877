#include "storage/posix_disk.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "core/directory.h"
#include "core/ids.h"
#include "core/time.h"
#include "storage/marker_file.h"
#include "storage/posix_open_file.h"
#include "storage/task_queue.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTickInterval = 10ms;
constexpr Duration kIdleTickInterval = 40ms;
constexpr int kIdleTickCount = 3;

/// Implements the DiskReader methods of `Interface`.
template <typename Interface>
class PosixReader : public Interface {
 public:
  explicit PosixReader(fs::path path) : path_{std::move(path)} {}

  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry{path_, error}, end; entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) {
      return make_error("cannot list {}: {}", path_.string(), error.message());
    }
    std::ranges::sort(names);
    return names;
  }

  Result<FilePointer> open_file(const std::string& name) override {
    return open_posix_file(get_path(name), O_RDONLY);
  }

 protected:
  [[nodiscard]] fs::path get_path(const std::string& name) const { return path_ / name; }

 private:
  fs::path path_;
};

/// Each DiskQueue has a thread. One more wakes them, so that the event loop does not have to.
class PosixDisk final : public PosixReader<Disk> {
 public:
  PosixDisk(const fs::path& data_directory, FileDescriptor directory, fs::path marker_path)
      : PosixReader{data_directory},
        directory_{std::move(directory)},
        marker_path_{std::move(marker_path)} {
    ::pthread_setname_np(tick_thread_.native_handle(), "disk-tick");
  }

  ~PosixDisk() override {
    for (TaskQueue& queue : queues_) {
      queue.stop();
    }
  }

  Result<> remove_temporary_files(const RetryPolicy& retry_listing) {
    std::vector<std::string> names;
    KESTREL_RETURN_IF_ERROR(retry_listing(
        [&] { return list_files().map([&](auto listing) { names = std::move(listing); }); }));
    for (const std::string& name : names) {
      if (name.ends_with(kTemporarySuffix)) {
        KESTREL_RETURN_IF_ERROR(unlink_file(name));
      }
    }
    // The previous process may have been killed between a rename and its directory sync.
    return sync_directory();
  }

  Result<FilePointer> open_writable_file(const std::string& name) override {
    return open_posix_file(get_path(name), O_RDWR | O_CREAT);
  }

  Result<> rename_file(const std::string& name, const std::string& new_name) override {
    if (::rename(get_path(name).c_str(), get_path(new_name).c_str()) != 0) {
      return make_errno_error("cannot rename {}", get_path(name).native());
    }
    return sync_directory();
  }

  Result<> unlink_file(const std::string& name) override {
    if (::unlink(get_path(name).c_str()) != 0 && errno != ENOENT) {
      return make_errno_error("cannot remove {}", get_path(name).native());
    }
    return sync_directory();
  }

  Result<MarkerPointer> map_marker(std::size_t min_size) override {
    return map_marker_file(marker_path_, min_size);
  }

  DiskOperation run_task(std::function<void()> task, DiskQueue queue) override {
    const DiskOperation operation{queue, queues_[to_underlying(queue)].push_task(std::move(task))};
    if (queue == DiskQueue::kRead || queue == DiskQueue::kLogRead || queue == DiskQueue::kJournal) {
      wake_queue(queue);
    }
    return operation;
  }

  void wake_queue(DiskQueue queue) override { queues_[to_underlying(queue)].wake(); }

  bool is_complete(DiskOperation operation) const override {
    return queues_[to_underlying(operation.queue)].is_complete(operation.number);
  }

  void wait_for(DiskOperation operation) override {
    queues_[to_underlying(operation.queue)].wait_for(operation.number);
  }

 private:
  Result<> sync_directory() {
    if (::fsync(directory_.get()) != 0) {
      return make_errno_error("cannot sync {}", get_path("").native());
    }
    return {};
  }

  void run_ticks(const std::stop_token& stop_token) {
    std::uint64_t previous_count = 0;
    for (int idle_tick_count = 0; !stop_token.stop_requested();) {
      std::uint64_t count = 0;
      for (TaskQueue& queue : queues_) {
        queue.wake();
        count += queue.get_completed_count();
      }
      const bool is_idle = std::exchange(previous_count, count) == count;
      idle_tick_count = is_idle ? std::min(idle_tick_count + 1, kIdleTickCount) : 0;
      std::this_thread::sleep_for(idle_tick_count < kIdleTickCount ? kTickInterval
                                                                   : kIdleTickInterval);
    }
  }

  FileDescriptor directory_;  // Holds the lock.
  fs::path marker_path_;
  std::array<TaskQueue, kDiskQueueCount> queues_{
      TaskQueue{"disk-urgent"}, TaskQueue{"disk-sync"},    TaskQueue{"disk-bulk"},
      TaskQueue{"disk-read"},   TaskQueue{"disk-journal"}, TaskQueue{"disk-log-read"},
      TaskQueue{"disk-memory"}};
  std::jthread tick_thread_{[this](const std::stop_token& stop_token) { run_ticks(stop_token); }};
};

}  // namespace

Result<std::unique_ptr<Disk>> open_posix_disk(const fs::path& data_directory,
                                              const fs::path& marker_path,
                                              const RetryPolicy& retry_listing) {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(data_directory));
  auto directory = lock_path(data_directory, O_RDONLY | O_DIRECTORY);
  KESTREL_RETURN_IF_ERROR(directory);
  auto disk = std::make_unique<PosixDisk>(data_directory, std::move(*directory), marker_path);
  KESTREL_RETURN_IF_ERROR(disk->remove_temporary_files(retry_listing));
  return disk;
}

Result<std::unique_ptr<DiskReader>> open_posix_disk_reader(const fs::path& data_directory) {
  auto reader = std::make_unique<PosixReader<DiskReader>>(data_directory);
  KESTREL_RETURN_IF_ERROR(reader->list_files());
  return reader;
}

}  // namespace kestrel
