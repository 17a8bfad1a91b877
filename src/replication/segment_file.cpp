#include "replication/segment_file.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "storage/crc32c.h"

namespace kestrel::replication {
namespace {

/// No block crosses a multiple of this file offset, so a binary search finds any entry.
constexpr std::uint64_t kFrameSize = 1 << 20;
/// Keeps BlockHeader::kept within one sector, so that its write is atomic.
constexpr std::uint64_t kBlockAlignment = sizeof(BlockHeader::KeptSize);
constexpr std::size_t kReadSize = 2 * kMaxRunSize;

struct SegmentHeader {
  std::uint32_t checksum = 0;  // Of the rest of the header.
  SegmentVersion version{};
  std::array<char, 8> magic{'K', 'S', 'T', 'R', 'L', 'O', 'G', 'S'};
  LogCursor start;

  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(to_bytes(*this).subspan(sizeof(checksum)));
  }
};
static_assert(sizeof(SegmentHeader) % kBlockAlignment == 0);

std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

std::uint32_t compute_checksum(const BlockHeader& header) {
  return compute_crc32c(to_bytes(header).subspan(offsetof(BlockHeader, encoding_size)));
}

BlockHeader::KeptSize make_kept_size(std::uint64_t size) {
  return {static_cast<std::uint32_t>(size), ~static_cast<std::uint32_t>(size)};
}

std::optional<BlockHeader> consume_block_header(Bytes& bytes) {
  const auto header = consume_value<BlockHeader>(bytes);
  const bool is_valid = header && header->kept.size == ~header->kept.complement &&
                        header->checksum == compute_checksum(*header) &&
                        header->run_size <= kMaxRunSize && header->kept.size <= header->run_size;
  return is_valid ? header : std::nullopt;
}

/// Moves `cursor` past `entries`, which are intact, unless the first does not follow it.
bool advance_cursor(LogCursor& cursor, Bytes entries) {
  LogCursor end = cursor;
  for (auto entry = consume_entry(entries); entry; entry = consume_entry(entries)) {
    if (end.offset == cursor.offset && !verify_entry(cursor.get_position(), *entry)) {
      return false;
    }
    end.advance(*entry);
  }
  cursor = entries.empty() ? end : cursor;
  return entries.empty();
}

}  // namespace

std::uint64_t SegmentBlock::get_next_offset() const {
  return round_up(get_file_end(), kBlockAlignment);
}

Result<std::optional<SegmentReader>> SegmentReader::open(FilePointer file, const std::string& name,
                                                         std::optional<Error>& read_error) {
  SegmentHeader header;
  const auto size = file->read(0, std::as_writable_bytes(std::span{&header, 1}));
  if (!size) {
    read_error = size.error();
  }
  if (size != sizeof(header) || header.checksum != header.compute_checksum()) {
    return std::nullopt;
  }
  if (header.version < SegmentVersion::kPlain ||
      header.version > SegmentVersion::kPredictedBlocks) {
    return make_error("{} has format version {}, expected {}", name, to_underlying(header.version),
                      to_underlying(SegmentVersion::kPredictedBlocks));
  }
  return SegmentReader{std::move(file), header.start, header.version};
}

Result<> SegmentReader::read_entries(LogCursor& cursor, ByteBuffer& output) {
  const std::uint64_t file_offset = find_next_offset(cursor);
  if (version_ == SegmentVersion::kPlain) {
    return read_bytes(file_offset, kReadSize).map([&](Bytes bytes) {
      append_bytes(output, take_intact_entries(bytes, cursor));
    });
  }
  const std::uint64_t start_offset = cursor.offset;
  KESTREL_RETURN_IF_ERROR(read_blocks(file_offset, cursor, output));
  return cursor.offset == start_offset && file_offset % kFrameSize != 0
             ? read_blocks(round_up(file_offset, kFrameSize), cursor, output)
             : Result<>{};
}

