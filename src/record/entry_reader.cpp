#include "record/entry_reader.h"

#include <fcntl.h>

#include "storage/posix_open_file.h"

namespace kestrel::record {

Result<bool> EntryReader::open_segment(const RecordFile& segment, LogPosition position) {
  read_error_.reset();
  auto reader = open_posix_file(segment.path, O_RDONLY).and_then([&](FilePointer file) {
    return replication::SegmentReader::open(std::move(file), segment.path, read_error_);
  });
  KESTREL_RETURN_IF_ERROR(reader);
  // A live segment grows. What was read beyond its last index may have been replaced since.
  const bool is_continued = reader_ && *reader && cursor_.get_position() == position &&
                            (*reader)->get_start().is_at(reader_->get_start()) &&
                            (*reader)->seek_to(cursor_).value_or(false);
  reader_ = std::move(*reader);
  segment_ = segment;
  unread_entries_ = {};
  if (!reader_ || reader_->get_start().index != segment.start_index) {
    cursor_ = {.index = segment.start_index};
    segment_.last_index = segment.start_index;
    reader_.reset();
    return false;
  }
  if (!is_continued) {
    cursor_ = reader_->get_start();
    std::ignore = reader_->seek_to(cursor_);  // It reads nothing.
  }
  buffer_end_ = cursor_;
  while (cursor_.index < position.index && read_entry()) {
  }
  if (position.history_id != HistoryId{} && cursor_.index == position.index &&
      cursor_.get_position() != position) {
    cursor_ = reader_->get_start();
    segment_.last_index = segment.start_index;
  }
  return !is_at_end();
}

std::optional<StoredEntry> EntryReader::read_entry() {
  if (unread_entries_.empty()) [[unlikely]] {
    buffer_.clear();
    if (const Result<> result = reader_->read_entries(buffer_end_, buffer_); !result) {
      read_error_ = result.error();
    }
    unread_entries_ = buffer_;
  }
  const auto entry = consume_entry(unread_entries_);
  if (entry) [[likely]] {
    cursor_.advance(*entry);
  } else {
    segment_.last_index = cursor_.index;
  }
  return entry;
}

Result<IntactPart> find_intact_part(const RecordFile& file) {
  if (file.kind == FileKind::kCheckpoint) {
    return read_checkpoint(file.path).map([&](const StoredCheckpoint& stored) {
      const bool is_intact = stored.image && stored.image->get_cursor().index == file.start_index;
      return IntactPart{is_intact ? std::optional{file.last_index} : std::nullopt,
                        stored.read_error};
    });
  }
  EntryReader reader;
  KESTREL_RETURN_IF_ERROR(reader.open_segment(file, {.index = file.start_index}));
  while (!reader.is_at_end() && reader.read_entry()) {
  }
  const std::uint64_t index = reader.get_cursor().index;
  return IntactPart{index > file.start_index ? std::optional{index} : std::nullopt,
                    reader.get_read_error()};
}

}  // namespace kestrel::record
