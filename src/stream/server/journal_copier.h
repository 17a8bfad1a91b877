#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "core/congestion_window.h"
#include "stream/client/retry_timer.h"
#include "stream/running_timer.h"
#include "stream/server/journal_copy_server.h"

namespace kestrel {

/// Copies one closed journal file from a peer unchanged, and verifies it before it gets its name.
/// The replicated log has priority: the copy prefers the peer that does not lead, and is slow if it
/// needs the leader or while this replica's log is behind.
class JournalCopier {
 public:
  JournalCopier(const NodeContext& context, Disk& disk, JournalCatalog& catalog);

  /// `range` is a result of JournalCatalog::get_valid_range. Requires !is_active().
  void start_copy(SequenceRange range, MonotonicTime now);
  void on_reply(const Datagram& datagram, MonotonicTime now);
  /// Requires is_active(). Returns true once the catalog has the file, false if neither peer has
  /// supplied an intact one, and otherwise nothing.
  [[nodiscard]] std::optional<bool> poll(MonotonicTime now, bool is_log_current);

  [[nodiscard]] bool is_active() const { return range_.has_value(); }

 private:
  /// The chunks of one request.
  struct Piece {
    ByteBuffer bytes;
    std::uint64_t missing_mask = 0;
    MonotonicTime deadline;
    std::uint32_t attempt_count = 0;
  };
  /// Only the disk thread uses it while a write is pending.
  struct Output {
    Result<FilePointer> file;  // Holds the first error.
    std::vector<Sequence> day_starts;
    std::size_t unsynced_bytes = 0;
  };
  /// The attempt at one peer.
  struct Transfer {
    MonotonicTime start_time;
    std::optional<std::uint32_t> file_size;
    std::uint64_t next_offset = 0;
    std::map<std::uint64_t, Piece> pieces;  // Incomplete, by offset.
    std::shared_ptr<Output> output = std::make_shared<Output>();
    bool is_from_leader = false;
    bool is_installing = false;
  };

  void start_transfer(MonotonicTime now);
  void select_next_source(MonotonicTime now);
  void add_chunk(std::uint64_t offset, Bytes chunk);
  void add_piece();
  void send_requests(MonotonicTime now, bool is_log_current);
  void submit_write(std::function<Result<>(Output&)> write);
  void install_file();
  void register_file();
  [[nodiscard]] std::size_t get_piece_size(std::uint64_t offset) const;
  [[nodiscard]] std::uint64_t get_chunk_mask(std::uint64_t offset) const;
  [[nodiscard]] SequenceRange get_file_range() const {
    return catalog_.get_layout().get_file_range(range_->last);
  }

  NodeContext context_;
  Disk& disk_;
  JournalCatalog& catalog_;
  std::size_t chunk_size_;
  std::size_t max_piece_size_;
  std::optional<SequenceRange> range_;
  std::deque<std::uint8_t> sources_;  // The peers that have not failed; the first is being used.
  std::optional<std::uint8_t> leader_index_;  // According to the replies.
  bool has_avoided_leader_ = false;
  bool has_temporary_file_ = false;
  std::array<MonotonicTime, kReplicaCount> silence_end_times_{};  // A peer is skipped until then.
  Transfer transfer_;
  std::deque<DiskOperation> writes_;
  RunningTimer silence_timer_;
  RetryTimer retry_timer_{5ms};
  CongestionWindow window_;
  MonotonicTime reduction_time_;  // A retry from then on reduces `window_`.
  MonotonicTime send_time_;
  Metric& event_count_;
  Metric& byte_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel
