#pragma once

#include <optional>
#include <string>

#include "replication/entry_codec.h"
#include "storage/disk.h"

// The content of one log segment: a header, and then blocks that each encode a run of entries. In
// version 2, the entries follow the header as they are. See src/storage/README.md. Everything here
// blocks.

namespace kestrel::replication {

/// A segment keeps the version with which it was started. A release refuses a later one, and so
/// never takes its blocks for damage.
enum class SegmentVersion : std::uint32_t {
  kPlain = 2,
  kBlocks,
  kPredictedBlocks,  // Since RuleVersion::kRelease041.
};

struct BlockHeader {
  /// A truncation lowers it in place, so that no entry that stays is ever rewritten.
  struct KeptSize {
    std::uint32_t size = 0;
    std::uint32_t complement = 0;
  } kept;
  std::uint32_t checksum = 0;  // Of the rest of the header. The encoding verifies itself.
  std::uint32_t encoding_size = 0;
  std::uint32_t run_size = 0;
  std::uint32_t last_history_tag = 0;  // The low half of the last entry's history id.
  // The cursor before the first entry.
  std::uint64_t offset = 0;
  std::uint64_t index = 0;
  HistoryId history_id{};

  [[nodiscard]] std::uint64_t get_end_offset() const { return offset + kept.size; }
};

struct SegmentBlock {
  std::uint64_t file_offset = 0;
  BlockHeader header;

  [[nodiscard]] std::uint64_t get_file_end() const {
    return file_offset + sizeof(header) + header.encoding_size;
  }
  /// Returns where the next block starts, unless it would then cross a frame's end.
  [[nodiscard]] std::uint64_t get_next_offset() const;
};

/// Reads one segment. Another process may be appending to it, or truncating it.
class SegmentReader {
 public:
  /// Returns std::nullopt if the header is torn or corrupt, and sets `read_error` if it is
  /// unreadable. Fails for an unknown version.
  [[nodiscard]] static Result<std::optional<SegmentReader>> open(FilePointer file,
                                                                 const std::string& name,
                                                                 std::optional<Error>& read_error);

  /// Appends the next intact entries after `cursor`, if any, and moves `cursor` past them. The
  /// cursor is the segment's start, the one of seek_to, or the result of the previous call.
  [[nodiscard]] Result<> read_entries(LogCursor& cursor, ByteBuffer& output);
  /// Returns false if the segment has no entry that ends at or after `cursor`.
  [[nodiscard]] Result<bool> seek_to(const LogCursor& cursor);
  /// Returns whether anything but zeros follows the entries that were read, which end at `cursor`.
  [[nodiscard]] Result<bool> has_unread_bytes(const LogCursor& cursor);
  /// Continues in `file`. Returns whether that is known to have the entries that were read.
  [[nodiscard]] bool reopen(FilePointer file);

  [[nodiscard]] const LogCursor& get_start() const { return start_; }
  [[nodiscard]] SegmentVersion get_version() const { return version_; }
  /// After seek_to, the block of the byte before the cursor, unless that is the segment's start.
  [[nodiscard]] const std::optional<SegmentBlock>& get_last_block() const { return last_block_; }

 private:
  SegmentReader(FilePointer file, const LogCursor& start, SegmentVersion version)
      : file_{std::move(file)}, start_{start}, version_{version} {}

  [[nodiscard]] Result<Bytes> read_bytes(std::uint64_t file_offset, std::size_t size);
  [[nodiscard]] Result<std::optional<SegmentBlock>> read_block_header(std::uint64_t file_offset);
  [[nodiscard]] Result<> read_blocks(std::uint64_t file_offset, LogCursor& cursor,
                                     ByteBuffer& output);
  [[nodiscard]] std::uint64_t find_next_offset(const LogCursor& cursor) const;

  FilePointer file_;
  LogCursor start_;
  SegmentVersion version_;
  std::optional<SegmentBlock> last_block_;
  ByteBuffer buffer_;
  std::unique_ptr<EntryDecoder> decoder_ = std::make_unique<EntryDecoder>();
};

/// Appends to one segment at a time, and never syncs.
class SegmentAppender {
 public:
  /// Writes the header of a segment that starts at `start`, in the format of `active_version`.
  [[nodiscard]] Result<> start_file(File& file, const LogCursor& start, RuleVersion active_version);
  /// Continues after `end` in the existing file `name`. Its block stays whole until cut_last_block.
  [[nodiscard]] Result<> continue_file(const FilePointer& file, const std::string& name,
                                       const LogCursor& end);
  /// Call it once the file durably ends at get_file_offset(). Returns whether it has written.
  [[nodiscard]] Result<bool> cut_last_block(File& file);
  /// `parts` are the entries after `previous`.
  [[nodiscard]] Result<> append_entries(File& file, const LogCursor& previous,
                                        std::array<Bytes, 2> parts);

  [[nodiscard]] std::uint64_t get_file_offset() const { return file_offset_; }

 private:
  [[nodiscard]] Result<> write_bytes(File& file, Bytes bytes);

  std::uint64_t file_offset_ = 0;
  SegmentVersion version_{};
  std::optional<SegmentBlock> cut_block_;
  ByteBuffer buffer_;
  EntryEncoder encoder_;
};

}  // namespace kestrel::replication
