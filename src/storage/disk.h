#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/bytes.h"
#include "core/result.h"

namespace kestrel {

/// Tasks complete in submission order within a queue. Queues do not wait for each other.
enum class DiskQueue : std::uint8_t {
  kUrgent,   // A replica's view.
  kSync,     // Writes of the replicated log.
  kBulk,     // Checkpoints and removals.
  kRead,     // Reads of the trade journal.
  kJournal,  // Writes of the trade journal.
  kLogRead,  // Reads of the replicated log.
  kMemory,   // Allocations and page faults. They never wait for the disk.
};
inline constexpr std::size_t kDiskQueueCount = 7;

/// Identifies a task. The default value counts as complete.
struct DiskOperation {
  DiskQueue queue = DiskQueue::kUrgent;
  std::uint64_t number = 0;
};

/// Marks a file that is being written. Opening a disk removes such files.
inline constexpr const char* kTemporarySuffix = ".partial";
inline constexpr std::size_t kMarkerHeaderSize = 4096;
inline constexpr std::size_t kMaxMarkerSize = 3ULL << 30;

/// Shared memory that survives a process crash, and no power loss.
class MarkerMapping {
 public:
  virtual ~MarkerMapping() = default;

  /// The first kMarkerHeaderSize bytes are zero at first, except those from 8 to 63, which are
  /// reserved. No access takes a page fault.
  [[nodiscard]] virtual MutableBytes get_bytes() = 0;
  /// Extends or truncates the file to `size` bytes, at most kMaxMarkerSize. The other bytes keep
  /// their addresses, and another thread may use them meanwhile. Blocks.
  [[nodiscard]] virtual Result<> resize(std::size_t size) = 0;
  /// Returns whether the file was removed, so that the next process would not find it. Blocks.
  [[nodiscard]] virtual bool is_unlinked() = 0;
};
using MarkerPointer = std::shared_ptr<MarkerMapping>;

/// An open file. Every method blocks, and any thread may call it. The file stays usable after a
/// rename or removal.
class File {
 public:
  virtual ~File() = default;

  /// Returns the number of bytes read, which is less than `bytes.size()` only at the file's end. A
  /// bad sector is an error.
  [[nodiscard]] virtual Result<std::size_t> read(std::uint64_t offset, MutableBytes bytes) = 0;
  /// Extends the file if necessary. Survives a process crash at once, and power loss after sync.
  [[nodiscard]] virtual Result<> write(std::uint64_t offset, Bytes bytes) = 0;
  /// Truncates the file, or extends it with zeros.
  [[nodiscard]] virtual Result<> resize(std::uint64_t size) = 0;
  /// Makes the file's content, size and name durable.
  [[nodiscard]] virtual Result<> sync() = 0;
  [[nodiscard]] virtual Result<std::uint64_t> get_size() = 0;
  /// Releases the memory that caches the synced bytes before `end`.
  virtual void evict_cache(std::uint64_t end) = 0;
};
using FilePointer = std::shared_ptr<File>;

/// Read access to one node's data directory. Every method blocks, and any thread may call it.
class DiskReader {
 public:
  virtual ~DiskReader() = default;

  /// Returns the file names in ascending order.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_files() = 0;
  /// Opens an existing file read-only.
  [[nodiscard]] virtual Result<FilePointer> open_file(const std::string& name) = 0;

  /// Lists the directory. A failed open_file does not show that the file is absent.
  [[nodiscard]] Result<bool> has_file(const std::string& name);
  /// Returns the first `max_size` bytes of the file, or fewer if it is shorter.
  [[nodiscard]] Result<ByteBuffer> read_file_prefix(const std::string& name, std::size_t max_size);
  [[nodiscard]] Result<ByteBuffer> read_file(const std::string& name) {
    return read_file_prefix(name, SIZE_MAX);
  }
};

/// One node's data directory. The event loop leaves blocking calls to tasks, except at startup.
class Disk : public DiskReader {
 public:
  // These block, and any thread may call them.
  /// Opens a file for reading and writing, and creates it if necessary.
  [[nodiscard]] virtual Result<FilePointer> open_writable_file(const std::string& name) = 0;
  /// Atomically and durably renames a synced file, replacing any file `new_name`.
  [[nodiscard]] virtual Result<> rename_file(const std::string& name,
                                             const std::string& new_name) = 0;
  /// Durably removes a file, if it exists.
  [[nodiscard]] virtual Result<> unlink_file(const std::string& name) = 0;
  /// Maps the node's marker, which is created or extended to at least `min_size` bytes.
  [[nodiscard]] virtual Result<MarkerPointer> map_marker(std::size_t min_size) = 0;

  /// Disposes of a checkpoint or of committed entries that the node no longer needs. After an
  /// error, the caller retires the file again later.
  [[nodiscard]] Result<> retire_file(const std::string& name);

  // Only the event loop calls the rest.
  /// `handler` returns whether it has moved the file away. Set it before the first task.
  void set_retire_handler(std::function<Result<bool>(const std::string& name)> handler) {
    retire_handler_ = std::move(handler);
  }
  /// Runs `task`, which must own its inputs, on the thread of `queue`. On kRead, kLogRead and
  /// kJournal it starts at once. On the others it starts within 40 ms, and costs the caller no
  /// system call.
  virtual DiskOperation run_task(std::function<void()> task, DiskQueue queue) = 0;
  /// Starts the tasks of `queue` at once.
  virtual void wake_queue(DiskQueue queue) = 0;
  [[nodiscard]] virtual bool is_complete(DiskOperation operation) const = 0;
  virtual void wait_for(DiskOperation operation) = 0;
  /// Calls unlink_file in a task on kBulk, and logs a failure.
  void remove_file(const std::string& name);

  /// Makes the process end with `error`, which shows that the marker holds data that no file has.
  void set_exit_error(std::optional<Error> error) { exit_error_ = std::move(error); }
  [[nodiscard]] const std::optional<Error>& get_exit_error() const { return exit_error_; }

 private:
  std::function<Result<bool>(const std::string&)> retire_handler_;
  std::optional<Error> exit_error_;
};

}  // namespace kestrel
