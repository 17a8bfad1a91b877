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

/// Operations complete in submission order within a queue. Queues do not wait for each other.
enum class DiskQueue : std::uint8_t {
  kUrgent,      // Small file replacements, such as a replica's view.
  kBulk,        // Large file replacements, removals and prefetches.
  kSync,        // Syncs and evictions.
  kAllocation,  // Disk::create_file.
  kRead,        // Reads of old journal records.
  kJournal,     // Writes of the trade journal.
};
inline constexpr std::size_t kDiskQueueCount = 6;

/// Identifies an asynchronous operation. The default value counts as complete.
struct DiskOperation {
  DiskQueue queue = DiskQueue::kUrgent;
  std::uint64_t number = 0;
};

enum class SyncMode : std::uint8_t {
  kImmediate,   // Starts at once, which can cost the caller a system call.
  kBackground,  // Starts within milliseconds and costs the caller no system call.
};

using SharedBuffer = std::shared_ptr<const ByteBuffer>;

inline constexpr std::size_t kHugePageSize = 2 << 20;

/// A shared mapping of a whole file. Stores survive a process crash at once, and power loss after
/// Disk::sync_file. It must not outlive its disk.
class MappedFile {
 public:
  virtual ~MappedFile() = default;

  /// A mapping from DiskReader::map_file must not be written.
  [[nodiscard]] virtual MutableBytes get_bytes() = 0;

  /// Announces that appends continue at `offset`, so that the following pages are pre-faulted.
  /// The file's size announces that appends have ended.
  virtual void set_append_offset(std::size_t offset) = 0;

  /// Returns whether `offset` is in a page of kHugePageSize. A sync writes and write-protects
  /// every page that it touches as a whole.
  [[nodiscard]] virtual bool is_in_huge_page(std::size_t /*offset*/) const { return false; }
};
using MappedFilePointer = std::shared_ptr<MappedFile>;

/// Marks a file that is being written. Opening a disk removes such files.
inline constexpr const char* kTemporarySuffix = ".partial";
inline constexpr std::size_t kMarkerHeaderSize = 4096;

/// Shared memory that survives a process crash, and no power loss.
class MarkerMapping {
 public:
  virtual ~MarkerMapping() = default;

  /// The first kMarkerHeaderSize bytes are zero at first, except those from 8 to 63, which are
  /// reserved. No access takes a page fault.
  [[nodiscard]] virtual MutableBytes get_bytes() = 0;
  /// Returns whether the file was removed, so that the next process would not find it. Blocks.
  [[nodiscard]] virtual bool is_unlinked() = 0;
};
using MarkerPointer = std::shared_ptr<MarkerMapping>;

/// An open file. Every method blocks, and any thread may call it. A failure is only returned: it
/// does not set Disk::get_error. The file stays usable after a rename or removal.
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

/// Read access to one node's data directory. These calls block: they are for startup and for
/// reads of old data.
class DiskReader {
 public:
  virtual ~DiskReader() = default;

  /// Returns the file names in ascending order.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_files() = 0;
  /// Returns the first `max_size` bytes of the file, or fewer if it is shorter.
  [[nodiscard]] virtual Result<ByteBuffer> read_file_prefix(const std::string& name,
                                                            std::size_t max_size) = 0;
  [[nodiscard]] virtual Result<MappedFilePointer> map_file(const std::string& name) = 0;
  /// Opens an existing file read-only.
  [[nodiscard]] virtual Result<FilePointer> open_file(const std::string& name) = 0;

  [[nodiscard]] Result<ByteBuffer> read_file(const std::string& name) {
    return read_file_prefix(name, SIZE_MAX);
  }
};

/// One node's data directory, used from one thread. A method that returns a DiskOperation never
/// blocks. The first failed operation is permanent: get_error reports it, and neither it nor any
/// operation that starts later completes.
class Disk : public DiskReader {
 public:
  /// Returns the parts of a file's content. Runs on another thread, so it must own its inputs.
  using ContentProducer = std::function<std::vector<SharedBuffer>()>;

