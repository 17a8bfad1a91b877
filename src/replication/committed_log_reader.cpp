#include "replication/committed_log_reader.h"

#include <algorithm>
#include <utility>

#include "replication/durable_state.h"

namespace kestrel {

using replication::LogScanner;

namespace {

/// Fails if replica.state has an unknown version. A missing or corrupt file is no error.
Result<> check_directory_version(DiskReader& disk) {
  KESTREL_RETURN_IF_ERROR(replication::DurableState::read_file_record(disk));
  return {};
}

}  // namespace

Result<CommittedLogReader> CommittedLogReader::open(DiskReader& disk) {
  KESTREL_RETURN_IF_ERROR(check_directory_version(disk));
  Result<CommittedLogReader> reader = CommittedLogReader{disk};
  KESTREL_RETURN_IF_ERROR(reader->restart_scan());
  reader->scanner_.reset();  // The first read starts at the segment that seek_to_index selects.
  return reader;
}

Result<std::optional<LogEntry>> CommittedLogReader::read_next_entry() {
  if (!scanner_ || cursor_.index >= next_index_) {
    KESTREL_RETURN_IF_ERROR(restart_scan());
    if (scanner_ && cursor_.index >= next_index_) {
      return make_error("log entry {} was trimmed: the log starts at index {}", next_index_,
                        cursor_.index + 1);
    }
  }
  while (scanner_) {
    if (cursor_.index >= commit_index_) {
      if (const Result<> result = read_ahead(); !result) {
        // The segment may have been trimmed or replaced meanwhile.
        KESTREL_RETURN_IF_ERROR(restart_scan());
        if (!scanner_ || cursor_.index >= next_index_) {
          return read_next_entry();
        }
        return tl::unexpected{result.error()};
      }
      if (cursor_.index >= commit_index_) {
        break;
      }
    }
    Bytes entries = Bytes{entries_}.subspan(consumed_size_);
    const StoredEntry entry = *consume_entry(entries);
    consumed_size_ += entry.bytes.size();
    cursor_.advance(entry);
    if (cursor_.index == next_index_) {
      ++next_index_;
      entry_bytes_ = entry.bytes;
      return decode_entry(cursor_, entry);
    }
  }
  return std::nullopt;
}

/// Reads until the commit index advances, or to the log's end. A new leader may then replace the
/// entries that are not committed.
Result<> CommittedLogReader::read_ahead() {
  entries_.erase(entries_.begin(), entries_.begin() + std::exchange(consumed_size_, 0));
  if (std::exchange(is_at_end_, false) && !scanner_->has_read_current_entries()) {
    entries_.clear();
    KESTREL_RETURN_IF_ERROR(scanner_->rewind(cursor_));
  }
  while (cursor_.index >= commit_index_) {
    const auto block = scanner_->read_block();
    KESTREL_RETURN_IF_ERROR(block);
    if (scanner_->get_corruption()) {
      return tl::unexpected{*scanner_->get_corruption()};
    }
    if (block->empty()) {
      is_at_end_ = true;
      return {};
    }
    append_bytes(entries_, *block);
    const LogCursor& end = scanner_->get_cursor();
    commit_index_ = std::min(end.context.commit_index, end.index);
  }
  return {};
}

Result<> CommittedLogReader::restart_scan() {
  // Opening fails if the replica has just removed a listed segment, so it is repeated once.
  const auto open_scanner = [this](std::uint64_t index) {
    auto scanner = LogScanner::open(*disk_, index);
    return scanner ? std::move(scanner) : LogScanner::open(*disk_, index);
  };
  scanner_.reset();
  const auto first = open_scanner(0);
  KESTREL_RETURN_IF_ERROR(first);
  first_index_ = *first ? (*first)->get_cursor().index + 1 : 1;
  auto scanner = open_scanner(next_index_ - 1);
  KESTREL_RETURN_IF_ERROR(scanner);
  scanner_ = std::move(*scanner);
  cursor_ = scanner_ ? scanner_->get_cursor() : LogCursor{};
  entries_.clear();
  consumed_size_ = 0;
  commit_index_ = 0;
  is_at_end_ = false;
  return {};
}

Result<std::optional<LogSummary>> summarize_log(DiskReader& disk, bool should_verify) {
  KESTREL_RETURN_IF_ERROR(check_directory_version(disk));
  auto scanner = LogScanner::open(disk, 0);
  KESTREL_RETURN_IF_ERROR(scanner);
  const auto first_indexes = replication::kSegmentNames.list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  const LogCursor start = *scanner ? (*scanner)->get_cursor() : LogCursor{};
  if (!first_indexes->empty() &&
      (!*scanner || (should_verify && first_indexes->front() <= start.index))) {
    return make_error("{} has a corrupt header",
                      replication::kSegmentNames.format_name(first_indexes->front()));
  }
  if (*scanner && !should_verify) {
    scanner = LogScanner::open(disk, UINT64_MAX);
    KESTREL_RETURN_IF_ERROR(scanner);
  }
  if (!*scanner) {
    return std::nullopt;
  }
  for (bool has_entries = true; has_entries;) {
    const auto block = (*scanner)->read_block();
    KESTREL_RETURN_IF_ERROR(block);
    has_entries = !block->empty();
  }
  if (should_verify) {
    KESTREL_RETURN_IF_ERROR((*scanner)->check_end());
  }
  const LogCursor& end = (*scanner)->get_cursor();
  return LogSummary{start.index + 1, end.index, end.offset - start.offset};
}

}  // namespace kestrel
