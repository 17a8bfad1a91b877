#pragma once

#include <array>
#include <deque>
#include <map>
#include <random>

#include "core/ids.h"
#include "storage/disk.h"

namespace kestrel {

/// What power loss does to bytes that were written but not synced.
enum class PowerLossMode : std::uint8_t {
  kDiscard,  // All are lost.
  kTear,     // A random subset of their 512-byte sectors survives.
};

/// A deterministic Disk with fault injection. It outlives the simulated processes that use it:
/// destroy the node, call crash_process or lose_power, then construct a new node.
class MemoryDisk final : public Disk {
 public:
  /// File contents by name.
  using Image = std::map<std::string, ByteBuffer>;

  explicit MemoryDisk(std::uint64_t seed = 0) : random_{seed} {}
  MemoryDisk(const MemoryDisk&) = delete;
  MemoryDisk& operator=(const MemoryDisk&) = delete;

  /// By default an operation completes in the call that submits it. With manual completion it
  /// stays pending until one of the next three methods, or wait_for, runs it.
  void set_manual_completion(bool is_manual);
  /// Runs the oldest operation of `queue`. Returns false if there is none.
  bool complete_next_operation(DiskQueue queue);
  /// Runs the oldest operation of a random non-empty queue. Returns false if there is none.
  bool complete_random_operation();
  void complete_all_operations();
  [[nodiscard]] std::size_t get_pending_count() const;

  /// SIGKILL: cancels pending operations. Keeps writes and the marker.
  void crash_process();
  /// As crash_process, and loses the marker and unsynced writes.
  void lose_power(PowerLossMode mode = PowerLossMode::kDiscard);
  /// Returns the files as a process would read them.
  [[nodiscard]] Image copy_image() const;
  /// As crash_process, and replaces all files. Keeps the marker, which is not on the disk.
  void restore_image(const Image& image);
  void erase_files() { restore_image({}); }
  /// A process that has it mapped finds it unlinked.
  void erase_marker();
  /// The existing marker cannot grow beyond `max_size`.
  void limit_marker_size(std::size_t max_size);

  /// Flips one bit of the byte at `offset`.
  void corrupt_file(const std::string& name, std::size_t offset);
  /// Flips one bit in the written part of a random file whose name contains `name_part`. Returns
  /// the file's name, or std::nullopt if there is no such file.
  std::optional<std::string> corrupt_random_file(const std::string& name_part = "");
  /// Reads of the 512-byte sector at `offset` fail until a write touches it, which zeroes the rest.
  void add_bad_sector(const std::string& name, std::size_t offset);
  void add_random_bad_sector();
  /// While set, whatever creates or extends a file fails.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// While set, every read fails. The files stay intact.
  void set_read_failure(bool should_fail) { should_reads_fail_ = should_fail; }
  /// Lets `skipped_count` calls of any kind succeed, and fails the next `failure_count`.
  void fail_calls(std::size_t skipped_count, std::size_t failure_count = 1) {
    first_failing_call_ = call_count_ + skipped_count;
    failing_call_count_ = failure_count;
  }
  /// Counts the listings, opens, reads, size queries, changes and syncs.
  [[nodiscard]] std::size_t get_call_count() const { return call_count_; }
  /// While set, every sync fails.
  void set_sync_failure(bool should_fail) {
    failing_name_part_ = should_fail ? std::optional<std::string>{""} : std::nullopt;
  }
  /// Fails only the syncs of files whose name contains `name_part`.
  void set_sync_failure_for(const std::string& name_part) { failing_name_part_ = name_part; }
  /// Lets `count` more changes and syncs of files succeed, until the next crash_process.
  void fail_after_operations(std::size_t count) { remaining_operation_count_ = count; }
  [[nodiscard]] std::size_t get_used_bytes() const;

  Result<std::vector<std::string>> list_files() override;
  Result<FilePointer> open_file(const std::string& name) override;
  Result<FilePointer> open_writable_file(const std::string& name) override;
  Result<> rename_file(const std::string& name, const std::string& new_name) override;
  Result<> unlink_file(const std::string& name) override;
  DiskOperation run_task(std::function<void()> task, DiskQueue queue) override;
  [[nodiscard]] DiskOperation get_last_operation(DiskQueue queue) const {
    return {queue, queues_[to_underlying(queue)].submitted_count};
  }
  [[nodiscard]] bool is_complete(DiskOperation operation) const override;
  void wait_for(DiskOperation operation) override;
  void wake_queue(DiskQueue /*queue*/) override { ++wake_count_; }
  Result<MarkerPointer> map_marker(std::size_t min_size) override;

  [[nodiscard]] std::size_t get_wake_count() const { return wake_count_; }
  /// Counts the calls of File::sync.
  [[nodiscard]] std::size_t get_sync_count() const { return sync_count_; }

 private:
  class StoredFile;
  class OpenFile;
  class Marker;
  using Task = std::function<void()>;
  struct Queue {
    std::deque<Task> tasks;
    std::uint64_t submitted_count = 0;
    std::uint64_t completed_count = 0;
  };

  void store_file(const std::string& name, Bytes content);
  [[nodiscard]] Result<> check_space(const std::string& name) const;
  Result<> check_sync(const std::string& name);
  Result<> count_call();
  Result<> count_operation();
  /// Returns a file whose name contains `name_part`, and an offset in its written part.
  std::optional<std::pair<std::string, std::size_t>> draw_written_byte(
      const std::string& name_part);

  std::mt19937_64 random_;
  std::map<std::string, std::shared_ptr<StoredFile>> files_;
  std::array<Queue, kDiskQueueCount> queues_;
  std::shared_ptr<Marker> marker_;
  bool is_manual_ = false;
  bool is_full_ = false;
  bool should_reads_fail_ = false;
  std::size_t call_count_ = 0;
  std::size_t first_failing_call_ = 0;
  std::size_t failing_call_count_ = 0;
  std::optional<std::string> failing_name_part_;
  std::size_t remaining_operation_count_ = SIZE_MAX;
  std::size_t sync_count_ = 0;
  std::size_t wake_count_ = 0;
};

}  // namespace kestrel
