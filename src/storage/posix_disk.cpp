#include "storage/posix_disk.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>

#include "core/directory.h"
#include "core/ids.h"
#include "storage/marker_file.h"
#include "storage/posix_reader.h"
#include "storage/prefaulter.h"
#include "storage/task_queue.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTickInterval = 10ms;
constexpr std::size_t kWriteBatchSize = 4 << 20;

/// Each DiskQueue has a thread. One more thread unmaps files, and one ticks: it pre-faults, and
/// wakes the other threads so that the event loop does not have to.
class PosixDisk final : public PosixReader<Disk> {
 public:
  PosixDisk(const fs::path& data_directory, const fs::path& marker_path,
            const PosixDiskOptions& options)
      : PosixReader{data_directory},
        directory_{data_directory},
        marker_path_{marker_path},
        prefaulter_{options} {
    ::pthread_setname_np(tick_thread_.native_handle(), "disk-prefault");
  }

  ~PosixDisk() override {
    // The tick thread still runs, so a removal's prerequisite in another queue completes.
    for (Queue& queue : queues_) {
      queue.tasks.stop();
    }
  }

  Result<> open() {
    KESTREL_RETURN_IF_ERROR(directory_.open(O_RDONLY | O_DIRECTORY));
    KESTREL_RETURN_IF_ERROR(directory_.lock());
    const auto names = list_files();
    KESTREL_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (name.ends_with(kTemporarySuffix)) {
        KESTREL_RETURN_IF_ERROR(unlink_file(name));
      }
    }
    // The previous process may have been killed between a rename and its directory sync.
    return directory_.sync();
  }

  DiskOperation replace_file(const std::string& name, ContentProducer producer,
                             DiskQueue queue) override {
    const auto mode = queue == DiskQueue::kUrgent ? SyncMode::kImmediate : SyncMode::kBackground;
    return submit_task(queue, mode, [this, name, producer = std::move(producer)] {
      return write_file(name, producer());
    });
  }

  DiskOperation remove_file(const std::string& name, DiskOperation prerequisite) override {
    return submit_task(DiskQueue::kBulk, SyncMode::kBackground, [this, name, prerequisite] {
      return wait_for(prerequisite).and_then([&] { return unlink_file(name); });
    });
  }

  PendingFile create_file(const std::string& name, std::size_t size) override {
    const auto file = make_file(name);
    return {file, submit_task(DiskQueue::kAllocation, SyncMode::kBackground,
                              [this, file, size] { return allocate_file(file, size); })};
  }

  DiskOperation sync_file(const MappedFilePointer& file, std::size_t begin, std::size_t end,
                          SyncMode mode) override {
    return submit_task(DiskQueue::kSync, mode, [this, file, begin, end]() -> Result<> {
      auto& posix_file = static_cast<PosixFile&>(*file);
      const bool is_name_durable = posix_file.has_synced_range();
      KESTREL_RETURN_IF_ERROR(posix_file.sync_range(begin, end));
      return is_name_durable ? Result<>{} : directory_.sync();
    });
  }

  void evict_file_prefix(const MappedFilePointer& file, std::size_t size) override {
    submit_task(DiskQueue::kSync, SyncMode::kBackground, [file, size] {
      static_cast<PosixFile&>(*file).request_eviction(size);
      return Result<>{};
    });
  }

  DiskOperation prefetch_file(const MappedFilePointer& file) override {
    return submit_task(DiskQueue::kBulk, SyncMode::kImmediate,
                       [file] { return static_cast<PosixFile&>(*file).prefetch_pages(); });
  }

  DiskOperation run_task(std::function<void()> task, DiskQueue queue) override {
    const bool is_prompt = queue == DiskQueue::kRead || queue == DiskQueue::kJournal;
    const auto mode = is_prompt ? SyncMode::kImmediate : SyncMode::kBackground;
    return submit_task(queue, mode, [task = std::move(task)] {
      task();
      return Result<>{};
    });
  }

  Result<FilePointer> open_writable_file(const std::string& name) override {
    return open_posix_file(get_path(name), O_RDWR | O_CREAT);
  }

  Result<> rename_file(const std::string& name, const std::string& new_name) override {
    if (::rename(get_path(name).c_str(), get_path(new_name).c_str()) != 0) {
      return make_errno_error("cannot rename {}", get_path(name).native());
    }
    return directory_.sync();
  }

  Result<> unlink_file(const std::string& name) override {
    const fs::path path = get_path(name);
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
      return make_errno_error("cannot remove {}", path.native());
    }
    return directory_.sync();
  }

  DiskOperation get_last_operation(DiskQueue queue) const override {
    return {queue, queues_[to_underlying(queue)].submitted_count};
  }

  bool is_complete(DiskOperation operation) const override {
    return queues_[to_underlying(operation.queue)].completed_count >= operation.number;
  }

  std::optional<Error> get_error() const override {
    return has_failed_ ? std::optional{error_} : std::nullopt;
  }

  Result<> wait_for(DiskOperation operation) override {
    queues_[to_underlying(operation.queue)].tasks.wake();
    std::unique_lock lock{mutex_};
    completion_.wait(lock, [&] { return is_complete(operation) || has_failed_; });
    return is_complete(operation) ? Result<>{} : tl::unexpected{error_};
  }

  Result<MappedFilePointer> map_writable_file(const std::string& name) override {
    auto file = make_file(name);
    KESTREL_RETURN_IF_ERROR(file->open(O_RDWR));
    KESTREL_RETURN_IF_ERROR(file->map(PROT_READ | PROT_WRITE));
    // The prefaulter's lock can be held for milliseconds, so another thread takes it.
    cleanup_tasks_.push_task([this, file] { prefaulter_.add_file(file); });
    return file;
  }

  Result<> zero_file_suffix(const MappedFilePointer& file, std::size_t offset) override {
    return static_cast<PosixFile&>(*file).zero_suffix(offset);
  }

  void wake_queue(DiskQueue queue) override { queues_[to_underlying(queue)].tasks.wake(); }

  Result<MarkerPointer> map_marker(std::size_t min_size) override {
    return map_marker_file(marker_path_, min_size);
  }

  void set_error(const Error& error) override { record_result(tl::unexpected{error}); }

 private:
  struct Queue {
    TaskQueue tasks;
    std::uint64_t submitted_count = 0;
    std::atomic<std::uint64_t> completed_count{0};
  };

  DiskOperation submit_task(DiskQueue queue_id, SyncMode mode, std::function<Result<>()> task) {
    Queue& queue = queues_[to_underlying(queue_id)];
    queue.tasks.push_task([this, &queue, task = std::move(task)] {
      if (!has_failed_ && record_result(task())) {
        const std::lock_guard lock{mutex_};
        ++queue.completed_count;
        completion_.notify_all();
      }
    });
    if (mode == SyncMode::kImmediate) {
      queue.tasks.wake();
    }
    return {queue_id, ++queue.submitted_count};
  }

  /// Keeps the first error. Returns whether `result` is a success.
  bool record_result(const Result<>& result) {
    if (result) {
      return true;
    }
    const std::lock_guard lock{mutex_};
    if (!has_failed_) {
      error_ = result.error();
      has_failed_ = true;
      completion_.notify_all();
    }
    return false;
  }

  /// Unmapping and closing a removed segment takes milliseconds, so it happens in the background.
  std::shared_ptr<PosixFile> make_file(const std::string& name) {
    const auto release_file = [this](PosixFile* file) {
      cleanup_tasks_.push_task([file] { delete file; });
    };
    return {new PosixFile{get_path(name)}, release_file};
  }

  Result<> allocate_file(const std::shared_ptr<PosixFile>& file, std::size_t size) {
    KESTREL_RETURN_IF_ERROR(file->open(O_RDWR | O_CREAT | O_EXCL));
    KESTREL_RETURN_IF_ERROR(file->allocate(size));
    KESTREL_RETURN_IF_ERROR(file->map(PROT_READ | PROT_WRITE));
    KESTREL_RETURN_IF_ERROR(prefaulter_.prefault_start(*file));
    file->set_append_offset(0);
    prefaulter_.add_file(file);
    return {};
  }

  Result<> write_file(const std::string& name, const std::vector<SharedBuffer>& parts) {
    const fs::path temporary_path = get_path(name) += kTemporarySuffix;
    PosixFile file{temporary_path};
    KESTREL_RETURN_IF_ERROR(file.open(O_WRONLY | O_CREAT | O_TRUNC));
    for (const SharedBuffer& part : parts) {
      KESTREL_RETURN_IF_ERROR(write_in_batches(file, *part));
    }
    KESTREL_RETURN_IF_ERROR(file.sync());
    if (::rename(temporary_path.c_str(), get_path(name).c_str()) != 0) {
      return make_errno_error("cannot rename {}", temporary_path.native());
    }
    return directory_.sync();
  }

  /// Bounds the page cache that a large file occupies, and the burst that delays journal syncs.
  Result<> write_in_batches(PosixFile& file, Bytes bytes) {
    for (; bytes.size() > kWriteBatchSize; bytes = bytes.subspan(kWriteBatchSize)) {
      KESTREL_RETURN_IF_ERROR(file.write_all(bytes.first(kWriteBatchSize)));
      KESTREL_RETURN_IF_ERROR(file.sync());
      KESTREL_RETURN_IF_ERROR(file.evict_unmapped_pages());
    }
    return file.write_all(bytes);
  }

  void run_ticks(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      for (Queue& queue : queues_) {
        queue.tasks.wake();
      }
      cleanup_tasks_.wake();
      record_result(prefaulter_.extend_windows(std::chrono::steady_clock::now()));
      std::this_thread::sleep_for(kTickInterval);
    }
  }

  PosixFile directory_;
  fs::path marker_path_;
  std::mutex mutex_;
  std::condition_variable completion_;
  Error error_;  // Immutable once `has_failed_` is set.
  std::atomic<bool> has_failed_{false};
  Prefaulter prefaulter_;
  TaskQueue cleanup_tasks_{"disk-cleanup"};  // Outlives the threads below, which release files.
  std::array<Queue, kDiskQueueCount> queues_{{{TaskQueue{"disk-urgent"}},
                                              {TaskQueue{"disk-bulk"}},
                                              {TaskQueue{"disk-sync"}},
                                              {TaskQueue{"disk-allocation"}},
                                              {TaskQueue{"disk-read"}},
                                              {TaskQueue{"disk-journal"}}}};
  std::jthread tick_thread_{[this](const std::stop_token& stop_token) { run_ticks(stop_token); }};
};

}  // namespace

Result<std::unique_ptr<Disk>> open_posix_disk(const fs::path& data_directory,
                                              const fs::path& marker_path,
                                              const PosixDiskOptions& options) {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(data_directory));
  auto disk = std::make_unique<PosixDisk>(data_directory, marker_path, options);
  KESTREL_RETURN_IF_ERROR(disk->open());
  return disk;
}

Result<std::unique_ptr<DiskReader>> open_posix_disk_reader(const fs::path& data_directory) {
  auto reader = std::make_unique<PosixReader<DiskReader>>(data_directory);
  KESTREL_RETURN_IF_ERROR(reader->list_files());
  return reader;
}

}  // namespace kestrel