Result<> SegmentReader::read_blocks(std::uint64_t file_offset, LogCursor& cursor,
                                    ByteBuffer& output) {
  const auto bytes = read_bytes(file_offset, kReadSize);
  KESTREL_RETURN_IF_ERROR(bytes);
  for (std::size_t position = 0; position < bytes->size();) {
    Bytes unread = bytes->subspan(position);
    const auto header = consume_block_header(unread);
    const std::size_t old_size = output.size();
    if (!header || header->encoding_size > unread.size() || header->offset > cursor.offset ||
        header->get_end_offset() <= cursor.offset ||
        !decoder_->decode_entries(unread.first(header->encoding_size), header->run_size,
                                  {.index = header->index, .history_id = header->history_id},
                                  output)) {
      break;
    }
    output.resize(old_size + header->kept.size);
    output.erase(output.begin() + old_size,
                 output.begin() + old_size + (cursor.offset - header->offset));
    if (!advance_cursor(cursor, Bytes{output}.subspan(old_size))) {
      output.resize(old_size);
      break;
    }
    last_block_ = {file_offset + position, *header};
    position = last_block_->get_next_offset() - file_offset;
  }
  return {};
}

// Reads nothing after the block that it finds, where a bad sector may be.
Result<bool> SegmentReader::seek_to(const LogCursor& cursor) {
  last_block_.reset();
  if (version_ == SegmentVersion::kPlain || cursor.offset == start_.offset) {
    return true;
  }
  const auto file_size = file_->get_size();
  KESTREL_RETURN_IF_ERROR(file_size);
  // A damaged frame can only make the search start too early.
  std::uint64_t low_frame = 0;
  for (std::uint64_t high_frame = *file_size / kFrameSize; low_frame < high_frame;) {
    const std::uint64_t frame = (low_frame + high_frame + 1) / 2;
    const auto block = read_block_header(frame * kFrameSize).value_or(std::nullopt);
    if (block && block->header.offset < cursor.offset) {
      low_frame = frame;
    } else {
      high_frame = frame - 1;
    }
  }
  std::uint64_t file_offset = std::max(low_frame * kFrameSize, sizeof(SegmentHeader));
  while (file_offset < *file_size) {
    const auto block = read_block_header(file_offset);
    KESTREL_RETURN_IF_ERROR(block);
    if (*block && (*block)->header.get_end_offset() >= cursor.offset) {
      last_block_ = *block;
      return last_block_->header.offset < cursor.offset;
    }
    file_offset = *block ? (*block)->get_next_offset() : round_up(file_offset + 1, kFrameSize);
  }
  return false;
}

Result<bool> SegmentReader::has_unread_bytes(const LogCursor& cursor) {
  // This covers the start of the next frame, if the next block can be there.
  return read_bytes(find_next_offset(cursor), kReadSize).map([](Bytes bytes) {
    return std::ranges::any_of(bytes, [](std::byte value) { return value != std::byte{}; });
  });
}

// Replacements belong to another history, so their block has another header.
bool SegmentReader::reopen(FilePointer file) {
  file_ = std::move(file);
  if (!last_block_) {
    return false;
  }
  const auto block = read_block_header(last_block_->file_offset).value_or(std::nullopt);
  return block && std::ranges::equal(to_bytes(block->header), to_bytes(last_block_->header));
}

Result<Bytes> SegmentReader::read_bytes(std::uint64_t file_offset, std::size_t size) {
  buffer_.resize(std::max(buffer_.size(), size));
  return file_->read(file_offset, MutableBytes{buffer_}.first(size)).map([&](std::size_t count) {
    return Bytes{buffer_}.first(count);
  });
}

Result<std::optional<SegmentBlock>> SegmentReader::read_block_header(std::uint64_t file_offset) {
  return read_bytes(file_offset, sizeof(BlockHeader)).map([&](Bytes bytes) {
    const auto header = consume_block_header(bytes);
    return header ? std::optional{SegmentBlock{file_offset, *header}} : std::nullopt;
  });
}

std::uint64_t SegmentReader::find_next_offset(const LogCursor& cursor) const {
  if (!last_block_) {
    return sizeof(SegmentHeader) + cursor.offset - start_.offset;
  }
  return cursor.offset < last_block_->header.get_end_offset() ? last_block_->file_offset
                                                              : last_block_->get_next_offset();
}

Result<> SegmentAppender::start_file(File& file, const LogCursor& start,
                                     RuleVersion active_version) {
  file_offset_ = 0;
  version_ = active_version >= RuleVersion::kRelease041 ? SegmentVersion::kPredictedBlocks
                                                        : SegmentVersion::kBlocks;
  cut_block_.reset();
  SegmentHeader header{.version = version_, .start = start};
  header.checksum = header.compute_checksum();
  return write_bytes(file, to_bytes(header));
}

