#include "replication/log_segment.h"

#include <algorithm>
#include <ranges>
#include <thread>
#include <utility>

#include "storage/crc32c.h"

namespace kestrel::replication {
namespace {

constexpr std::size_t kBlockSize = 4 * kMaxEntrySize;
constexpr Duration kWriteCompletionTime = 100ms;
constexpr std::size_t kPreallocationSize = 1 << 20;

struct LogSegmentHeader {
  std::uint32_t checksum = 0;  // Of the rest of the header.
  std::uint32_t version = kReplicationFormatVersion;
  std::array<char, 8> magic{'K', 'S', 'T', 'R', 'L', 'O', 'G', 'S'};
  LogCursor start;

  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(to_bytes(*this).subspan(sizeof(checksum)));
  }
};

std::string format_segment_name(const LogCursor& segment) {
  return kSegmentNames.format_name(segment.index + 1);
}

std::uint64_t get_file_offset(const LogCursor& segment, std::uint64_t offset) {
  return sizeof(LogSegmentHeader) + offset - segment.offset;
}

Error make_corruption_error(const LogCursor& segment, const LogCursor& cursor) {
  return {fmt::format("{} is corrupt at index {}", format_segment_name(segment), cursor.index + 1)};
}

}  // namespace

Result<ByteBuffer> read_segment_block(DiskReader& disk, const LogCursor& segment,
                                      const LogCursor& cursor, std::uint64_t end_offset) {
  const auto file = disk.open_file(format_segment_name(segment));
  KESTREL_RETURN_IF_ERROR(file);
  ByteBuffer block(std::min<std::uint64_t>(end_offset - cursor.offset, kBlockSize));
  const auto size = (*file)->read(get_file_offset(segment, cursor.offset), block);
  KESTREL_RETURN_IF_ERROR(size);
  LogCursor end = cursor;
  block.resize(take_intact_entries(Bytes{block}.first(*size), end).size());
  if (block.empty()) {
    return tl::unexpected{make_corruption_error(segment, cursor)};
  }
  return block;
}

Result<> remove_segments_through(Disk& disk, std::uint64_t index) {
  const auto first_indexes = kSegmentNames.list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  for (std::size_t next = 1; next < first_indexes->size() && (*first_indexes)[next] <= index + 1;
       ++next) {
    KESTREL_RETURN_IF_ERROR(
        disk.unlink_file(kSegmentNames.format_name((*first_indexes)[next - 1])));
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
  LogSegmentHeader header;
  const auto size = (*file)->read(0, std::as_writable_bytes(std::span{&header, 1}));
  if (!size) {
    corruption_ = size.error();
  }
  if (size != sizeof(header) || header.checksum != header.compute_checksum()) {
    return false;
  }
  if (header.version != kReplicationFormatVersion) {
    return make_error("{} has format version {}, expected {}", name, header.version,
                      kReplicationFormatVersion);
  }
  if (header.start.index + 1 != first_index || (expected && !header.start.is_at(*expected))) {
    return false;
  }
  file_ = std::move(*file);
  segments_.push_back(header.start);
  cursor_ = header.start;
  return true;
}

Result<Bytes> LogScanner::read_block() {
  corruption_.reset();
  if (const Bytes entries = read_entries(); !entries.empty()) {
    return entries;
  }
  const auto first_indexes = kSegmentNames.list_numbers(*disk_);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  const auto next = std::ranges::upper_bound(*first_indexes, segments_.back().index + 1);
  if (next == first_indexes->end()) {
    return Bytes{};
  }
  // A writer completes a segment before it creates the next, perhaps after the read above.
  if (const Bytes entries = read_entries(); !entries.empty()) {
    return entries;
  }
  const auto is_open = open_segment(*next, &cursor_);
  KESTREL_RETURN_IF_ERROR(is_open);
  if (*is_open) {
    return read_block();
  }
  // Only the newest segment can be torn by power loss.
  if (!corruption_ && first_indexes->back() != cursor_.index + 1) {
    corruption_ = make_corruption_error(segments_.back(), cursor_);
  }
  return Bytes{};
}

Bytes LogScanner::read_entries() {
  buffer_.resize(kBlockSize);
  const auto size = file_->read(get_file_offset(segments_.back(), cursor_.offset), buffer_);
  if (!size) {
    corruption_ = size.error();
  }
  return take_intact_entries(Bytes{buffer_}.first(size.value_or(0)), cursor_);
}

Result<> LogScanner::check_end() {
  if (corruption_) {
    return tl::unexpected{*corruption_};
  }
  const auto first_indexes = kSegmentNames.list_numbers(*disk_);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  const auto size = file_->read(get_file_offset(segments_.back(), cursor_.offset), buffer_);
  KESTREL_RETURN_IF_ERROR(size);
  const bool is_written = std::ranges::any_of(Bytes{buffer_}.first(*size),
                                              [](std::byte value) { return value != std::byte{}; });
  if (!is_written &&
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
  const auto is_open = open_segment(segment.index + 1, &segment);
  KESTREL_RETURN_IF_ERROR(is_open);
  if (!*is_open) {
    return make_error("{} was replaced", format_segment_name(segment));
  }
  cursor_ = cursor;
  return {};
}

Result<> SegmentWriter::write(const SegmentWrite& request) {
  if (!file_ || request.is_rewind || request.segment.index != segment_index_) {
    KESTREL_RETURN_IF_ERROR(open_segment(request));
  }
  std::uint64_t file_offset = get_file_offset(request.segment, request.offset);
  for (const Bytes part : request.parts) {
    KESTREL_RETURN_IF_ERROR(file_->write(file_offset, part));
    file_offset += part.size();
  }
  if (should_preallocate_ && file_offset > file_size_) {
    const ByteBuffer zeros(std::min<std::uint64_t>(file_offset, kPreallocationSize));
    KESTREL_RETURN_IF_ERROR(file_->write(file_offset, zeros));
    file_offset += zeros.size();
  }
  file_size_ = std::max(file_size_, file_offset);
  Result<> result = request.should_sync ? file_->sync() : Result<>{};
  if (!result) {
    file_->evict_cache(file_size_);  // Linux marks the pages of a failed write clean.
  }
  return result;
}

Result<> SegmentWriter::open_segment(const SegmentWrite& request) {
  if (request.is_rewind) {
    KESTREL_RETURN_IF_ERROR(remove_segments_from(disk_, request.segment.index + 1));
  }
  auto file = disk_.open_writable_file(format_segment_name(request.segment));
  KESTREL_RETURN_IF_ERROR(file);
  if (previous_file_) {
    previous_file_->evict_cache(previous_file_size_);
  }
  previous_file_ = std::exchange(file_, std::move(*file));
  previous_file_size_ = std::exchange(file_size_, get_file_offset(request.segment, request.offset));
  segment_index_ = request.segment.index;
  if (request.offset == request.segment.offset) {
    LogSegmentHeader header{.start = request.segment};
    header.checksum = header.compute_checksum();
    KESTREL_RETURN_IF_ERROR(file_->write(0, to_bytes(header)));
  }
  if (!request.is_rewind) {
    return {};
  }
  // The sync keeps a power loss from mixing the removed entries with their replacements.
  return file_->resize(file_size_).and_then([this] { return file_->sync(); });
}

}  // namespace kestrel::replication
