#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "storage/disk.h"
#include "storage/journal_record.h"

namespace kestrel {

class SegmentChain;

/// Reads a journal that another thread or process may be writing. It sees appended records,
/// whether or not they are synced or committed. For a directory, use open_posix_disk_reader.
class JournalReader {
 public:
  /// `name` is JournalOptions::name. A journal that does not exist yet is empty.
  [[nodiscard]] static Result<std::unique_ptr<JournalReader>> open(DiskReader& disk,
                                                                   std::string name);
  ~JournalReader();

  /// Catches up with the writer. Makes no system call while the writer stays in one segment.
  [[nodiscard]] Result<> refresh();

  /// Returns an error if corruption, or a write torn by power loss, has shortened the range. Reads
  /// the whole newest segment, and may refresh the range.
  [[nodiscard]] Result<> verify_range();

  /// The range as of the last refresh. A prefix that the writer has dropped stays in it until the
  /// refresh after a rollover or a failed read.
  [[nodiscard]] std::uint64_t get_first_index() const;
  [[nodiscard]] std::uint64_t get_last_index() const { return get_next_index() - 1; }
  [[nodiscard]] std::uint64_t get_next_index() const;
  [[nodiscard]] std::uint64_t get_size_bytes() const;

  /// Returns the record that spans `index`, or an error if it is out of range, corrupt or removed.
  /// The payload is a verified copy that is valid until the next read.
  [[nodiscard]] Result<JournalRecord> read(std::uint64_t index);

 private:
  friend class Journal;

  JournalReader(DiskReader& disk, std::string name);

  Result<> reload_chain();

  DiskReader& disk_;
  std::unique_ptr<SegmentChain> chain_;
  ByteBuffer record_copy_;
  bool has_failed_lookup_ = false;
};

}  // namespace kestrel
