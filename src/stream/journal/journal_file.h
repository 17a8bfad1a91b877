#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "stream/journal/account_index.h"
#include "stream/journal/event_block.h"

// A journal file is a JournalFileHeader and blocks. A closed one continues with the pages of the
// account index, the table of those pages, the table of the blocks, and a JournalFileFooter. Every
// byte follows from the events, so replicas have identical files. See src/stream/README.md.

namespace kestrel {

struct JournalFileHeader {
  std::array<char, 12> magic{'K', 'S', 'T', 'R', 'T', 'R', 'A', 'D', 'E', 'S', '\r', '\n'};
  std::uint32_t version = kTradeJournalVersion;
  SequenceRange range;

  bool operator==(const JournalFileHeader&) const = default;
};

struct BlockLocation {
  Sequence first{};
  std::uint32_t offset = 0;
  std::uint16_t size = 0;
  std::uint16_t event_count = 0;

  [[nodiscard]] Sequence get_last_sequence() const { return first + (event_count - 1); }
};

struct IndexPage {
  AccountId first_account_id{};
  std::uint32_t checksum = 0;
};

struct JournalFileFooter {
  std::uint32_t checksum = 0;  // Of the rest of the footer.
  std::uint32_t index_offset = 0;
  std::uint32_t entry_count = 0;
  std::uint32_t block_count = 0;
  std::uint32_t page_table_checksum = 0;
  std::uint32_t block_table_checksum = 0;
  SequenceRange indexed_range;
};

/// Appends everything that follows the blocks of a closed file, which end at `index_offset`.
void append_file_trailer(std::span<const BlockLocation> blocks, const AccountIndexBuilder& index,
                         std::uint32_t index_offset, ByteBuffer& output);

/// One account's entries in the index of `range`, oldest first.
struct AccountEntries {
  AccountId account_id = kNoAccount;
  SequenceRange range;
  std::vector<IndexEntry> entries;
};

/// Reads one journal file, which may be open, growing or damaged. Without an intact block table it
/// finds the blocks by a scan, so damage costs only the blocks that it touches.
class JournalFile {
 public:
  JournalFile(FilePointer file, SequenceRange range);

  /// Replaces `events` with at most `max_count` events from `first` to the end of its block.
  /// Returns false if no intact block has `first`.
  [[nodiscard]] bool read_events(Sequence first, std::size_t max_count,
                                 std::vector<StreamEvent>& events);
  /// Returns the account's entries, valid until the next call, or nullptr if the index is damaged.
  [[nodiscard]] const AccountEntries* read_entries(AccountId account_id);
  /// Returns the blocks in ascending order, valid until the next call of any method.
  [[nodiscard]] std::span<const BlockLocation> list_blocks();

  [[nodiscard]] bool has_intact_header();
  /// Reads the whole index and both tables.
  [[nodiscard]] bool has_intact_trailer();

 private:
  template <WireValue Value>
  bool read_array(std::uint64_t offset, std::size_t count, std::uint32_t checksum,
                  std::vector<Value>& values);
  void read_footer();
  bool read_page_table();
  bool read_page(std::size_t page_index, std::vector<IndexEntry>& entries);
  bool read_stored_entries(AccountId account_id);
  void scan_blocks();
  void index_scanned_blocks();
  bool load_block(Sequence sequence);

  FilePointer file_;
  SequenceRange range_;
  std::optional<JournalFileFooter> footer_;
  std::vector<IndexPage> pages_;
  std::vector<BlockLocation> blocks_;
  std::uint64_t scanned_size_ = 0;
  AccountIndexBuilder scanned_index_;  // Used without a footer.
  std::size_t indexed_block_count_ = 0;
  AccountEntries entries_;
  ByteBuffer block_;  // The last one read.
  SequenceRange block_range_;
  std::vector<StreamEvent> block_events_;  // All those of `block_`, unless it has direct access.
};

}  // namespace kestrel
