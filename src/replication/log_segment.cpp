#include "replication/log_segment.h"

#include <algorithm>
#include <ranges>
#include <thread>
#include <utility>

namespace kestrel::replication {
namespace {

constexpr std::size_t kMaxBlockSize = 2 << 20;
constexpr Duration kWriteCompletionTime = 100ms;
constexpr std::size_t kPreallocationSize = 1 << 20;

std::string format_segment_name(const LogCursor& segment) {
  return kSegmentNames.format_name(segment.index + 1);
}

Error make_corruption_error(const LogCursor& segment, const LogCursor& cursor) {
  return {fmt::format("{} is corrupt at index {}", format_segment_name(segment), cursor.index + 1)};
}

}  // namespace

Result<ByteBuffer> read_segment_block(DiskReader& disk, const LogCursor& segment,
                                      const LogCursor& cursor, std::uint64_t end_offset) {
  const std::string name = format_segment_name(segment);
  std::optional<Error> read_error;
  auto reader = disk.open_file(name).and_then(
      [&](FilePointer file) { return SegmentReader::open(std::move(file), name, read_error); });
  KESTREL_RETURN_IF_ERROR(reader);
  const auto is_found = *reader ? (*reader)->seek_to(cursor) : false;
  KESTREL_RETURN_IF_ERROR(is_found);
  const std::size_t size = end_offset - cursor.offset;
  ByteBuffer block;
  LogCursor end = cursor;
  for (bool has_entries = *is_found; has_entries && block.size() < std::min(size, kMaxBlockSize);) {
    const std::size_t old_size = block.size();
    if (const Result<> result = (*reader)->read_entries(end, block); !result) {
      read_error = result.error();
    }
    has_entries = block.size() > old_size;
  }
  block.resize(std::min(block.size(), size));
  if (block.empty()) {
    return tl::unexpected{read_error.value_or(make_corruption_error(segment, cursor))};
  }
  return block;
}

Result<> remove_segments_through(Disk& disk, std::uint64_t index) {
  const auto first_indexes = kSegmentNames.list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  for (std::size_t next = 1; next < first_indexes->size() && (*first_indexes)[next] <= index + 1;
       ++next) {
    KESTREL_RETURN_IF_ERROR(
        disk.retire_file(kSegmentNames.format_name((*first_indexes)[next - 1])));
  }
  return {};
}

Result<> remove_segments_from(Disk& disk, std::uint64_t index) {
  auto first_indexes = kSegmentNames.list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  for (; !first_indexes->empty() && first_indexes->back() > index; first_indexes->pop_back()) {
    KESTREL_RETURN_IF_ERROR(disk.unlink_file(kSegmentNames.format_name(first_indexes->back())));
  }
  return {};
}

Result<std::optional<LogScanner>> LogScanner::open(DiskReader& disk, std::uint64_t index) {
  auto first_indexes = kSegmentNames.list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  LogScanner scanner{disk};
  // The earlier segments from newest to oldest, and then the later ones.
  std::reverse(first_indexes->begin(),
               std::ranges::partition_point(
                   *first_indexes, [index](std::uint64_t first) { return first - 1 <= index; }));
  for (const std::uint64_t first_index : *first_indexes) {
    const auto is_open = scanner.open_segment(first_index, nullptr);
    KESTREL_RETURN_IF_ERROR(is_open);
    if (*is_open) {
      return scanner;
    }
  }
  return std::nullopt;
}

/// Returns false if the header is torn or corrupt, or does not continue `expected`.
Result<bool> LogScanner::open_segment(std::uint64_t first_index, const LogCursor* expected) {
  const std::string name = kSegmentNames.format_name(first_index);
  auto file = disk_->open_file(name);
  KESTREL_RETURN_IF_ERROR(file);
  std::optional<Error> read_error;
  auto reader = SegmentReader::open(std::move(*file), name, read_error);
  KESTREL_RETURN_IF_ERROR(reader);
  if (read_error) {
    return tl::unexpected{*read_error};
  }
  if (!*reader || (*reader)->get_start().index + 1 != first_index ||
      (expected && !(*reader)->get_start().is_at(*expected))) {
    return false;
  }
  reader_ = std::move(*reader);
  cursor_ = reader_->get_start();
  segments_.push_back(cursor_);
  return true;
}

Result<Bytes> LogScanner::read_block() {
  corruption_.reset();
  if (auto entries = read_entries(); !entries || !entries->empty()) {
    return entries;
  }
  const auto first_indexes = kSegmentNames.list_numbers(*disk_);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  const auto next = std::ranges::upper_bound(*first_indexes, segments_.back().index + 1);
  if (next == first_indexes->end()) {
    return Bytes{};
  }
  // A writer completes a segment before it creates the next, perhaps after the read above.
  if (auto entries = read_entries(); !entries || !entries->empty()) {
    return entries;
  }
  const auto is_open = open_segment(*next, &cursor_);
  KESTREL_RETURN_IF_ERROR(is_open);
  if (*is_open) {
    return read_block();
  }
  // Only the newest segment can be torn by power loss.
  if (first_indexes->back() != cursor_.index + 1) {
    corruption_ = make_corruption_error(segments_.back(), cursor_);
  }
  return Bytes{};
}

Result<Bytes> LogScanner::read_entries() {
  buffer_.clear();
  return reader_->read_entries(cursor_, buffer_).map([this] { return Bytes{buffer_}; });
}

Result<> LogScanner::check_end() {
  if (corruption_) {
    return tl::unexpected{*corruption_};
  }
  const auto first_indexes = kSegmentNames.list_numbers(*disk_);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  const auto is_written = reader_->has_unread_bytes(cursor_);
  KESTREL_RETURN_IF_ERROR(is_written);
  if (!*is_written &&
      (first_indexes->empty() || first_indexes->back() <= segments_.back().index + 1)) {
    return {};
  }
  std::this_thread::sleep_for(kWriteCompletionTime);
  const auto entries = read_block();
  KESTREL_RETURN_IF_ERROR(entries);
  return entries->empty() ? tl::unexpected{make_corruption_error(segments_.back(), cursor_)}
                          : Result<>{};
}

Result<> LogScanner::rewind(const LogCursor& cursor) {
  while (segments_.back().offset > cursor.offset) {
    segments_.pop_back();
  }
  const LogCursor segment = segments_.back();
  segments_.pop_back();
  const auto is_found = open_segment(segment.index + 1, &segment).and_then([&](bool is_open) {
    return is_open ? reader_->seek_to(cursor) : false;
  });
  KESTREL_RETURN_IF_ERROR(is_found);
  if (!*is_found) {
    return make_error("{} was replaced", format_segment_name(segment));
  }
  cursor_ = cursor;
  return {};
}

bool LogScanner::has_read_current_entries() {
  return reader_ && disk_->open_file(format_segment_name(segments_.back()))
                        .map([&](FilePointer file) { return reader_->reopen(std::move(file)); })
                        .value_or(false);
}

Result<> SegmentWriter::write(const SegmentWrite& request) {
  if (!file_ || request.is_rewind || request.segment.index != segment_index_) {
    KESTREL_RETURN_IF_ERROR(open_segment(request));
  }
  KESTREL_RETURN_IF_ERROR(appender_.append_entries(*file_, request.previous, request.parts));
  std::uint64_t file_offset = appender_.get_file_offset();
  if (should_preallocate_ && file_offset > file_size_) {
    const ByteBuffer zeros(std::min<std::uint64_t>(file_offset, kPreallocationSize));
    KESTREL_RETURN_IF_ERROR(file_->write(file_offset, zeros));
    file_offset += zeros.size();
  }
  file_size_ = std::max(file_size_, file_offset);
  return request.should_sync ? sync_file() : Result<>{};
}

Result<> SegmentWriter::open_segment(const SegmentWrite& request) {
  if (request.is_rewind) {
    KESTREL_RETURN_IF_ERROR(remove_segments_from(disk_, request.segment.index + 1));
  }
  const std::string name = format_segment_name(request.segment);
  auto file = disk_.open_writable_file(name);
  KESTREL_RETURN_IF_ERROR(file);
  if (previous_file_) {
    previous_file_->evict_cache(previous_file_size_);
  }
  previous_file_ = std::exchange(file_, std::move(*file));
  segment_index_ = request.segment.index;
  KESTREL_RETURN_IF_ERROR(
      request.previous.offset == request.segment.offset
          ? appender_.start_file(*file_, request.segment, request.active_version)
          : appender_.continue_file(file_, name, request.previous));
  previous_file_size_ = std::exchange(file_size_, appender_.get_file_offset());
  if (!request.is_rewind) {
    return {};
  }
  // The syncs keep a power loss from mixing the removed entries with their replacements.
  return file_->resize(file_size_)
      .and_then([this] { return sync_file(); })
      .and_then([this] { return appender_.cut_last_block(*file_); })
      .and_then([this](bool has_written) { return has_written ? sync_file() : Result<>{}; });
}

Result<> SegmentWriter::sync_file() {
  Result<> result = file_->sync();
  if (!result) {
    file_->evict_cache(file_size_);  // Linux marks the pages of a failed write clean.
  }
  return result;
}

}  // namespace kestrel::replication
