#pragma once

#include <deque>
#include <future>
#include <map>
#include <memory>
#include <optional>

#include "core/metrics.h"
#include "core/time.h"
#include "feed/chunk.h"
#include "storage/disk.h"

namespace kestrel::feed {

/// A replica's encoded chunks of the current and the previous session, in segment files. A segment
/// holds consecutive chunks, and no two chunks overlap. A chunk that is lost leaves a hole, and
/// never an error: the peers have it too. So does one that is unreadable, but it stays stored,
/// because the peers' reads may fail at the same time. Reads and writes run as disk tasks.
class Archive {
 public:
  struct Range {
    FeedPosition first;
    std::uint64_t end_number = 0;
  };

  Archive(Disk& disk, std::uint64_t genesis_id, std::uint64_t max_size, Metrics& metrics);

  /// Indexes the stored chunks that start before `end`, and removes the others, which may be torn
  /// and which the log repeats. Call it first. Blocks. After an I/O error, poll repeats it.
  void load_chunks(FeedPosition end);
  /// `chunk` is not empty, and is within a hole. It is dropped if too much is unwritten.
  void add_chunk(const Chunk& chunk);
  /// Removes the sessions before the one that precedes `day_number`.
  void start_session(std::uint64_t day_number);
  /// The oldest segments are removed to stay within `max_size` bytes.
  void set_max_size(std::uint64_t max_size);
  /// A read then blocks for at most `timeout`, and not at all while an earlier one is overdue.
  void set_read_timeout(Duration timeout) { read_timeout_ = timeout; }
  /// Makes the chunks so far durable. get_synced_count then reaches the result.
  [[nodiscard]] std::uint64_t request_sync() { return ++requested_sync_count_; }
  void poll(MonotonicTime now);

  /// Returns the encoded chunk that has `position`, or else the session's next one, or no bytes.
  /// Removes the segment of a corrupt one. Blocks. After a timeout, a later call gets the chunk.
  [[nodiscard]] ByteBuffer read_encoded(FeedPosition position);
  /// Likewise, but only the chunk that has `position`.
  [[nodiscard]] std::optional<Chunk> read_chunk(FeedPosition position);

  /// Returns the first range of missing messages from `first` to `end_number`.
  [[nodiscard]] std::optional<Range> find_hole(FeedPosition first, std::uint64_t end_number) const;
  /// Returns the first stored position from `position` on, in any session.
  [[nodiscard]] std::optional<FeedPosition> find_first(FeedPosition position) const;
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_max_size() const { return max_size_; }
  [[nodiscard]] std::uint64_t get_synced_count() const { return synced_count_; }
  [[nodiscard]] bool has_write_error() const { return retry_time_.has_value(); }
  [[nodiscard]] bool has_work() const {
    return job_ || !operations_.empty() || synced_count_ < requested_sync_count_;
  }

 private:
  using SharedBytes = std::shared_ptr<const ByteBuffer>;

  struct Entry {
    std::uint64_t first_number = 0;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
    std::weak_ptr<const ByteBuffer> unwritten_bytes;
  };

  struct Segment {
    std::vector<Entry> entries;  // Not empty.
    std::uint64_t end_number = 0;

    [[nodiscard]] std::uint32_t get_size() const {
      return entries.back().offset + entries.back().size;
    }
  };
  using Segments = std::map<FeedPosition, Segment>;

  struct Operation {
    std::string name;
    std::uint64_t offset = 0;
    SharedBytes bytes;       // Null removes the file.
    bool is_repair = false;  // A write over a bad sector may fail for good, so it is not repeated.
  };

  struct ReadOutcome {
    ByteBuffer bytes;  // Zeros if the file is gone.
    std::optional<Error> error;
  };

  struct Job {
    std::deque<Operation> operations;  // The task removes each one that succeeds.
    /// A failed sync may drop the written pages, so these writes are then repeated.
    std::deque<Operation> unsynced_writes;
    std::uint64_t sync_count = 0;  // 0 unless it syncs.
    Result<> result;
  };

  [[nodiscard]] static Result<> run_job(Disk& disk, Job& job);
  [[nodiscard]] static Result<> sync_writes(Disk& disk, const std::deque<Operation>& writes);
  /// Returns std::nullopt while the disk has not answered.
  [[nodiscard]] std::optional<ReadOutcome> read_entry(FeedPosition first, const std::string& name,
                                                      const Entry& entry);
  [[nodiscard]] Result<> load_segments(FeedPosition end);
  [[nodiscard]] Result<> load_segment(FeedPosition first, FeedPosition end);
  void rewrite_chunk(const Chunk& chunk, const SharedBytes& bytes);
  /// Returns the segment that has `position`, or else the next one.
  [[nodiscard]] Segments::const_iterator find_segment(FeedPosition position) const;
  void finish_job(MonotonicTime now);
  void remove_segment(Segments::const_iterator segment);
  void trim_segments();

  Disk& disk_;
  std::uint64_t genesis_id_;
  std::uint64_t max_size_;
  Segments segments_;
  std::uint64_t size_ = 0;
  /// The chunks whose last read has failed: their end numbers by their first positions.
  std::map<FeedPosition, std::uint64_t> unreadable_chunks_;
  std::optional<Duration> read_timeout_;
  DiskOperation overdue_operation_;  // The last read that has timed out.
  std::map<FeedPosition, std::future<ReadOutcome>> overdue_reads_;  // By their chunks.
  std::optional<FeedPosition> load_end_;  // Set while load_chunks must be repeated.
  MonotonicTime load_retry_time_;
  std::uint64_t day_number_ = 0;  // Of the last start_session.

  std::deque<Operation> operations_;  // Not in a job yet.
  std::uint64_t queued_size_ = 0;     // Of their bytes.
  std::deque<Operation> unsynced_writes_;
  std::shared_ptr<Job> job_;
  DiskOperation job_operation_;
  std::optional<MonotonicTime> retry_time_;
  std::uint64_t requested_sync_count_ = 0;
  std::uint64_t synced_count_ = 0;

  Metric& size_metric_;
  Metric& written_size_;
  Metric& error_count_;
};

}  // namespace kestrel::feed