  struct PendingFile {
    MappedFilePointer file;  // Usable once `operation` is complete.
    DiskOperation operation;
  };

  /// Atomically and durably creates or replaces a file. `queue` is kUrgent or kBulk.
  virtual DiskOperation replace_file(const std::string& name, ContentProducer producer,
                                     DiskQueue queue) = 0;
  /// Durably removes a file, if it exists, on kBulk and after `prerequisite` has completed.
  virtual DiskOperation remove_file(const std::string& name, DiskOperation prerequisite) = 0;
  /// Allocates and maps a new file of `size` zero bytes. Its first sync makes its name durable.
  virtual PendingFile create_file(const std::string& name, std::size_t size) = 0;
  /// Makes bytes [`begin`, `end`) of a writable mapping durable.
  virtual DiskOperation sync_file(const MappedFilePointer& file, std::size_t begin, std::size_t end,
                                  SyncMode mode) = 0;
  /// Releases the memory that caches the first `size` bytes, after the syncs submitted so far.
  /// The first kHugePageSize bytes stay cached, because readers poll the header.
  virtual void evict_file_prefix(const MappedFilePointer& file, std::size_t size) = 0;
  /// Reads a whole file into memory, so that reads of its mapping do not block.
  virtual DiskOperation prefetch_file(const MappedFilePointer& file) = 0;
  /// Runs `task`, which must own its inputs, on the thread of `queue`. On kRead and kJournal it
  /// starts at once. It may call the DiskReader methods and the next three.
  virtual DiskOperation run_task(std::function<void()> task, DiskQueue queue) = 0;
  /// Starts the tasks of `queue` at once, which costs the caller a system call.
  virtual void wake_queue(DiskQueue queue) = 0;

  // These block, and any thread may call them. A failure does not set get_error.
  /// Opens a file for reading and writing, and creates it if necessary.
  [[nodiscard]] virtual Result<FilePointer> open_writable_file(const std::string& name) = 0;
  /// Atomically and durably renames a synced file, replacing any file `new_name`.
  [[nodiscard]] virtual Result<> rename_file(const std::string& name,
                                             const std::string& new_name) = 0;
  /// Durably removes a file, if it exists.
  [[nodiscard]] virtual Result<> unlink_file(const std::string& name) = 0;

  [[nodiscard]] virtual DiskOperation get_last_operation(DiskQueue queue) const = 0;
  [[nodiscard]] virtual bool is_complete(DiskOperation operation) const = 0;
  /// Cheap enough to call on every poll.
  [[nodiscard]] virtual std::optional<Error> get_error() const = 0;

  /// Blocks until `operation` is complete or the disk has failed.
  [[nodiscard]] virtual Result<> wait_for(DiskOperation operation) = 0;
  /// Blocks until every submitted operation is complete or the disk has failed.
  [[nodiscard]] Result<> wait_for_all() {
    for (std::size_t queue = 0; queue < kDiskQueueCount; ++queue) {
      KESTREL_RETURN_IF_ERROR(wait_for(get_last_operation(static_cast<DiskQueue>(queue))));
    }
    return {};
  }
  /// Maps an existing file for writing. Blocks like DiskReader::map_file.
  [[nodiscard]] virtual Result<MappedFilePointer> map_writable_file(const std::string& name) = 0;
  /// Zeroes a writable mapping from `offset` to its end without reading it. Blocks; for recovery.
  [[nodiscard]] virtual Result<> zero_file_suffix(const MappedFilePointer& file,
                                                  std::size_t offset) = 0;

  /// Maps the node's marker, which is created or extended to at least `min_size` bytes. Blocks, and
  /// any thread may call it.
  [[nodiscard]] virtual Result<MarkerPointer> map_marker(std::size_t min_size) = 0;
  /// Fails the disk, so that the process ends with `error`.
  virtual void set_error(const Error& error) = 0;
};

}  // namespace kestrel
