#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "stream/journal/trade_journal_reader.h"

namespace kestrel {

struct ClosedFile {
  SequenceRange range;
  std::uint64_t size = 0;
};

/// Writes consecutive journal files. Every method blocks. A file gets its final name only once it
/// is complete and synced, and an interrupted one is resumed, so a crash at any point loses no
/// synced event.
class TradeJournalWriter {
 public:
  TradeJournalWriter(Disk& disk, JournalLayout layout) : disk_{disk}, layout_{layout} {}

  /// Leaves the current file open and synced, and continues in the file of `sequence`, after the
  /// intact blocks at its start.
  [[nodiscard]] Result<> start_file(Sequence sequence);
  /// Appends the consecutive `events` that follow the last sequence, and closes each full file.
  [[nodiscard]] Result<> append_events(EventSpan events);
  /// Appends the events through `last` that `reader` has, up to its first hole.
  [[nodiscard]] Result<> copy_events(TradeJournalReader& reader, Sequence last);
  /// Leaves a hole through `sequence`.
  [[nodiscard]] Result<> skip_through(Sequence sequence);
  /// Closes a file that will not become full: a generation's last.
  [[nodiscard]] Result<> close_file();
  /// Makes the appended events visible to readers. They then survive a process crash.
  [[nodiscard]] Result<> flush();
  [[nodiscard]] Result<> sync();
  /// Call it after a failure. A failed sync leaves clean pages that the disk lacks, so the next
  /// writer must read the disk.
  void evict_cache();

  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] Sequence get_synced_sequence() const { return synced_sequence_; }
  /// Returns the size of the current file.
  [[nodiscard]] std::uint64_t get_open_size() const { return file_ ? file_->size : 0; }
  /// Returns the files that were closed since the last call.
  [[nodiscard]] std::vector<ClosedFile> take_closed_files() { return std::exchange(closed_, {}); }

 private:
  struct OpenFile {
    SequenceRange range;
    FilePointer handle;
    std::uint64_t size = 0;  // Without `output`.
    std::uint64_t synced_size = 0;
    ByteBuffer output;  // Not written yet.
    std::vector<BlockLocation> blocks;
    std::vector<StreamEvent> block_events;  // Of the incomplete block.
    FilePointer tail;
    std::size_t tail_slot = 0;  // The other one has the synced tail.
    bool is_tail_synced = true;
    Sequence tail_sequence{};  // The last event in the tail file.
  };

  [[nodiscard]] std::string format_name(JournalFileKind kind) const;
  Result<> open_file(Sequence sequence);
  Result<> resume_blocks();
  Result<> resume_tail();
  void end_block();
  void write_block(EventSpan events);
  Result<> write_output();
  Result<> write_tail();

  Disk& disk_;
  JournalLayout layout_;
  std::optional<OpenFile> file_;
  AccountIndexBuilder index_;  // Of `file_`.
  Sequence last_sequence_{};
  Sequence synced_sequence_{};
  std::vector<ClosedFile> closed_;
};

}  // namespace kestrel