Result<> SegmentAppender::continue_file(const FilePointer& file, const std::string& name,
                                        const LogCursor& end) {
  std::optional<Error> read_error;
  auto reader = SegmentReader::open(file, name, read_error);
  KESTREL_RETURN_IF_ERROR(reader);
  const auto is_found = *reader ? (*reader)->seek_to(end) : false;
  KESTREL_RETURN_IF_ERROR(is_found);
  if (!*is_found) {
    return tl::unexpected{read_error.value_or(
        Error{fmt::format("{} is corrupt before index {}", name, end.index + 1)})};
  }
  version_ = (*reader)->get_version();
  cut_block_ = (*reader)->get_last_block();
  if (version_ == SegmentVersion::kPlain) {
    file_offset_ = sizeof(SegmentHeader) + end.offset - (*reader)->get_start().offset;
    return {};
  }
  file_offset_ = cut_block_->get_file_end();
  cut_block_->header.kept = make_kept_size(end.offset - cut_block_->header.offset);
  return {};
}

// An equal size is written too, because the cache can have a value whose sync has failed.
Result<bool> SegmentAppender::cut_last_block(File& file) {
  const auto block = std::exchange(cut_block_, std::nullopt);
  if (!block || block->header.kept.size == block->header.run_size) {
    return false;
  }
  return file.write(block->file_offset, to_bytes(block->header.kept)).map([] { return true; });
}

Result<> SegmentAppender::append_entries(File& file, const LogCursor& previous,
                                         std::array<Bytes, 2> parts) {
  if (version_ == SegmentVersion::kPlain) {
    return write_bytes(file, parts[0]).and_then([&] { return write_bytes(file, parts[1]); });
  }
  const RunFormat format =
      version_ == SegmentVersion::kPredictedBlocks ? RunFormat::kPredicted : RunFormat::kBitPlanes;
  std::uint64_t offset = previous.offset;
  LogPosition position = previous.get_position();
  buffer_.clear();
  while (!parts[0].empty() || !parts[1].empty()) {
    const std::size_t start =
        round_up(file_offset_ + buffer_.size(), kBlockAlignment) - file_offset_;
    buffer_.resize(start + sizeof(BlockHeader));
    const EntryEncoder::Run run = encoder_.encode_entries(parts, position, format, buffer_);
    if (run.size == 0) {  // A truncation has overwritten the source, and a rewind will follow.
      buffer_.resize(start);
      break;
    }
    BlockHeader header{
        .kept = make_kept_size(run.size),
        .encoding_size = static_cast<std::uint32_t>(buffer_.size() - start - sizeof(BlockHeader)),
        .run_size = static_cast<std::uint32_t>(run.size),
        .last_history_tag = static_cast<std::uint32_t>(to_underlying(run.end.history_id)),
        .offset = std::exchange(offset, offset + run.size),
        .index = position.index,
        .history_id = position.history_id};
    header.checksum = compute_checksum(header);
    std::memcpy(&buffer_[start], &header, sizeof(header));
    const std::uint64_t frame_end = round_up(file_offset_ + start, kFrameSize);
    if (file_offset_ + buffer_.size() > frame_end) {
      // Zeros, and not a hole, keep the file in one extent.
      const std::size_t frame_size = frame_end - file_offset_;
      buffer_.insert(buffer_.begin() + start, frame_size - start, std::byte{});
      KESTREL_RETURN_IF_ERROR(write_bytes(file, Bytes{buffer_}.first(frame_size)));
      buffer_.erase(buffer_.begin(), buffer_.begin() + frame_size);
    }
    position = run.end;
    const std::size_t first_size = std::min(parts[0].size(), run.size);
    parts = {parts[0].subspan(first_size), parts[1].subspan(run.size - first_size)};
  }
  return write_bytes(file, buffer_);
}

Result<> SegmentAppender::write_bytes(File& file, Bytes bytes) {
  return file.write(file_offset_, bytes).map([&] { file_offset_ += bytes.size(); });
}

}  // namespace kestrel::replication
